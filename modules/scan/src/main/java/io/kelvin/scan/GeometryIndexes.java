package io.kelvin.scan;

import io.kelvin.core.Mask;
import io.kelvin.core.Query;
import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The indexes of a query's mask and zones, which are built once. Thread-safe. */
final class GeometryIndexes {
  private record Indexes(@Nullable MaskIndex mask, @Nullable ZoneIndex zones) {}

  private final @Nullable Mask mask;
  private final @Nullable ZoneMapping zones;
  private volatile @Nullable Indexes indexes;

  GeometryIndexes(Query query) {
    mask = query.mask();
    zones = query.grid().mapping() instanceof ZoneMapping mapping ? mapping : null;
    indexes = mask == null && zones == null ? new Indexes(null, null) : null;
  }

  boolean isBuilt() {
    return indexes != null;
  }

  /** See {@link ScanPlan#buildGeometryIndexes}. */
  synchronized void buildIndexes(@Nullable ZoneGeometry uploaded, Runnable onStep) {
    if (indexes == null) {
      indexes =
          new Indexes(
              mask == null ? null : new MaskIndex(mask, onStep),
              zones == null
                  ? null
                  : ZoneIndexBuilder.buildIndex(
                      zones,
                      Objects.requireNonNull(uploaded == null ? zones.geometry() : uploaded),
                      onStep));
    }
  }

  @Nullable MaskIndex findMaskIndex() {
    return getIndexes().mask();
  }

  ZoneIndex getZoneIndex() {
    return Objects.requireNonNull(getIndexes().zones());
  }

  private Indexes getIndexes() {
    if (indexes == null) {
      buildIndexes(null, () -> {});
    }
    return Objects.requireNonNull(indexes);
  }
}
