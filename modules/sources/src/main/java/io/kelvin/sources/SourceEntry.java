package io.kelvin.sources;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file, with what its manifest or STAC item states about it.
 *
 * @param tileId null for the file's name
 * @param time an ISO 8601 instant for all readings
 * @param bands in the file's order; empty if nothing is stated
 */
public record SourceEntry(
    SourceFile file, @Nullable String tileId, @Nullable String time, List<Band> bands) {
  /**
   * The packing of one band of a raster.
   *
   * @param scale null if neither a scale nor an offset is stated
   */
  public record Band(@Nullable Double scale, double offset, @Nullable Double nodata) {}

  public static SourceEntry ofFile(SourceFile file) {
    return new SourceEntry(file, null, null, List.of());
  }
}
