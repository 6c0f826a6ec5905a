package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An attribute that holds at least one number. */
record NumericAttribute(String name, PackedType type, List<Number> numbers) {
  private static final Pattern SEPARATOR = Pattern.compile("[\\s,;(){}\\[\\]]+");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d{1,18}");

  /** The dash, dots or word between two limits, as in "0 - 100", "0..100" and "0 to 100". */
  private static final Pattern RANGE_SEPARATOR =
      Pattern.compile("(?<=[\\d.])(\\s+-\\s+|-|\\s*(\\.{2,3}|to|:)\\s*)(?=[-+.]?\\d)");

  /** A comment or unit without digits that follows a number, as in "-9999 (no data)". */
  private static final Pattern ANNOTATION =
      Pattern.compile("(?<=[\\d.])(\\s*[(=%]|\\s+\\p{L})[^\\d,;]*+(?=$|[,;])");

  /** Returns the attribute {@code name}, also if its numbers are written as text. */
  static @Nullable NumericAttribute find(Attributes attributes, String name) {
    NumericArray array = attributes.getNumbers(name);
    if (array != null) {
      return new NumericAttribute(
          name,
          array.type(),
          IntStream.range(0, array.getLength()).mapToObj(array::getNumber).toList());
    }
    String text = attributes.getText(name);
    return text.isEmpty() ? null : parseText(name, text);
  }

  /** Returns the attributes that {@link #findNames} finds and that hold numbers. */
  static List<NumericAttribute> findAll(Attributes attributes, List<String> normalizedNames) {
    return findNames(attributes, normalizedNames).stream()
        .flatMap(name -> Stream.ofNullable(find(attributes, name)))
        .toList();
  }

  /**
   * Like {@link #findAll}, for ranges and missing values, whose text may have more than numbers.
   */
  static List<NumericAttribute> findAllAnnotated(
      Attributes attributes, List<String> normalizedNames) {
    List<NumericAttribute> found = new ArrayList<>();
    for (String name : findNames(attributes, normalizedNames)) {
      NumericAttribute attribute = find(attributes, name);
      if (attribute == null) {
        String text = attributes.getText(name);
        if (normalizeName(name).endsWith("range")) {
          // A text with = is a legend.
          text = text.contains("=") ? "" : RANGE_SEPARATOR.matcher(text).replaceFirst(",");
        }
        attribute = parseText(name, ANNOTATION.matcher(text).replaceAll(""));
      }
      if (attribute != null) {
        found.add(attribute);
      }
    }
    return found;
  }

  /** Returns the names whose {@link #normalizeName} is in {@code normalizedNames}, in its order. */
  static List<String> findNames(Attributes attributes, List<String> normalizedNames) {
    return attributes.values().keySet().stream()
        .filter(name -> normalizedNames.contains(normalizeName(name)))
        .sorted(
            Comparator.comparingInt((String name) -> normalizedNames.indexOf(normalizeName(name)))
                .thenComparing(name -> name))
        .toList();
  }

  /** Returns the letters and digits of {@code name} in lower case. */
  static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      if (Character.isLetterOrDigit(name.charAt(index))) {
        normalized.append(Character.toLowerCase(name.charAt(index)));
      }
    }
    return normalized.toString();
  }

  private static @Nullable NumericAttribute parseText(String name, String text) {
    List<String> words = SEPARATOR.splitAsStream(text).filter(word -> !word.isEmpty()).toList();
    if (words.isEmpty()) {
      return null;
    } else if (words.stream().allMatch(INTEGER.asMatchPredicate())) {
      return new NumericAttribute(
          name, PackedType.INT64, words.stream().<Number>map(Long::valueOf).toList());
    }
    try {
      return new NumericAttribute(
          name, PackedType.FLOAT64, words.stream().<Number>map(Double::valueOf).toList());
    } catch (NumberFormatException _) {
      return null; // Such as missing_value = "N/A".
    }
  }

  /** Returns the number for {@code component}; a single number applies to every component. */
  double getValue(int component) {
    return numbers.get(getComponentCount() == 1 ? 0 : component).doubleValue();
  }

  /** Returns 1 if all numbers are equal, and otherwise their count. */
  int getComponentCount() {
    return numbers.stream().allMatch(numbers.getFirst()::equals) ? 1 : numbers.size();
  }
}
