package io.kelvin.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.TileData;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Serves compare_projections.py. For each path on standard input, prints one line: a JSON array of
 * the longitudes and the latitudes, or the message of the refusal.
 */
final class PositionPrinter {
  private PositionPrinter() {}

  public static void main(String[] arguments) {
    for (String path = IO.readln(); path != null; path = IO.readln()) {
      try {
        TileData tile =
            TileReader.read(Path.of(path), IngestOptions.DEFAULTS.withAssumedCompleteness(true));
        IO.println(
            Arrays.deepToString(
                new double[][] {
                  decodeReadings(tile, tile.lon()), decodeReadings(tile, tile.lat())
                }));
      } catch (KelvinException e) {
        IO.println(e.getMessage().replace(path + ": ", "").replace('\n', ' '));
      }
    }
  }

  /** This file runs alone, without {@link Readings}. */
  private static double[] decodeReadings(TileData tile, PackedColumn coordinate) {
    double[] values = coordinate.decodeValues();
    int columnCount = tile.shape().columnCount();
    return IntStream.range(0, tile.shape().getReadingCount())
        .map(
            index ->
                coordinate.strides().getElementIndex(0, index / columnCount, index % columnCount))
        .mapToDouble(index -> values[index])
        .toArray();
  }
}
