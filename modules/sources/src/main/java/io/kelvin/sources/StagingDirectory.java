package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;

/**
 * A temporary directory for the downloaded and unpacked files of one source, of bounded size. A
 * symbolic link in it leads to a regular file in it. One thread at a time may write to it.
 */
public final class StagingDirectory implements AutoCloseable {
  /**
   * A file in the directory.
   *
   * @param revision that of the source that it was read from
   */
  public record StagedFile(Path path, Optional<String> revision) {}

  private static final int BUFFER_BYTES = 256 << 10;

  /** What an empty file counts for, so that the limit bounds the number of files too. */
  private static final int FILE_OVERHEAD_BYTES = 4 << 10;

  private final Path directory;
  private final String location;
  private final long maxBytes;
  private long usedBytes;

  /** Creates the directory below {@code parent}, for the source at {@code location}. */
  public StagingDirectory(Path parent, String location, long maxBytes) {
    this.location = location;
    this.maxBytes = maxBytes;
    try {
      directory = Files.createTempDirectory(parent, "source-");
    } catch (IOException failure) {
      throw createWriteError(parent, failure);
    }
  }

  /** Downloads {@code file} unless it is local, and decompresses it unless it is an archive. */
  public StagedFile stageFile(SourceFile file) {
    StagedFile fetched = fetchFile(file, file.getName());
    Packaging packaging = Packaging.findByName(file.getName());
    return packaging == Packaging.NONE || packaging.isArchive()
        ? fetched
        : decompressFile(fetched, packaging, Packaging.getUncompressedName(file.getName()));
  }

  /** Stages {@code sidecar} as {@code name}; {@code contentCheck} precedes its decompression. */
  public StagedFile stageSidecar(SourceFile sidecar, String name, Consumer<Path> contentCheck) {
    Packaging packaging = Packaging.findByName(sidecar.getName());
    boolean isCompressed = packaging != Packaging.NONE;
    StagedFile fetched =
        isCompressed ? fetchFile(sidecar, name + ".download") : downloadFile(sidecar, name);
    contentCheck.accept(fetched.path());
    return isCompressed ? decompressFile(fetched, packaging, name) : fetched;
  }

  private StagedFile decompressFile(StagedFile fetched, Packaging packaging, String name) {
    try (InputStream compressed = Files.newInputStream(fetched.path());
        InputStream stream = packaging.decompressStream(compressed)) {
      return new StagedFile(writeFile(name, stream), fetched.revision());
    } catch (IOException failure) {
      throw createUnpackError(failure);
    }
  }

  private StagedFile fetchFile(SourceFile file, String name) {
    return file instanceof LocalFile(Path path)
        ? new StagedFile(path, Retries.runTransfer(location, file::fetchRevision))
        : downloadFile(file, name);
  }

  private StagedFile downloadFile(SourceFile file, String name) {
    return Retries.runTransfer(
        file.getLocation(),
        () -> {
          SourceFile.Content content = file.openContent();
          try (InputStream stream = content.stream()) {
            return new StagedFile(writeFile(name, stream), content.revision());
          }
        });
  }

  /** Returns the path of {@code name}, which is below the directory. */
  Path resolveName(String name) {
    try {
      Path path = directory.resolve(name).normalize();
      if (path.startsWith(directory) && !path.equals(directory)) {
        return path;
      }
    } catch (InvalidPathException _) {
      // It has a NUL character.
    }
    throw new KelvinException(
        ErrorCode.INVALID_INPUT,
        "%s: '%s' is not the relative path of a file within its directory"
            .formatted(location, name));
  }

  /**
   * Throws an {@link IOException} only for a failure of {@code stream}, and then leaves no file.
   */
  Path writeFile(String name, InputStream stream) throws IOException {
    Path path = resolveName(name);
    long initialBytes = usedBytes;
    try {
      addBytes((long) FILE_OVERHEAD_BYTES * directory.relativize(path).getNameCount());
      Files.createDirectories(path.getParent());
      try (OutputStream output = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW)) {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count; (count = readBytes(stream, buffer)) >= 0; ) {
          addBytes(count);
          output.write(buffer, 0, count);
        }
      }
      return path;
    } catch (UncheckedIOException readFailure) {
      Files.delete(path);
      usedBytes = initialBytes;
      throw readFailure.getCause();
    } catch (FileAlreadyExistsException _) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "%s: it has the path '%s' twice".formatted(location, name));
    } catch (IOException failure) {
      throw createWriteError(path, failure);
    }
  }

  private static int readBytes(InputStream stream, byte[] buffer) {
    try {
      return stream.read(buffer);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void addBytes(long count) {
    usedBytes += count;
    if (usedBytes > maxBytes) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "%s: downloaded and unpacked, it exceeds %d bytes; raise --max-source-size"
              .formatted(location, maxBytes));
    }
  }

  KelvinException createUnpackError(Exception failure) {
    return new KelvinException(
        ErrorCode.INVALID_INPUT,
        "%s: cannot be unpacked; it is truncated, corrupt or not in the format of its suffix (%s)"
            .formatted(location, failure));
  }

  private KelvinException createWriteError(Path path, IOException failure) {
    return new KelvinException(
        ErrorCode.DISK_FULL,
        "%s: cannot write %s (%s); choose another --staging-directory"
            .formatted(location, path, failure.getMessage()));
  }

  @Override
  public void close() {
    try {
      PathUtils.deleteDirectory(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
