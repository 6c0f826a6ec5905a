package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Detects measurements without positions: those whose axes are ambiguous, and those sampled more
 * finely than the coordinates, as with tie points. By shape alone the latter resemble a calibration
 * table per scan line, which is skipped with a warning.
 */
final class UnlocatedMeasurements {
  private static final Pattern TIE_POINT_WORD =
      Pattern.compile("n?(tie|tiepoints?|tp|control|subsampled|coarse|anchor)");
  private static final Pattern IMAGE_AXIS_WORD =
      Pattern.compile("n?(pixels?|columns?|cols?|rows?|lines?|xtrack|x|y)");

  private UnlocatedMeasurements() {}

  /** Throws if the tile would lack such measurements; appends doubtful ones to {@code warnings}. */
  static void check(
      VariableCatalog catalog, ReadingSpace space, VariableOwners owners, List<String> warnings) {
    SourceVariable lat = space.geolocation().lat();
    List<Binding> bindings =
        catalog.getAll().stream()
            .filter(
                variable -> !variable.equals(lat) && !variable.equals(space.geolocation().lon()))
            .filter(variable -> !catalog.isBounds(variable) && !isAxis(variable))
            .map(space::bind)
            .toList();
    for (Binding binding : bindings) {
      if (binding.hasAllAxes()
          && binding.isMatchedByOrder()
          && owners.findOwner(binding.variable()).isEmpty()) {
        throw Failures.createInvalid(
            "the dimensions %s of %s have no names, and match the coordinates %s in several ways; give --variables to ingest only other variables"
                .formatted(
                    binding.variable().dimensions(), binding.variable(), space.dimensions()));
      }
    }
    List<Binding> unlocated =
        bindings.stream()
            .filter(binding -> !binding.hasAllHorizontalAxes())
            .filter(
                binding ->
                    isFiner(binding) || hasWord(binding.getExtraDimensions(), TIE_POINT_WORD))
            .filter(binding -> owners.findOwner(binding.variable()).isEmpty())
            .toList();
    if (unlocated.isEmpty() || space.isEmpty()) {
      return;
    }
    List<Binding> finer = unlocated.stream().filter(UnlocatedMeasurements::isFiner).toList();
    double locatedCount =
        countElements(bindings.stream().filter(Binding::hasAllHorizontalAxes).toList());
    // A small subset of a grid can have fewer values than its colour palette.
    boolean isMostData =
        countElements(finer) > locatedCount && (!space.isGrid() || locatedCount == 0);
    String problem =
        "the coordinates have the dimensions %s, and the file does not define positions for %s"
            .formatted(
                space.dimensions(),
                Failures.formatList(
                    unlocated.stream()
                        .map(binding -> binding.variable().path() + binding.variable().dimensions())
                        .toList()));
    if (isMostData || finer.stream().anyMatch(binding -> isDeclaredImage(binding, lat))) {
      throw Failures.createInvalid(
          problem
              + "; give --lat and --lon with coordinates of that resolution, or --variables to ingest only other variables");
    }
    warnings.add(problem + ", which are skipped");
  }

  private static boolean isAxis(SourceVariable variable) {
    return variable.dimensions().size() == 1
        && variable.dimensions().getFirst().name().equals(variable.getName());
  }

  /** Returns whether an extra dimension, at least as long, replaces each missing axis. */
  private static boolean isFiner(Binding binding) {
    List<Long> missing = sortLengthsDescending(binding.getMissingHorizontalAxes());
    List<Long> extra = sortLengthsDescending(binding.getExtraDimensions());
    return extra.size() >= missing.size()
        && IntStream.range(0, missing.size())
            .allMatch(index -> extra.get(index) >= missing.get(index));
  }

  private static boolean isDeclaredImage(Binding binding, SourceVariable lat) {
    return VariableCatalog.listsCoordinate(binding.variable(), lat)
        || binding.variable().attributes().contains("coordinate_interpolation")
        || hasWord(binding.getMissingHorizontalAxes(), TIE_POINT_WORD)
        || (binding.hasAnyAxis() && hasWord(binding.getExtraDimensions(), IMAGE_AXIS_WORD));
  }

  private static boolean hasWord(List<Dimension> dimensions, Pattern word) {
    return dimensions.stream()
        .flatMap(dimension -> VariableCatalog.splitWords(dimension.name()).stream())
        .anyMatch(word.asMatchPredicate());
  }

  private static List<Long> sortLengthsDescending(List<Dimension> dimensions) {
    return dimensions.stream().map(Dimension::length).sorted(Comparator.reverseOrder()).toList();
  }

  private static double countElements(List<Binding> bindings) {
    return bindings.stream().mapToDouble(binding -> binding.variable().getElementCount()).sum();
  }
}
