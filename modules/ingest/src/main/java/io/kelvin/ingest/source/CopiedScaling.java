package io.kelvin.ingest.source;

import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A scale_factor and an add_offset that GDAL has copied as plain metadata. They remain both after
 * {@code gdal_translate -unscale}, which applies them, and in a mosaic or a copy of packed values.
 *
 * @param factor NaN if it differs between the sources of a mosaic; likewise {@code offset}
 */
public record CopiedScaling(double factor, double offset) {
  /** The value of {@link Layout#copiedScaling} for packed values. */
  public static final String APPLY = "apply";

  /** The value of {@link Layout#copiedScaling} for values that are unpacked already. */
  public static final String IGNORE = "ignore";

  /** A refusal decodes at most this many values to state their range. */
  public static final int MAX_DESCRIBED_VALUE_COUNT = 1 << 22;

  /** Returns nothing if the scaling changes no value. */
  public static Optional<CopiedScaling> create(double factor, double offset) {
    return factor == 1 && offset == 0
        ? Optional.empty()
        : Optional.of(new CopiedScaling(factor, offset));
  }

  public String describeProblem(String name) {
    return isUsable()
        ? "%s has the copied metadata %s, which GDAL keeps whether or not it has applied them"
            .formatted(name, this)
        : "%s is a mosaic of sources that differ in scale_factor or add_offset; if its values are packed, build it from the outputs of `gdal_translate -unscale -ot Float32`"
            .formatted(name);
  }

  /** Returns the attributes that apply this scaling to the variable {@code name}, or throws. */
  public Map<String, Object> toAttributes(String name) {
    if (!isUsable()) {
      throw Failures.createInvalid(describeProblem(name));
    }
    return Map.of("scale_factor", Double.toString(factor), "add_offset", Double.toString(offset));
  }

  /** Returns the interpretations of {@code storedValues}, which are empty if they were not read. */
  public List<Candidate> listCandidates(String name, double[] storedValues) {
    DoubleSummaryStatistics range =
        Arrays.stream(storedValues).filter(Double::isFinite).summaryStatistics();
    Candidate unpacked =
        new Candidate(
            Layout.EMPTY.withCopiedScaling(IGNORE),
            name + " is unpacked already" + formatRange(range, 1, 0));
    return isUsable()
        ? List.of(
            new Candidate(
                Layout.EMPTY.withCopiedScaling(APPLY),
                "%s is packed, and is multiplied by %s and offset by %s%s"
                    .formatted(name, factor, offset, formatRange(range, factor, offset))),
            unpacked)
        : List.of(unpacked);
  }

  private static String formatRange(DoubleSummaryStatistics range, double factor, double offset) {
    float first = (float) (range.getMin() * factor + offset);
    float last = (float) (range.getMax() * factor + offset);
    return range.getCount() == 0
        ? ""
        : ": values from %s to %s".formatted(Math.min(first, last), Math.max(first, last));
  }

  private boolean isUsable() {
    return !Double.isNaN(factor + offset);
  }

  @Override
  public String toString() {
    return "scale_factor=%s and add_offset=%s".formatted(factor, offset);
  }
}
