package io.kelvin.ingest.cf;

import io.kelvin.core.DeclarationKeys;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.QuantityAttributes;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the {@link TileMetadata#declarations} of a NetCDF or HDF5 variable. */
final class VariableDeclarations {
  /** These keep the metadata of a tile with 4,096 variables within its limit. */
  private static final int MAX_FLAG_COUNT = 64;

  private static final int MAX_VARIABLE_COUNT_FOR_FLAGS = 256;

  /** Writers number the dimensions that have no name, as in phony_dim_3 and dim_0. */
  private static final Pattern GENERATED_NAME = Pattern.compile("|.*\\d");

  private static final Pattern UNUSED_FLAG =
      Pattern.compile(".*(spare|reserved|unused|not_used|tbd).*");

  private VariableDeclarations() {}

  /** Returns the declarations by the name of each variable's first component. */
  static Map<String, Map<String, String>> findAll(
      List<VariableSelector.Selection> selections, ComponentLabels labels) {
    Map<String, Map<String, String>> byName = new HashMap<>();
    for (VariableSelector.Selection selection : selections) {
      Binding binding = selection.binding();
      Attributes attributes = binding.variable().attributes();
      Map<String, String> values = new TreeMap<>();
      List<Dimension> dimensions = binding.getExtraDimensions();
      values.put(DeclarationKeys.DIMENSIONS, joinNames(dimensions));
      if (!dimensions.isEmpty()
          && dimensions.stream()
              .noneMatch(
                  dimension ->
                      labels.hasLabels(binding, dimension)
                          || GENERATED_NAME.matcher(dimension.name()).matches())) {
        values.put(
            DeclarationKeys.UNLABELLED_DIMENSIONS, joinNames(dimensions).toLowerCase(Locale.ROOT));
      }
      values.putAll(QuantityAttributes.findDeclarations(name -> attributes.getText(name)));
      // GDAL's conversion from GRIB names each variable BandN, and states its quantity in these.
      if (attributes.contains("GRIB_ELEMENT")) {
        values.put(
            DeclarationKeys.DESCRIPTION,
            QuantityAttributes.normalizeText(attributes.getText("GRIB_ELEMENT")));
      }
      if (attributes.contains("GRIB_UNIT") && binding.variable().getUnits().isEmpty()) {
        values.put(
            DeclarationKeys.UNITS,
            QuantityAttributes.removeBrackets(attributes.getText("GRIB_UNIT")));
      }
      if (selections.size() <= MAX_VARIABLE_COUNT_FOR_FLAGS) {
        addFlags(attributes, values);
      }
      byName.put(selection.names().getFirst(), values);
    }
    return byName;
  }

  private static String joinNames(List<Dimension> dimensions) {
    return dimensions.stream()
        .map(
            dimension ->
                dimension.isAnonymous()
                    ? DeclarationKeys.UNKNOWN
                    : dimension.name().replace(',', '_'))
        .collect(Collectors.joining(","));
  }

  /** Products rename and add meanings, so only the code of each meaning is compared. */
  private static void addFlags(Attributes attributes, Map<String, String> values) {
    List<String> meanings =
        List.of(attributes.getText("flag_meanings").toLowerCase(Locale.ROOT).split("\\s+"));
    NumericAttribute codes = NumericAttribute.find(attributes, "flag_values");
    codes = codes == null ? NumericAttribute.find(attributes, "flag_masks") : codes;
    if (codes == null
        || codes.numbers().size() != meanings.size()
        || meanings.size() > MAX_FLAG_COUNT) {
      return;
    }
    for (int index = 0; index < meanings.size(); index++) {
      String meaning = meanings.get(index);
      Number code = codes.numbers().get(index);
      // A negative code can be the bits of an unsigned one.
      if (Collections.frequency(meanings, meaning) == 1
          && !meaning.isEmpty()
          && !UNUSED_FLAG.matcher(meaning).matches()
          && code.doubleValue() >= 0) {
        values.put(
            DeclarationKeys.FLAG_PREFIX + "%.64s".formatted(meaning),
            Long.toString(code.longValue()));
      }
    }
  }
}
