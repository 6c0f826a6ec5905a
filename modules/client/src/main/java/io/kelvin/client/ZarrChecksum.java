package io.kelvin.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The checksum of all names and contents in a Zarr output. It tells an unchanged result from a
 * store that a user has derived from one, or has edited; those have the result's attributes too.
 */
public final class ZarrChecksum {
  /** Zarr readers warn about an unknown file in a group, but not about one in an array. */
  private static final String FILE_NAME = "lat/.kelvin-checksum";

  private static final int BUFFER_BYTES = 128 << 10;

  private ZarrChecksum() {}

  public static void writeChecksum(Path zarrDirectory) throws IOException {
    Path file = zarrDirectory.resolve(FILE_NAME);
    if (!Files.isDirectory(file.resolveSibling(""))) {
      Files.createDirectory(file.resolveSibling(""));
    }
    Files.write(file, computeChecksum(zarrDirectory));
  }

  /** Returns whether the directory is as it was when {@link #writeChecksum} was called. */
  static boolean hasValidChecksum(Path zarrDirectory) throws IOException {
    Path file = zarrDirectory.resolve(FILE_NAME);
    return Files.isRegularFile(file)
        && Arrays.equals(Files.readAllBytes(file), computeChecksum(zarrDirectory));
  }

  private static byte[] computeChecksum(Path zarrDirectory) throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (Path path : FileTrees.listTree(zarrDirectory)) {
      String name = zarrDirectory.relativize(path).toString();
      if (name.equals(FILE_NAME) || OutputSidecars.isZarrSidecar(path)) {
        continue;
      }
      long length = -1;
      if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
        length = 0;
        try (InputStream input = Files.newInputStream(path)) {
          for (int count; (count = input.read(buffer)) >= 0; length += count) {
            checksum.update(buffer, 0, count);
          }
        }
      }
      checksum.update((name + '\0' + length + '\0').getBytes(StandardCharsets.UTF_8));
    }
    String text = "crc32c " + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n";
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
