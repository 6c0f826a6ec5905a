package io.kelvin.ingest;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages small files at every offset. The search for their writers, which is slow, is off. */
class DamagedFilesTest {
  private static final IngestOptions OPTIONS =
      parseOptions("--time", "2026-01-01", "--assume-complete");

  @TempDir Path directory;

  /** The HDF4 library ends a file with one byte that no element contains. */
  @ParameterizedTest
  @ValueSource(strings = {"chunked_grid.hdf", "mapped_swath.hdf", "tiled.jp2"})
  void refusesEveryTruncation(String fileName) throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve(fileName));
    Path path = directory.resolve(fileName);
    TileReader.read(replaceFile(path, bytes), OPTIONS);
    for (int length = 12; length < bytes.length - 1; length++) {
      replaceFile(path, Arrays.copyOf(bytes, length));
      assertRefused(() -> TileReader.inspect(path, OPTIONS), path + ": ", "truncated");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chunked_grid.hdf", "mapped_swath.hdf", "tiled.jp2"})
  void readsOrNamesFileWithAnyChangedByte(String fileName) throws IOException {
    byte[] original = Files.readAllBytes(FIXTURES.resolve(fileName));
    Path path = directory.resolve(fileName);
    int refusedCount = 0;
    for (int index = 0; index < 2 * original.length; index++) {
      byte[] bytes = original.clone();
      bytes[index / 2] ^= (byte) (index % 2 == 0 ? 1 : 0xFF);
      try (TileSource source = TileReader.open(replaceFile(path, bytes), OPTIONS)) {
        if (source.getDescription().estimatedHeapBytes() < 16 << 20) {
          source.read();
        }
      } catch (KelvinException e) {
        assertTrue(e.getMessage().startsWith(path + ": "), e.getMessage());
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 0);
  }

  /** Overwriting a file would make ext4 flush it. */
  private static Path replaceFile(Path path, byte[] bytes) throws IOException {
    Files.deleteIfExists(path);
    return Files.write(path, bytes);
  }
}
