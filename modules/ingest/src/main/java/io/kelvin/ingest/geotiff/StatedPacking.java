package io.kelvin.ingest.geotiff;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.IngestOptions.Scale;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Statements;
import io.kelvin.ingest.source.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the packing that {@link Statements} give a GeoTIFF against its type and own scaling. */
record StatedPacking(LayoutRequest request, GdalMetadata metadata, PackedType type, int bandCount) {
  /** Starts the override of a saved layout that names the statement which its scale replaces. */
  static final String OVERRIDE_PREFIX = "source's ";

  private static final Scale IDENTITY = new Scale(1, 0);

  /** Tags and catalogs often hold a scaling that was rounded to float32. */
  private static final double RELATIVE_TOLERANCE = 1e-6;

  /**
   * Returns the layer of the statements for the band {@code name}.
   *
   * @param hasHigherScale whether a flag or a layout scales the band
   */
  IngestOptions createLayer(int index, String name, boolean hasHigherScale) {
    Statements.Band band = findBand(index).orElse(null);
    Scale stated = band == null ? null : findScale(band, index);
    if (band == null) {
      return IngestOptions.DEFAULTS;
    }
    if (stated == null || isSame(stated, getOwnScale(index))) {
      return createOptions(name, band, stated);
    }
    if (band.isChosenByName() && metadata.hasOwnScaling(index)) {
      return isFillReplaced(band, index) ? IngestOptions.DEFAULTS : createOptions(name, band, null);
    }
    Optional<String> problem = findContradiction(band, stated, index);
    if (problem.isEmpty()) {
      return createOptions(name, band, stated);
    }
    if (!hasHigherScale) {
      throw createRefusal(name, stated, getOwnScale(index), problem.get());
    }
    return createOptions(name, band, null);
  }

  /**
   * Refuses the band {@code name} if its packing depends on which entry of a list it is.
   *
   * @param hasHigherScale whether a flag or a layout scales the band
   * @param hasHigherFill whether a flag or a layout gives it a fill value
   */
  void checkMatch(int index, String name, boolean hasHigherScale, boolean hasHigherFill) {
    Statements.UnmatchedBands unmatched = findUnmatchedBands(index).orElse(null);
    if (unmatched == null) {
      return;
    }
    List<String> remedies = new ArrayList<>();
    if (unmatched.mayHaveOtherScaling() && !hasHigherScale && !metadata.hasOwnScaling(index)) {
      remedies.add("--scale %1$s=FACTOR[:OFFSET] (%1$s=1 for no scaling)".formatted(name));
    }
    List<Double> ownFillValues =
        metadata.getNodataValues(index, type).stream().map(Number::doubleValue).toList();
    if (!hasHigherFill && !ownFillValues.containsAll(unmatched.possibleFillValues())) {
      remedies.add(
          "--fill %1$s=NUMBER (STAC's other bands have %2$s; %1$s=nan for none)"
              .formatted(name, unmatched.possibleFillValues()));
    }
    if (!remedies.isEmpty()) {
      throw Failures.createInvalid(
          "STAC does not show the packing of %s, since %s; give %s, or omit the band with --variables"
              .formatted(name, unmatched.reason(), String.join(" and ", remedies)));
    }
  }

  private Optional<Statements.UnmatchedBands> findUnmatchedBands(int index) {
    return request.statements().unmatchedBands().stream()
        .filter(bands -> bands.startIndex() <= index && index < bands.endIndex())
        .findFirst();
  }

  /** Another scaling alone does not show that the stored values changed. */
  private boolean isFillReplaced(Statements.Band band, int index) {
    return band.isFillChosenByName()
        && metadata.hasNodata(index)
        && !getTypeName().equals(band.dataType());
  }

