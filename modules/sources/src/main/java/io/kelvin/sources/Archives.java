package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.input.BoundedInputStream;

/** Extracts tar and zip archives. Links are created last, and only to other members. */
public final class Archives {
  /** A member that stands for {@code target}, a path from the archive's root. */
  private record Link(Path target, boolean isSymbolic) {}

  private static final String MEMBERS_DIRECTORY = "members";

  /** Two empty blocks end a tar archive. */
  private static final int TAR_END_BYTES = 1024;

  private static final int MAX_TAR_PADDING_BYTES = 4 << 20;
  private static final int MAX_LINK_BYTES = 4096;
  private static final int MAX_LINK_DEPTH = 40;

  /** The type of a directory in an incremental archive, whose content is a list of names. */
  private static final byte GNU_DIRECTORY_LIST = 'D';

  private Archives() {}

  /** Returns the directory of the members of {@code archive}, whose name is {@code name}. */
  public static Path extractMembers(Path archive, String name, StagingDirectory staging) {
    Packaging packaging = Packaging.findByName(name);
    try {
      Path directory = Files.createDirectories(staging.resolveName(MEMBERS_DIRECTORY));
      Map<String, Link> links = new LinkedHashMap<>();
      if (packaging == Packaging.ZIP) {
        extractZip(archive, staging, links);
      } else {
        extractTar(archive, packaging, staging, links);
      }
      Map<Path, Link> linksByPath = new LinkedHashMap<>();
      links.forEach(
          (member, link) ->
              linksByPath.put(staging.resolveName(MEMBERS_DIRECTORY + "/" + member), link));
      for (Path path : linksByPath.keySet()) {
        createLink(path, linksByPath, directory);
      }
      return directory;
    } catch (IOException | IllegalArgumentException failure) {
      throw staging.createUnpackError(failure);
    }
  }

  /** A link to no member stays an empty file, which is an error if it has a data file's name. */
  private static void createLink(Path path, Map<Path, Link> links, Path directory)
      throws IOException {
    Path target = path;
    boolean isSymbolic = false;
    for (int depth = 0; depth < MAX_LINK_DEPTH && links.containsKey(target); depth++) {
      Link link = Objects.requireNonNull(links.get(target));
      target = directory.resolve(link.target).normalize();
      isSymbolic |= link.isSymbolic;
    }
    if (target.startsWith(directory) && !links.containsKey(target) && Files.isRegularFile(target)) {
      Files.delete(path);
      if (isSymbolic) {
        Files.createSymbolicLink(path, target.toAbsolutePath());
      } else {
        Files.createLink(path, target);
      }
    }
  }

  private static void extractZip(Path archive, StagingDirectory staging, Map<String, Link> links)
      throws IOException {
    try (ZipFile zip = ZipFile.builder().setPath(archive).get()) {
      for (ZipArchiveEntry entry : Collections.list(zip.getEntriesInPhysicalOrder())) {
        if (entry.isUnixSymlink() && entry.getSize() <= MAX_LINK_BYTES) {
          writeMember(entry.getName(), InputStream.nullInputStream(), staging);
          try (InputStream stream = zip.getInputStream(entry)) {
            String target = new String(stream.readNBytes(MAX_LINK_BYTES), StandardCharsets.UTF_8);
            links.put(
                entry.getName(), new Link(Path.of(entry.getName()).resolveSibling(target), true));
          }
        } else if (!entry.isDirectory()) {
          try (var stream = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
            writeMember(entry.getName(), stream, staging);
            if (stream.getChecksum().getValue() != entry.getCrc()) {
              throw new ZipException(entry.getName() + " fails its checksum");
            }
          }
        }
      }
    }
  }

  private static void extractTar(
      Path archive, Packaging packaging, StagingDirectory staging, Map<String, Link> links)
      throws IOException {
    try (InputStream file = Files.newInputStream(archive);
        BoundedInputStream bytes =
            BoundedInputStream.builder().setInputStream(packaging.decompressStream(file)).get();
        var tar = new GnuTarInputStream(bytes)) {
      long membersEnd = 0;
      for (TarArchiveEntry entry; (entry = tar.getNextEntry()) != null; ) {
        if (!entry.isCheckSumOK()) {
          throw new IOException("a header fails its checksum");
        }
        if (entry.isLink() || entry.isSymbolicLink()) {
          writeMember(entry.getName(), tar, staging);
          Path base = Path.of(entry.isLink() ? "" : entry.getName());
          links.put(
              entry.getName(),
              new Link(base.resolveSibling(entry.getLinkName()), entry.isSymbolicLink()));
        } else if (entry.getLinkFlag() == GNU_DIRECTORY_LIST) {
          // The library neither reads nor skips a directory's content.
          bytes.skipNBytes(
              Math.ceilDiv(entry.getSize(), tar.getRecordSize()) * tar.getRecordSize());
        } else if (entry.isFile()) {
          writeMember(entry.getName(), tar, staging);
        } else if (entry.getSize() > 0) {
          throw new IOException(entry.getName() + " has content, but is no file");
        }
        membersEnd = bytes.getCount();
      }
      // The library takes a cut between two members for the end. A compressor's checksum follows.
      byte[] padding = bytes.readNBytes(MAX_TAR_PADDING_BYTES + 1);
      if (padding.length > MAX_TAR_PADDING_BYTES
          || !Arrays.equals(padding, new byte[padding.length])) {
        throw new IOException("data follows its end marker, as in concatenated archives");
      }
      if (bytes.getCount() - membersEnd < TAR_END_BYTES) {
        throw new IOException("it has no end marker");
      }
    }
  }

  private static void writeMember(String name, InputStream stream, StagingDirectory staging)
      throws IOException {
    String path = MEMBERS_DIRECTORY + "/" + name;
    if (!staging.resolveName(path).startsWith(staging.resolveName(MEMBERS_DIRECTORY))) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "the member '" + name + "' is outside the archive's directory");
    }
    staging.writeFile(path, stream);
  }
}
