package io.kelvin.executor.session;

import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Reads the geometry that a query names by its hash. */
@FunctionalInterface
public interface ZoneSource {
  /** The source of a node that has no leader to locate geometry. */
  ZoneSource NONE =
      (zones, _) ->
          CompletableFuture.failedFuture(
              ZoneMapping.createMissingUploadError(zones.summary().hash()));

  /**
   * Returns the verified geometry of {@code zones}, on any thread.
   *
   * @param isNeeded thread-safe; the read fails soon after it turns false
   */
  CompletableFuture<ZoneGeometry> readGeometry(ZoneMapping zones, BooleanSupplier isNeeded);
}
