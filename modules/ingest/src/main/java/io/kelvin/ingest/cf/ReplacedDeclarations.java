package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Names what a file declares that options replace, such as {@code units of /time: days}. A saved
 * layout lists these among its overrides, and does not apply to a file that declares otherwise.
 */
final class ReplacedDeclarations {
  private static final List<String> SCALING_ATTRIBUTES = List.of("scale_factor", "add_offset");
  private static final List<String> RANGE_ATTRIBUTES =
      List.of("valid_range", "valid_min", "valid_max");

  private ReplacedDeclarations() {}

  static Set<String> listDeclarations(CfFile file, IngestOptions options) {
    Set<String> declarations = new TreeSet<>();

    addPacking(file, options.scales().keySet(), "scaling", SCALING_ATTRIBUTES, declarations);
    addPacking(file, options.validRanges().keySet(), "range", RANGE_ATTRIBUTES, declarations);
    VariableCatalog catalog = file.getCatalog();
    if (options.hasPosition()) {
      catalog
          .findAll(lat -> PositionVariables.isLatitude(lat) && catalog.isListedAsCoordinate(lat))
          .stream()
          .filter(
              lat -> options.lat() == null || !lat.equals(catalog.resolve("--lat", options.lat())))
          .forEach(lat -> declarations.add("link to " + lat));
    }
    if (options.time() != null) {
      for (String operand : TimeExpression.parse(options.time()).operands().values()) {
        if (TimeExpression.findUnits(operand) != null) {
          String path = TimeExpression.getPath(operand);
          catalog
              .findAll(time -> time.path().equals(path) || time.path().endsWith("/" + path))
              .forEach(
                  time -> declarations.add("units of %s: %s".formatted(time, time.getUnits())));
        }
      }
    }
    return declarations;
  }

  /** Omits a scale or range for all variables if the options of {@code file} give each its own. */
  static IngestOptions removeCoveredPacking(CfFile file, IngestOptions packing) {
    Overrides flags = file.getOverrides();
    return new IngestOptions(
        null,
        null,
        null,
        List.of(),
        packing.fillValues(),
        selectUncovered(
            file, packing.validRanges(), path -> flags.findValidRange(path, false) != null),
        selectUncovered(file, packing.scales(), path -> flags.findScale(path, false) != null),
        false);
  }

  private static <T> Map<String, T> selectUncovered(
      CfFile file, Map<String, T> values, Predicate<String> isCovered) {
    Map<String, T> uncovered = new TreeMap<>(values);
    if (findVariables(file, IngestOptions.ALL_VARIABLES).stream()
        .map(SourceVariable::path)
        .allMatch(isCovered)) {
      uncovered.remove(IngestOptions.ALL_VARIABLES);
    }
    return uncovered;
  }

  /** Returns whether a scale of {@code options} is for a variable that declares none. */
  static boolean hasUndeclaredScaling(CfFile file, IngestOptions options) {
    return options.scales().keySet().stream()
        .flatMap(key -> findVariables(file, key).stream())
        .anyMatch(
            variable -> SCALING_ATTRIBUTES.stream().noneMatch(variable.attributes()::contains));
  }

  private static List<SourceVariable> findVariables(CfFile file, String key) {
    return key.equals(IngestOptions.ALL_VARIABLES)
        ? (file.getRequested().isEmpty() ? file.findMeasurements() : file.getRequested())
        : List.of(file.getCatalog().resolve("a layout's variable", key));
  }

  private static void addPacking(
      CfFile file,
      Set<String> keys,
      String property,
      List<String> attributeNames,
      Set<String> declarations) {
    for (String key : keys) {
      for (SourceVariable variable : findVariables(file, key)) {
        boolean isFloat =
            variable.type() == PackedType.FLOAT32 || variable.type() == PackedType.FLOAT64;
        declarations.add(
            "%s of %s: %s%s"
                .formatted(
                    property,
                    key.equals(IngestOptions.ALL_VARIABLES) ? "a variable" : variable,
                    isFloat ? "floating point" : "integer",
                    formatAttributes(variable.attributes(), attributeNames)));
      }
    }
  }

  private static String formatAttributes(Attributes attributes, List<String> names) {
    StringBuilder text = new StringBuilder();
    for (String name : names) {
      if (attributes.contains(name)) {
        NumericArray numbers = attributes.getNumbers(name);
        text.append(", ")
            .append(name)
            .append(' ')
            .append(
                numbers == null
                    ? attributes.getText(name)
                    : IntStream.range(0, numbers.getLength())
                        .mapToObj(numbers::getNumber)
                        .toList());
      }
    }
    return text.toString();
  }
}
