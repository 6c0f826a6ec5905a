package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.time.Month;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Presents an array of strings such as "Jul", "July" or "07" as the numbers of the months. */
record TextMonths(TextArray text) implements ParsedText {
  /** Neither a month nor a fill value, so {@link CalendarFields} refuses it. */
  private static final double INVALID_MONTH = 13;

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d*)?");
  private static final Pattern PLACEHOLDER = Pattern.compile("-*|N/?A|NAN|NONE|NULL");

  /** Returns {@code variable} itself unless it is a text of {@link TextTimes}. */
  static SourceVariable convertToNumbers(SourceVariable variable) {
    return variable.storage() instanceof TextTimes(TextArray strings, _, var _)
        ? new SourceVariable(
            variable.path(),
            variable.type(),
            variable.dimensions(),
            new Attributes(Map.of()),
            new TextMonths(strings))
        : variable;
  }

  @Override
  public double parseValue(String value) {
    return parseMonth(value);
  }

  /** Returns NaN for a placeholder, and 13 for a text that is no number or English month. */
  private static double parseMonth(String value) {
    String name = value.strip().toUpperCase(Locale.ROOT);
    if (NUMBER.matcher(name).matches()) {
      return Double.parseDouble(name);
    }
    String prefix = name.replace(".", "");
    for (Month month : Month.values()) {
      if (prefix.length() >= 3 && month.name().startsWith(prefix)) {
        return month.getValue();
      }
    }
    return PLACEHOLDER.matcher(name).matches() ? Double.NaN : INVALID_MONTH;
  }
}
