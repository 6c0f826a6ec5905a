package io.kelvin.ingest.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest, a STAC item or a product's name states about one file. It is never saved.
 *
 * @param time an ISO 8601 instant for all readings
 * @param bands the packing of a GeoTIFF, in the order of its bands; a single entry is for all but
 *     {@code unmatchedBands}
 * @param lookupFailure why further statements about the scaling cannot be used
 * @param isLookupFailureTransient whether another attempt can find those statements
 * @param sourceWords the flags that name the file together with its statements, if there are such
 * @param bandNames in the file's order; empty where none is stated
 * @param itemBandCount the number of bands that the file must have for {@code bands}, or 0 for any
 */
public record Statements(
    Origin origin,
    @Nullable String time,
    List<Band> bands,
    @Nullable String lookupFailure,
    boolean isLookupFailureTransient,
    List<String> sourceWords,
    List<String> bandNames,
    int itemBandCount,
    List<UnmatchedBands> unmatchedBands) {
  public static final Statements NONE = ofManifest(null);

  /** Only a manifest's statements apply to other formats than GeoTIFF. */
  public enum Origin {
    MANIFEST,
    STAC,
    PRODUCT
  }

  /**
   * The packing of one band.
   *
   * @param dataType of the packed values, such as {@code uint16}
   * @param isChosenByName whether the scaling is that of all files with this name or asset key
   * @param isFillChosenByName likewise for {@code fillValues}
   * @param units empty if none are stated
   */
  public record Band(
      @Nullable Double scale,
      @Nullable Double offset,
      List<Double> fillValues,
      @Nullable String dataType,
      boolean isChosenByName,
      boolean isFillChosenByName,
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

  public Statements(
      Origin origin,
      @Nullable String time,
      List<Band> bands,
      @Nullable String lookupFailure,
      List<String> sourceWords) {
    this(origin, time, bands, lookupFailure, false, sourceWords, List.of(), 0, List.of());
  }

  public static Statements ofManifest(@Nullable String time) {
    return new Statements(Origin.MANIFEST, time, List.of(), null, List.of());
  }

  public static Statements ofProduct(Band band) {
    return new Statements(Origin.PRODUCT, null, List.of(band), null, List.of());
  }

  /** Returns the time for a file of {@code format}, a value of {@link Layout#format}. */
  public @Nullable String findTime(String format) {
    return origin == Origin.MANIFEST || format.equals(Layout.GEOTIFF) ? time : null;
  }
}
