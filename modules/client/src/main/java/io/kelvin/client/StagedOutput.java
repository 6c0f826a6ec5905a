package io.kelvin.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An output path that appears complete or not at all. Thread-safe.
 *
 * <p>The output is built in a hidden sibling directory, synced, and published by a rename, so this
 * holds after a power loss too.
 */
public final class StagedOutput implements Closeable {
  private static final int MAX_LINK_COUNT = 40;

  private final Path output;
  private final Path target;
  private final Predicate<Path> isReplaceable;
  private final FileTrees.PathAction sync;
  private final Path stagingDirectory;
  private final @Nullable ResumableDirectory resumableDirectory;
  private boolean isPublished;
  private boolean isClosed;

  /**
   * Checks that {@code output} can be written, and creates the staging directory.
   *
   * @param isReplaceable decides whether an existing output may be replaced
   */
  public StagedOutput(Path output, Predicate<Path> isReplaceable) {
    this(output, isReplaceable, FileTrees::syncPath);
  }

  StagedOutput(Path output, Predicate<Path> isReplaceable, FileTrees.PathAction sync) {
    this(output, isReplaceable, sync, /* isResumable= */ false);
  }

  private StagedOutput(
      Path output, Predicate<Path> isReplaceable, FileTrees.PathAction sync, boolean isResumable) {
    this.isReplaceable = isReplaceable;
    this.sync = sync;
    this.output = output;
    try {
      target = resolveTarget(output);
      checkReplaceable();
      resumableDirectory = isResumable ? ResumableDirectory.open(target) : null;
      stagingDirectory =
          resumableDirectory == null
              ? createSiblingPath("")
              : resumableDirectory.path().resolve("staging");
      Files.createDirectories(stagingDirectory);
    } catch (IOException failure) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "cannot write output " + output + ": " + failure, failure);
    }
  }

  /**
   * Opens an output whose staging directory outlasts this process unless it is published. Fails
   * with CONFLICT while another process has it open.
   */
  public static StagedOutput openResumable(Path output, Predicate<Path> isReplaceable) {
    return new StagedOutput(output, isReplaceable, FileTrees::syncPath, /* isResumable= */ true);
  }

  private Path createSiblingPath(String suffix) {
    return target.resolveSibling(".kelvin-" + Coordinators.createRequestId() + suffix);
  }

  /** Follows symbolic links, also to a target that does not exist yet. */
  private static Path resolveTarget(Path output) throws IOException {
    if (Files.exists(output)) {
      return output.toRealPath();
    }
    Path target = output.toAbsolutePath();
    for (int linkCount = 0; Files.isSymbolicLink(target); linkCount++) {
      if (linkCount == MAX_LINK_COUNT) {
        throw new FileSystemLoopException(output.toString());
      }
      Path next = target.resolveSibling(Files.readSymbolicLink(target));
      // A missing directory is not created, since it may be on a disk that is not mounted.
      target = next.resolveSibling("").toRealPath().resolve(next.getFileName());
    }
    return target;
  }

  /** Returns whether the path is a Zarr result that has not changed since it was written. */
  public static boolean isZarrResult(Path path) {
    try {
      return ZarrChecksum.hasValidChecksum(path);
    } catch (IOException failure) {
      return false;
    }
  }

  public Path getStagingDirectory() {
    return stagingDirectory;
  }

  /**
   * Renames {@code source}, which is in the staging directory, to the output path.
   *
   * @return a warning if the previous output was replaced but could not be deleted
   */
  public Optional<String> publish(Path source) throws IOException {
    // These two are slow, so close() must not wait for them.
    FileTrees.syncTree(source, sync);
    checkReplaceable();
    return replaceTarget(source);
  }

  private synchronized Optional<String> replaceTarget(Path source) throws IOException {
    if (isClosed) {
      throw new IOException("output " + target + " was abandoned");
    }
    OutputSidecars.deleteSidecars(output);
    OutputSidecars.deleteSidecars(target);
    Path parent = target.resolveSibling("");
    if (!Files.isDirectory(target)) {
      Files.move(source, target, ATOMIC_MOVE);
      isPublished = true;
      sync.accept(parent);
      return Optional.empty();
    }
    // A rename cannot replace a directory. The previous one stays outside the staging directory
    // until its successor is published, so that no failure deletes it.
    Path previous = createSiblingPath("-previous");
    Files.move(target, previous, ATOMIC_MOVE);
    try {
      Files.move(source, target, ATOMIC_MOVE);
    } catch (IOException failure) {
      Files.move(previous, target, ATOMIC_MOVE);
      throw failure;
    }
    isPublished = true;
    sync.accept(parent);
    try {
      FileTrees.deleteTree(previous);
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of("warning: the previous output remains in " + previous + ": " + failure);
    }
  }

  /** Deletes whatever was not published, unless a later process can resume from it. */
  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try (resumableDirectory) {
      if (resumableDirectory == null) {
        discardDirectory(stagingDirectory);
      } else if (isPublished || FileTrees.isEmptyDirectory(stagingDirectory)) {
        discardDirectory(resumableDirectory.path());
      }
    }
  }

  private void discardDirectory(Path directory) throws IOException {
    // The rename stops downloads that are still running from adding files.
    FileTrees.deleteTree(Files.move(directory, createSiblingPath("-discarded"), ATOMIC_MOVE));
  }

  private void checkReplaceable() throws IOException {
    if (!Files.exists(target) || FileTrees.isEmptyDirectory(target)) {
      return;
    }
    if (!isReplaceable.test(target)) {
      throw createRefusal("exists and is not a Kelvin result of this version, or has been changed");
    }
    for (Path path : FileTrees.listTree(target)) {
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OWNER_WRITE)
          || (Files.isDirectory(path) && !Files.isWritable(path))) {
        throw createRefusal("is write-protected");
      }
    }
  }

  private KelvinException createRefusal(String reason) {
    return new KelvinException(
        ErrorCode.INVALID_INPUT,
        "output " + target + " " + reason + "; remove it or choose another");
  }
}
