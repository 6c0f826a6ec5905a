package io.kelvin.ingest;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnfinishedFilesTest {
  @TempDir private Path directory;

  private Path copyFixture(String name) throws IOException {
    return Files.copy(FIXTURES.resolve(name), directory.resolve(name));
  }

  private static TileData readFile(Path path) {
    return TileReader.read(path, parseOptions("--time", "2026-01-01"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"unclosed.tif", "unclosed.nc", "unclosed.h5", "unclosed_records.nc"})
  void refusesCopyOfUnclosedFileUnlessAssumedComplete(String name) {
    Path path = FIXTURES.resolve(name);
    assertRefused(() -> readFile(path), "unfinished", "--assume-complete");
    IngestOptions options = parseOptions("--time", "2026-01-01", "--assume-complete");
    assertEquals(1, TileReader.read(path, options).variables().size());
    assertEquals(parseOptions("--time", "2026-01-01").toString(), options.toString());
  }

  @Test
  void acceptsOnlyExportChecksumAfterLastRecord() throws IOException {
    Path path = copyFixture("classic_1.nc");
    int expectedCount = readFile(path).shape().getReadingCount();
    Files.writeString(path, "Kelvin export crc32c 0123abcd", StandardOpenOption.APPEND);
    assertEquals(expectedCount, readFile(path).shape().getReadingCount());
    Files.writeString(path, "0", StandardOpenOption.APPEND);
    assertRefused(() -> readFile(path), "unfinished");
  }

  @Test
  void acceptsFlagsThatOldHdf5LibraryNeverClears() throws IOException {
    Path path = copyFixture("unclosed.h5");
    byte[] bytes = Files.readAllBytes(path);
    bytes[20] = 3;
    assertArrayEquals(new double[] {0, 1}, decode(readFile(Files.write(path, bytes)), "value"));
  }

  @Test
  void refusesSparseImageWithBlocksThatNoDirectoryLists() throws IOException {
    Path path = Files.write(copyFixture("sparse.tif"), new byte[256], StandardOpenOption.APPEND);
    assertRefused(() -> readFile(path), "unfinished", "last 256 bytes");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void refusesClassicFileWhileLocalProcessWritesIt() throws IOException {
    Path path = copyFixture("classic_1.nc");
    int expectedCount = readFile(path).shape().getReadingCount();
    try (FileChannel writer = FileChannel.open(path, StandardOpenOption.WRITE)) {
      assertEquals(expectedCount, readFile(path).shape().getReadingCount());
      writer.write(ByteBuffer.wrap(new byte[] {'C'}));
      assertRefused(() -> readFile(path), "process " + ProcessHandle.current().pid());
    }
    assertEquals(expectedCount, readFile(path).shape().getReadingCount());
  }

  @Test
  void refusesFileThatChangesWhileItIsRead() throws IOException {
    Path path = copyFixture("sparse.tif");
    try (TileSource source = TileReader.open(path, parseOptions("--time", "2026-01-01"))) {
      Files.setLastModifiedTime(path, FileTime.fromMillis(0));
      assertRefused(source::read, "changed while");
    }
  }

  @Test
  void makesUnwrittenChunksOfByteVariableMissing() {
    double missing = Double.NaN;
    assertArrayEquals(
        new double[] {1, 2, missing, missing, missing, missing},
        decode(
            Readings.readFixture("partly_written.nc", "--variables", "whole_chunk"),
            "whole_chunk"));
    assertRefused(
        () -> Readings.readFixture("partly_written.nc"), "--fill /part_chunk=255", "--valid-range");
    assertArrayEquals(
        new double[] {1, missing, missing, missing, missing, missing},
        decode(
            Readings.readFixture("partly_written.nc", "--fill", "part_chunk=255"), "part_chunk"));
    assertArrayEquals(
        new double[] {1, 255, missing, missing, missing, missing},
        decode(Readings.readFixture("partly_written.nc", "--valid-range", "0:255"), "part_chunk"));
  }

  @Test
  void acceptsZerosAfterLastRecord() throws IOException {
    Path path = copyFixture("classic_1.nc");
    int expectedCount = readFile(path).shape().getReadingCount();
    Files.write(path, new byte[100_000], StandardOpenOption.APPEND);
    assertEquals(expectedCount, readFile(path).shape().getReadingCount());
    Files.write(path, new byte[] {1}, StandardOpenOption.APPEND);
    assertRefused(() -> readFile(path), "unfinished", "further bytes");
  }

  @Test
  void acceptsPaddingThatRepeatsThePreviousBlock() throws IOException {
    // The fixture has equal records of 12 bytes, and the record count at offset 4.
    Path path = copyFixture("unclosed_records.nc");
    byte[] bytes = Arrays.copyOf(Files.readAllBytes(path), 2048);
    ByteBuffer.wrap(bytes).putInt(4, 100);
    assertRefused(() -> readFile(Files.write(path, bytes)), "unfinished");
    bytes[1023] = 7;
    assertRefused(() -> readFile(Files.write(path, bytes)), "unfinished");
    bytes[2047] = 7;
    assertEquals(100, readFile(Files.write(path, bytes)).shape().getReadingCount());
  }

  /** No reader can tell the files of a pair apart, so each is read as the finished one must be. */
  @ParameterizedTest
  @CsvSource({
    "unclosed_classic.nc, closed_classic.nc, NaN",
    "unwritten_byte.nc, saturated_byte.nc, 255"
  })
  void readsPartlyWrittenFileLikeFinishedFileWithSameBytes(
      String partlyWrittenName, String finishedName, double expectedValue) throws IOException {
    Path path = FIXTURES.resolve(partlyWrittenName);
    assertEquals(-1, Files.mismatch(path, FIXTURES.resolve(finishedName)));
    assertArrayEquals(new double[] {1, expectedValue}, decode(readFile(path), "value"));
  }
}
