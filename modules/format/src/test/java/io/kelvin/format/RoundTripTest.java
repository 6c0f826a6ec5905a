package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.zip.CRC32;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundTripTest {
  /** Must never change, like the bytes of each {@link TileFormat}. */
  private static final long SAMPLE_CHECKSUM = 89146865L;

  private static final long VERSION_1_SAMPLE_CHECKSUM = 3101431210L;

  private static final int SAMPLE_COUNT = 12;
  private static final int SAMPLE_EXTENT = 70;

  @Property(tries = 300)
  void smallTilesMatchTheirSource(@ForAll long seed) {
    RoundTrip.checkTile(RandomTiles.createTile(seed, 40));
  }

  @Property(tries = 100)
  void versionOneTilesMatchTheirSource(@ForAll long seed) {
    TileData source = RandomTiles.createTile(seed, 150);
    RoundTrip.checkTile(source, TileEncoder.encode(source, TileFormat.VERSION_1));
  }

  @Property(tries = 30)
  void tilesOfSeveralChunksMatchTheirSource(@ForAll long seed) {
    RoundTrip.checkTile(RandomTiles.createTile(seed, 300));
  }

  @Test
  void sampleTilesUseEveryPlaneKind() {
    Set<PlaneKind> kinds = EnumSet.noneOf(PlaneKind.class);
    for (int seed = 0; seed < SAMPLE_COUNT; seed++) {
      byte[] tile = TileEncoder.encode(RandomTiles.createTile(seed, SAMPLE_EXTENT)).bytes();
      TileIndex index = TileIndex.parse(ByteBuffer.wrap(tile));
      for (int column = 0; index.getChunkCount() > 0 && column < index.getColumnCount(); column++) {
        if (index.getMissingCount(0, column) == 0) {
          kinds.add(PlaneKind.values()[tile[index.getOffset(0, column) + Short.BYTES]]);
        }
      }
    }
    assertEquals(EnumSet.allOf(PlaneKind.class), kinds);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 32, 64})
  void bytesDoNotDependOnTheVectorWidth(int vectorBytes) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-XX:MaxVectorSize=" + vectorBytes,
                "-cp",
                System.getProperty("java.class.path"),
                SampleChecker.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    assertTrue(output.contains("checksum " + SAMPLE_CHECKSUM), output);
    assertTrue(output.contains("version 1: " + VERSION_1_SAMPLE_CHECKSUM), output);
  }

  /** Checks the sample tiles, and prints the checksum of their bytes. */
  static final class SampleChecker {
    private SampleChecker() {}

    public static void main(String[] arguments) {
      CRC32 checksum = new CRC32();
      CRC32 versionOneChecksum = new CRC32();
      for (int seed = 0; seed < SAMPLE_COUNT; seed++) {
        TileData source = RandomTiles.createTile(seed, SAMPLE_EXTENT);
        checksum.update(RoundTrip.checkTile(source).bytes());
        versionOneChecksum.update(TileEncoder.encode(source, TileFormat.VERSION_1).bytes());
      }
      System.out.println("checksum " + checksum.getValue());
      System.out.println("version 1: " + versionOneChecksum.getValue());
    }
  }
}
