package io.kelvin.format;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * The resources are {@link SmoothTiles#listTiles} as release 0.6.0 transcodes them. A later encoder
 * may write other bytes, but these must always decode to the same readings.
 */
class VersionFourTest {
  @Test
  void segmentsOfRelease060DecodeToTheirSources() throws IOException {
    List<String> names = List.of("raster", "swath", "track", "points");
    List<TileData> sources = SmoothTiles.listTiles();
    for (int i = 0; i < names.size(); i++) {
      try (InputStream input = getClass().getResourceAsStream("/" + names.get(i) + "-v4.segment")) {
        TranscodingTest.assertSameReadings(
            TileEncoder.encode(sources.get(i), TileFormat.VERSION_2).bytes(),
            Objects.requireNonNull(input).readAllBytes());
      }
    }
  }
}
