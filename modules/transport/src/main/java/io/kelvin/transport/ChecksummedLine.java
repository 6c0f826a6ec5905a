package io.kelvin.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A file of one line: a text, a space, and the text's CRC32C in hexadecimal. */
public final class ChecksummedLine {
  private ChecksummedLine() {}

  /** Returns the text, or nothing if {@code file} does not exist; fails if it is corrupt. */
  public static Optional<String> readLine(Path file) throws IOException {
    String line;
    try {
      line = Files.readString(file, ISO_8859_1).strip();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    String text = line.replaceFirst(" [^ ]*$", "");
    if (!line.equals(appendChecksum(text))) {
      throw new IOException(file + " fails its checksum");
    }
    return Optional.of(text);
  }

  /** Replaces {@code file} atomically and durably, and creates its directory if needed. */
  public static void writeLine(Path file, String text) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path temporary = directory.resolve(file.getFileName() + ".tmp");
    Files.writeString(temporary, appendChecksum(text) + "\n", ISO_8859_1);
    syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    for (Path path : List.of(directory, directory.resolveSibling(""))) {
      syncPath(path);
    }
  }

  /**
   * Like {@link #writeLine}, for a line within one sector. If no new file can be written, it
   * overwrites the existing one, which needs no free space and which a disk does atomically.
   */
  public static void writeLineOnFullDisk(Path file, String text) throws IOException {
    try {
      writeLine(file, text);
    } catch (IOException failure) {
      if (!Files.exists(file)) {
        throw failure;
      }
      String line = appendChecksum(text) + "\n";
      String padding = " ".repeat(Math.max(0, (int) Files.size(file) - line.length()));
      Files.writeString(
          file, line + padding, ISO_8859_1, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
  }

  public static String appendChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return text + " " + Long.toHexString(checksum.getValue());
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
