package io.kelvin.export;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.fakes.Allocations;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.ZarrReader;
import io.kelvin.result.ZarrStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VirtualGeoTiffTest {
  @TempDir private Path directory;

  /** The coordinator opens the file anew for each range that a client requests. */
  @Test
  void costOfARangeDoesNotDependOnTheBandCount() throws IOException {
    long smallBytes = measureRangeBytes(100);
    long largeBytes = measureRangeBytes(3_000);
    assertTrue(
        largeBytes <= 10 * smallBytes,
        "reading 8 bytes allocates %d bytes with 300 bands, and %d with 9,000"
            .formatted(smallBytes, largeBytes));
  }

  /** GDAL reads one band after another, so a cache that is smaller than the array does not help. */
  @Test
  void binsOfAHistogramDoNotEachDecodeTheSameChunk() throws IOException {
    ZarrStore files = new ZarrStore.Directory(writeMetadata(1));
    List<String> chunkKeys = new ArrayList<>();
    ZarrStore store =
        (key, decoder) -> {
          if (key.startsWith("spread/") && !key.endsWith(ResultSchema.METADATA_KEY)) {
            chunkKeys.add(key);
          }
          return files.readObject(key, decoder);
        };
    var file = new VirtualGeoTiff(ZarrReader.open(store), "spread", (_, encoder) -> encoder.get());

    file.readRange(0, (int) file.getLength());

    assertFalse(chunkKeys.isEmpty());
    KnownBugs.expectFailure(
        "K1247",
        chunkKeys.size() == 3 * Set.copyOf(chunkKeys).size(),
        "each of the 3 bins reads the chunk that has all of them");
  }

  private long measureRangeBytes(int stepCount) throws IOException {
    ZarrReader reader = ZarrReader.open(writeMetadata(stepCount));
    Map<String, byte[]> parts = new HashMap<>();
    VirtualGeoTiff.PartCache cache =
        (name, encoder) -> parts.computeIfAbsent(name, _ -> encoder.get());
    Runnable request =
        () -> assertEquals(8, new VirtualGeoTiff(reader, "spread", cache).readRange(0, 8).length);
    request.run(); // The first run also loads classes.
    return Allocations.measureBytes(request);
  }

  private Path writeMetadata(int stepCount) throws IOException {
    Query query =
        QueryParser.parse(
            """
            {"dataset": "sample", "bbox": [0, 0, 1, 1], "time": ["%s", "%s"],
             "grid": {"width": 1, "height": 1, "time_step": "P1D"},
             "aggregates": {"peak": {"op": "max", "value": "sst"}, "total": {"op": "sum", "value": "sst"},
               "spread": {"op": "histogram", "value": "sst", "range": [270, 300], "bins": 3}}}"""
                .formatted(Instant.EPOCH, Instant.EPOCH.plus(stepCount, ChronoUnit.DAYS)));
    var schema =
        new ResultSchema(query, new BlockLayout(query.grid(), 0, 0, 1), SampleResults.ARRAYS, 7);
    Path zarr = directory.resolve(stepCount + ".zarr");
    for (Map.Entry<String, byte[]> object : schema.getMetadata().entrySet()) {
      Files.createDirectories(zarr.resolve(object.getKey()).getParent());
      Files.write(zarr.resolve(object.getKey()), object.getValue());
    }
    return zarr;
  }
}
