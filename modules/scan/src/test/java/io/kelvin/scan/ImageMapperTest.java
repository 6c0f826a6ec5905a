package io.kelvin.scan;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the scan of images with 1-D axes with {@link ScalarScan}. */
class ImageMapperTest {
  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void cellsOfImagesMatch(@ForAll long seed) {
    RandomInputs inputs = new RandomInputs(seed);
    List<Query> queries =
        Stream.generate(() -> inputs.drawQuery(0, inputs.drawInteger(5) == 0)).limit(2).toList();
    List<ScanPlan> plans =
        queries.stream()
            .map(
                query ->
                    new ScanPlan(
                        query,
                        new BlockLayout(
                            query.grid(), inputs.drawInteger(9), inputs.drawInteger(9), 2)))
            .toList();
    List<ChunkScanner> scanners = plans.stream().map(ScanPlan::newScanner).toList();
    ChunkReader reader = new ChunkReader();
    for (int tileIndex = 0; tileIndex < 2; tileIndex++) {
      ScanPropertyTest.assertSharedRowsMatch(
          queries, plans, scanners, reader, convertToImage(inputs.drawTile(150)));
    }
  }

  /**
   * Gives each reading the lat of its row's first reading, and the lon of that in the first row.
   */
  private static TestTile convertToImage(TestTile tile) {
    int columnCount = tile.shape.columnCount();
    double[] latitudes = new double[tile.latitudes.length];
    double[] longitudes = new double[latitudes.length];
    Arrays.setAll(latitudes, reading -> tile.latitudes[reading - reading % columnCount]);
    Arrays.setAll(longitudes, reading -> tile.longitudes[reading % columnCount]);
    return new TestTile(tile.shape, latitudes, longitudes, tile.timesMillis, tile.variables);
  }
}
