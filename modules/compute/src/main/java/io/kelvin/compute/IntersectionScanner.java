package io.kelvin.compute;

import io.kelvin.compute.ReadingScanner.Projection;
import io.kelvin.core.Bounds;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Visits the readings of a tile that are within given bounds, one scan at a time. */
record IntersectionScanner(DecodedChunk buffer, long prefetchBytes) {
  static boolean containsPosition(Bounds bounds, double lat, double lon) {
    return TileOutline.intersectsBox(bounds, lon, lat, lon, lat, TileOutline.TOLERANCE_DEGREES);
  }

  static boolean containsReading(Bounds bounds, double lat, double lon, double timeMillis) {
    return timeMillis >= bounds.minTimeMillis()
        && timeMillis <= bounds.maxTimeMillis()
        && containsPosition(bounds, lat, lon);
  }

  /** The {@code visitor} gets the bits of the values of the variable {@code name}. */
  CompletableFuture<Void> scanValues(
      StoredTileReader reader,
      BitSet chunks,
      Bounds bounds,
      String name,
      DecodedChunk.Visitor visitor) {
    int column = reader.getOutline().index().getColumnIndex(name);
    return scanReadings(
        reader, chunks, bounds, List.of(DecodedChunk.Variable.ofRawValues(column)), visitor);
  }

  CompletableFuture<Void> scanReadings(
      StoredTileReader reader,
      BitSet chunks,
      Bounds bounds,
      List<DecodedChunk.Variable> variables,
      DecodedChunk.Visitor visitor) {
    DecodedChunk.Visitor boundedVisitor =
        (lat, lon, timeMillis, isValid, valueHash) -> {
          if (containsReading(bounds, lat, lon, timeMillis)) {
            visitor.visitReading(lat, lon, timeMillis, isValid, valueHash);
          }
        };
    return ReadingScanner.scanChunks(
        reader,
        new Projection(
            CoordinateFilter.ALL_COORDINATE_COUNT,
            variables,
            /* hashesValues= */ true,
            prefetchBytes),
        chunks,
        buffer,
        chunk -> chunk.visitReadings(boundedVisitor));
  }
}
