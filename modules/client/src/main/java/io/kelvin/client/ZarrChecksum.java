package io.kelvin.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The checksum of all names and contents in a Zarr output. It tells an unchanged result from a
 * store that a user has derived from one, or has edited; those have the result's attributes too.
 */
public final class ZarrChecksum {
  /** Zarr readers warn about an unknown file in a group, but not about one in an array. */
  static final String FILE_NAME = "lat/.kelvin-checksum";

  /** Stands for a directory, or any other entry that is no regular file. */
  static final FileDigest NO_CONTENT = new FileDigest(-1, 0);

  private ZarrChecksum() {}

  public static void writeChecksum(Path zarrDirectory) throws IOException {
    Path file = zarrDirectory.resolve(FILE_NAME);
    if (!Files.isDirectory(file.resolveSibling(""))) {
      Files.createDirectory(file.resolveSibling(""));
    }
    Files.write(file, computeChecksum(readDigests(zarrDirectory)));
  }

  /** Returns whether the directory is as it was when its checksum was written. */
  static boolean hasValidChecksum(Path zarrDirectory) throws IOException {
    Path file = zarrDirectory.resolve(FILE_NAME);
    return Files.isRegularFile(file)
        && Arrays.equals(Files.readAllBytes(file), computeChecksum(readDigests(zarrDirectory)));
  }

  /**
   * Returns the content of {@link #FILE_NAME}, from all other entries in the order of their names.
   */
  static byte[] computeChecksum(SequencedMap<String, FileDigest> digestsByName) {
    FileDigest total = FileDigest.EMPTY;
    for (Map.Entry<String, FileDigest> entry : digestsByName.entrySet()) {
      FileDigest content = entry.getValue();
      String trailer = entry.getKey() + '\0' + content.length() + '\0';
      total = content.length() < 0 ? total : total.concatenate(content);
      total = total.concatenate(FileDigest.of(trailer.getBytes(StandardCharsets.UTF_8)));
    }
    String text = "crc32c " + HexFormat.of().toHexDigits(total.checksum()) + "\n";
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private static SequencedMap<String, FileDigest> readDigests(Path zarrDirectory)
      throws IOException {
    SequencedMap<String, FileDigest> digests = new LinkedHashMap<>();
    for (Path path : FileTrees.listTree(zarrDirectory)) {
      String name = zarrDirectory.relativize(path).toString();
      if (!name.equals(FILE_NAME) && !OutputSidecars.isZarrSidecar(path)) {
        boolean isFile = Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS);
        digests.put(name, isFile ? FileDigest.readFile(path) : NO_CONTENT);
      }
    }
    return digests;
  }
}