  private String getTypeName() {
    return type.name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the stated scaling of a band is that of all files with this name or key. */
  boolean isChosenByName(int index) {
    return findBand(index).filter(Statements.Band::isChosenByName).isPresent();
  }

  /** Returns the override for a stated scaling that differs from the user's {@code scale}. */
  Optional<String> findReplacedScaling(int index, Scale scale) {
    return findBand(index)
        .map(band -> findScale(band, index))
        .filter(stated -> !isSame(stated, scale))
        .map(stated -> OVERRIDE_PREFIX + formatScale(stated));
  }

  /** Returns the stated units of a band, or an empty string. */
  String getUnits(int index) {
    return findBand(index).map(Statements.Band::units).orElse("");
  }

  private Optional<Statements.Band> findBand(int index) {
    List<Statements.Band> bands = request.statements().bands();
    int itemBandCount = request.statements().itemBandCount();
    if (itemBandCount != 0 && itemBandCount != bandCount) {
      throw createBandCountError(itemBandCount);
    }
    Optional<Statements.Band> unmatchedBand =
        findUnmatchedBands(index).map(Statements.UnmatchedBands::band);
    if (bands.size() == 1 || (bands.size() > bandCount && bands.stream().distinct().count() == 1)) {
      return unmatchedBand.or(() -> Optional.of(bands.getFirst()));
    }
    if (bands.size() > bandCount
        && bands.stream()
            .anyMatch(
                band ->
                    band.scale() != null
                        || band.offset() != null
                        || !band.fillValues().isEmpty())) {
      throw createBandCountError(bands.size());
    }
    return unmatchedBand.or(() -> bands.stream().skip(index).findFirst());
  }

  private KelvinException createBandCountError(int statedCount) {
    return Failures.createInvalid(
        "the STAC item states the packing of %d bands, but the file has %d; ingest it without --stac"
            .formatted(statedCount, bandCount));
  }

  /** The file supplies the factor or the offset that {@code band} omits. */
  private @Nullable Scale findScale(Statements.Band band, int index) {
    if (band.scale() == null && band.offset() == null) {
      return null;
    }
    Scale own = getOwnScale(index);
    return new Scale(
        Objects.requireNonNullElse(band.scale(), own.factor()),
        Objects.requireNonNullElse(band.offset(), own.offset()));
  }

  private Scale getOwnScale(int index) {
    return new Scale(metadata.getScale(index), metadata.getOffset(index));
  }

  /** Returns the evidence that the file has other values than {@code band} describes. */
  private Optional<String> findContradiction(Statements.Band band, Scale stated, int index) {
    String typeName = getTypeName();
    if (band.dataType() == null ? type.isFloatingPoint() : !typeName.equals(band.dataType())) {
      return Optional.of(
          "its values are %s%s, and so may be unpacked already"
              .formatted(typeName, band.dataType() == null ? "" : ", not " + band.dataType()));
    }
    Scale own = getOwnScale(index);
    if ((band.scale() == null || band.offset() == null) && own.factor() != 1 && own.offset() != 0) {
      return Optional.of("it declares " + formatScale(own));
    }
    return ScalingItems.find(metadata, index)
        .filter(copied -> band.isChosenByName())
        .filter(
            copied ->
                !isClose(copied.factor(), stated.factor())
                    || !isClose(copied.offset(), stated.offset()))
        .map(copied -> "it has the metadata " + copied);
  }

  private static IngestOptions createOptions(
      String name, Statements.Band band, @Nullable Scale scale) {
    List<Double> fillValues = band.fillValues();
    return new IngestOptions(
        null,
        null,
        null,
        List.of(),
        fillValues.isEmpty() ? Map.of() : Map.of(name, fillValues),
        Map.of(),
        scale == null ? Map.of() : Map.of(name, scale),
        false);
  }

  /**
   * Refuses a band whose scaling or fill value a collection that cannot be read may state.
   * Floating-point values are taken as unpacked unless a statement for their type scales them.
   */
  void checkLookup(
      int index, boolean hasHigherScale, boolean hasHigherFill, Consumer<String> warnings) {
    String failure = request.statements().lookupFailure();
    if (failure == null) {
      return;
    }
    Statements.Band band = findBand(index).orElse(null);
    boolean isScalingStated = band != null && findScale(band, index) != null;
    boolean isScalingKnown = hasHigherScale || hasCompleteScaling(band, index);
    boolean isFillStated = band != null && !band.fillValues().isEmpty();
    List<String> remedies = new ArrayList<>();
    if (!isScalingKnown && (isScalingStated || !type.isFloatingPoint())) {
      remedies.add("--scale FACTOR[:OFFSET] (--scale 1 for no scaling)");
    }
    if (!isFillStated && !hasHigherFill && !metadata.hasNodata(index)) {
      remedies.add("--fill NUMBER (--fill nan for none)");
    }
    String problem =
        "its STAC collection may state its scaling or nodata value, but cannot be used (%s)"
            .formatted(failure);
    if (!remedies.isEmpty()) {
      throw Failures.createInvalid(problem + "; give " + String.join(" and ", remedies));
    }
    if (!isScalingKnown) {
      warnings.accept(problem + "; its floating-point values are read unscaled");
    } else if (!isFillStated) {
      warnings.accept(
          problem
              + (hasHigherFill
                  ? "; only the given fill values and the file's nodata value apply"
                  : "; only the file's nodata value applies"));
    }
  }

  /** The collection supplies a factor or an offset that the item omits. */
  private boolean hasCompleteScaling(Statements.@Nullable Band band, int index) {
    if (band == null || findScale(band, index) == null) {
      return metadata.hasOwnScaling(index);
    }
    return band.scale() != null && band.offset() != null;
  }

  /**
   * Throws if an unavailable collection can change the packing of a band, which the next attempt
   * would then read differently. Only the item's nodata value replaces the collection's; those of
   * the file and of flags are added to it.
   *
   * @param hasScaleFlag excludes a saved layout, which can depend on the collection's scaling
   */
  void checkTransientFailure(int index, boolean hasScaleFlag, Consumer<String> warnings) {
    Statements.Band band = findBand(index).orElse(null);
    String problem =
        "its STAC collection is unavailable (%s)".formatted(request.statements().lookupFailure());
    if (band == null || band.fillValues().isEmpty()) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE,
          problem + ", and may state its nodata value; retry, or ingest the asset without --stac");
    }
    if (!hasScaleFlag && !hasCompleteScaling(band, index)) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE,
          problem + ", and may state its scaling; retry, or give --scale FACTOR[:OFFSET]");
    }
    warnings.accept(
        problem + ", so the units, band names and data type that only it states are not compared");
  }

  private KelvinException createRefusal(String name, Scale stated, Scale own, String evidence) {
    if (request.statements().origin() == Statements.Origin.PRODUCT) {
      return Failures.createInvalid(
          "the product of this name has %s, but %s; use the original file, or ingest it without --scenes"
              .formatted(formatScale(stated), evidence));
    }
    return request.createRefusal(
        "STAC states %s for %s, but %s".formatted(formatScale(stated), name, evidence),
        List.of(
            createCandidate(name, stated, "STAC's scaling applies"),
            createCandidate(
                name,
                own,
                own.equals(IDENTITY) ? "the values are unpacked" : "the file's scaling applies")));
  }

  private static Candidate createCandidate(String name, Scale scale, String effect) {
    return new Candidate(
        Layout.fromOptions(IngestOptions.DEFAULTS.withScales(Map.of(name, scale))), effect);
  }

  static String formatScale(Scale scale) {
    return "scale=%s and offset=%s".formatted(scale.factor(), scale.offset());
  }

  private static boolean isSame(Scale first, Scale second) {
    return isClose(first.factor(), second.factor()) && isClose(first.offset(), second.offset());
  }

  private static boolean isClose(double first, double second) {
    return Math.abs(first - second) <= RELATIVE_TOLERANCE * Math.abs(first);
  }
}
