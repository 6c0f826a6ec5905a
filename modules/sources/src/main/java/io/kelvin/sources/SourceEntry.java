package io.kelvin.sources;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file, with what its manifest or STAC item states about it.
 *
 * @param tileId null for the file's name
 * @param time an ISO 8601 instant for all readings
 * @param asset null unless a STAC item lists the file
 */
public record SourceEntry(
    SourceFile file, @Nullable String tileId, @Nullable String time, @Nullable StacAsset asset) {
  /**
   * The asset {@code key} of an item.
   *
   * @param itemLocation names the item alone, without credentials, or is a placeholder
   * @param bands in the file's order; a single entry is for them all
   * @param collectionFailure why the item's collection could not be read, or does not fit the item
   * @param bandNames in the file's order; empty where none is stated
   * @param itemBandCount the length of the item's list of bands if the packing is from it, or 0
   */
  public record StacAsset(
      String itemLocation,
      String key,
      List<Band> bands,
      @Nullable String collectionFailure,
      List<String> bandNames,
      int itemBandCount) {}

  /**
   * The packing of one band of a raster.
   *
   * @param isScaledByCollection whether only the collection's {@code item_assets} has the scaling
   * @param isFillFromCollection likewise for {@code nodataValues}
   * @param units empty if none are stated
   */
  public record Band(
      @Nullable Double scale,
      @Nullable Double offset,
      List<Double> nodataValues,
      @Nullable String dataType,
      boolean isScaledByCollection,
      boolean isFillFromCollection,
      String units) {}

  public static SourceEntry ofFile(SourceFile file) {
    return new SourceEntry(file, null, null, null);
  }
}
