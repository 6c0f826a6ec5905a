package io.kelvin.compute;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.QueryParser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The queries of {@link KernelWarmup}. Between them they call each kernel of the scan and of the
 * accumulators, with float32 and float64 values.
 */
final class WarmupQueries {
  private static final int MIN_BLOCK_SIDE_LOG2 = 4;

  /** Round and arbitrary, coarse and fine; some have edges or time steps that cross the tiles. */
  private static final List<String> GRIDS =
      """
      "bbox": [-180, -90, 180, 90], "grid": {"resolution": 2}
      "bbox": [1, 1, 20, 20], "grid": {"width": 61, "height": 59}
      "bbox": [-8, -8, 12, 24], "grid": {"resolution": 0.1}
      "bbox": [-179.3, -89.1, 179.2, 89.7], "grid": {"width": 197, "height": 101}
      "bbox": [150, -40, 10, 80], "grid": {"resolution": 0.5}
      "bbox": [-8, -8, 24, 24], "time": ["2026-01-01T00:00:00", "2026-01-01T00:04:30"], \
        "grid": {"width": 47, "height": 43, "time_step": "PT3M"}
      "bbox": [-0.3, -0.3, 17.1, 17.1], "grid": {"width": 131, "height": 127}
      """
          .lines()
          .toList();

  private static final List<String> CONDITIONS =
      List.of(
          "1",
          "quality >= 3 and radiance > 0.5",
          "1",
          "flags >> 2 & 1 == 0 and not (sst < 280)",
          "isnan(sst64) or red < nir or flags & 1 == 1",
          "1",
          "quality == 1 or quality >= 3",
          "1",
          "sst != 300 and red64 < 0.3");

  private static final List<String> AGGREGATES =
      """
      "a": {"op": "count"}
      "a": {"op": "mean", "value": "sst"}, "b": {"op": "max", "value": "sst"}
      "a": {"op": "min", "value": "sst"}, "b": {"op": "max", "value": "red"}
      "a": {"op": "min", "value": "sst64"}, "b": {"op": "max", "value": "sst64"}
      "a": {"op": "sum", "value": "radiance"}
      "a": {"op": "sum", "value": "radiance"}, "b": {"op": "sum", "value": "quality"}
      "a": {"op": "mean", "value": "sst64"}
      "a": {"op": "mean", "value": "sst"}, "b": {"op": "count"}
      "a": {"op": "mean", "value": "sqrt(abs(lat - red)) * nir / (1 + radiance)"}
      "a": {"op": "mean", "value": "sst - red"}, "b": {"op": "max", "value": "min(red, nir) - 1"}
      "a": {"op": "sum", "value": "quality >= 4"}, "b": {"op": "count", "value": "sst"}
      "a": {"op": "mean", "value": "sst64 / max(radiance, 0.1)"}, "b": {"op": "count"}
      "a": {"op": "best", "score": "-red", "values": ["nir", "lon"]}
      "a": {"op": "best", "score": "(nir - red) / (nir + red)", "values": ["red", "nir"]}
      "a": {"op": "best", "score": "quality", "values": ["time", "sst", "sst64"]}
      "a": {"op": "best", "score": "time", "values": ["red64", "nir64"]}
      "a": {"op": "histogram", "value": "sst", "range": [299, 303], "bins": 8}
      "a": {"op": "histogram", "value": "nir64 / red64", "range": [0, 4], "bins": 3}
      "a": {"op": "histogram", "value": "quality", "range": [0, 6], "bins": 40}
      "a": {"op": "mean", "value": "red64"}, "b": {"op": "max", "value": "radiance"}
      "a": {"op": "count", "value": "sst"}
      "a": {"op": "std", "value": "red"}
      """
          .lines()
          .toList();

  private WarmupQueries() {}

  /** The lists' lengths have no common factor, so their elements meet in varied combinations. */
  static List<String> listQueryTexts() {
    return IntStream.range(0, AGGREGATES.size())
        .mapToObj(
            index ->
                """
              {"dataset": "warmup", %s, "where": "%s", "aggregates": {%s}}"""
                    .formatted(
                        GRIDS.get(index % GRIDS.size()),
                        CONDITIONS.get(index % CONDITIONS.size()),
                        AGGREGATES.get(index)))
        .toList();
  }

  static List<WarmupQuery> createQueries(List<WarmupTiles.Tile> tiles) {
    DatasetStats stats = WarmupTiles.summarizeTiles(tiles);
    List<WarmupQuery> queries = new ArrayList<>();
    for (String text : listQueryTexts()) {
      queries.add(
          new WarmupQuery(
              QueryParser.parse(text), stats, MIN_BLOCK_SIDE_LOG2 + queries.size() % 3));
    }
    return queries;
  }
}
