package io.kelvin.ingest.source;

import io.kelvin.core.DeclarationKeys;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The CF attributes that identify a quantity, which GDAL keeps as metadata items. */
public final class QuantityAttributes {
  private QuantityAttributes() {}

  /** {@code attributeReader} returns an attribute's text, or an empty string. */
  public static Map<String, String> findDeclarations(UnaryOperator<String> attributeReader) {
    Map<String, String> values = new TreeMap<>();
    for (String key : List.of(DeclarationKeys.STANDARD_NAME, DeclarationKeys.POSITIVE)) {
      String value = normalizeText(attributeReader.apply(key));
      if (!value.matches("|\\*|-|none|n/?a|unknown")) {
        values.put(key, value);
      }
    }
    return values;
  }

  /** Returns the units in GDAL's item {@code GRIB_UNIT}, such as {@code [K]}. */
  public static String removeBrackets(String gribUnit) {
    return gribUnit.replaceAll("^\\[|]$", "");
  }

  /** Returns the start of {@code text} in lower case, with single spaces. */
  public static String normalizeText(String text) {
    return "%.160s".formatted(text.strip().replaceAll("\\s+", " ").toLowerCase(Locale.ROOT));
  }
}
