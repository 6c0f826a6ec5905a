package io.kelvin.protocol;

import io.kelvin.protocol.proto.CatalogPosition;

/** Compares positions of the catalog. */
public final class CatalogPositions {
  private CatalogPositions() {}

  /** Returns whether {@code position} is of the generation of {@code other}, and not before it. */
  public static boolean includes(CatalogPosition position, CatalogPosition other) {
    return position.getGenerationId() == other.getGenerationId() && !isAfter(other, position);
  }

  /** Orders the positions of one generation by version, and then by change count. */
  public static boolean isAfter(CatalogPosition first, CatalogPosition second) {
    return first.getVersion() == second.getVersion()
        ? first.getChangeCount() > second.getChangeCount()
        : first.getVersion() > second.getVersion();
  }
}
