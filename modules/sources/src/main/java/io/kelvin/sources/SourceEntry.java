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
   * @param bands in the file's order; a single entry is for all but {@code unmatchedBands}
   * @param collectionFailure why the item's collection could not be read
   * @param isCollectionUnavailable whether {@code collectionFailure} is transient
   * @param bandNames in the file's order; empty where none is stated
   * @param itemBandCount the length of the item's list of bands if the packing is from it, or 0
   */
  public record StacAsset(
      String itemLocation,
      String key,
      List<Band> bands,
      @Nullable String collectionFailure,
      boolean isCollectionUnavailable,
      List<String> bandNames,
      int itemBandCount,
      List<UnmatchedBands> unmatchedBands) {}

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

  /**
   * The bands from {@code startIndex} to before {@code endIndex}, to which no entry of a list of
   * bands can be assigned.
   *
   * @param band the packing that is stated for all bands
   * @param mayHaveOtherScaling whether an entry has another scaling than {@code band}
   * @param possibleFillValues those of the entries that {@code band} lacks
   */
  public record UnmatchedBands(
      int startIndex,
      int endIndex,
      String reason,
      Band band,
      boolean mayHaveOtherScaling,
      List<Double> possibleFillValues) {}

  public static SourceEntry ofFile(SourceFile file) {
    return new SourceEntry(file, null, null, null);
  }
}
