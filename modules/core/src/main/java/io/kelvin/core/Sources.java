package io.kelvin.core;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The syntax of a {@link TileMetadata#sources source}: {@code GROUP/NAME[LABEL] {DETAIL}}. The
 * label holds the values of a component's one-dimensional coordinates, or else repeats those of the
 * detail. The detail holds its other coordinates as {@code NAME=VALUE;...}; neither has a slash.
 * All but the name are optional, and are compared only if both sources state them, as is each
 * coordinate of a detail.
 */
public final class Sources {
  private static final String DETAIL_PREFIX = " {";

  private Sources() {}

  public static String addLabel(String path, String label) {
    return path + "[" + escapeText(label) + "]";
  }

  /** Returns the suffix that states {@code valuesByCoordinate}, which is empty if they are. */
  public static String formatDetail(Map<String, String> valuesByCoordinate) {
    return valuesByCoordinate.isEmpty()
        ? ""
        : valuesByCoordinate.entrySet().stream()
            .map(entry -> escapeDetail(entry.getKey()) + "=" + escapeDetail(entry.getValue()))
            .collect(Collectors.joining(";", DETAIL_PREFIX, "}"));
  }

  private static String escapeDetail(String text) {
    return escapeText(text).replace("{", "%7B").replace(";", "%3B").replace("=", "%3D");
  }

  /** Returns {@code source} with {@code detail}, which is escaped as by {@link #parseDetail}. */
  public static String replaceDetail(String source, Map<String, String> detail) {
    Map<String, String> unescaped = new TreeMap<>();
    detail.forEach((key, value) -> unescaped.put(unescapeText(key), unescapeText(value)));
    return removeDetail(source) + formatDetail(unescaped);
  }

  private static String unescapeText(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }

  /** Returns a new map of the values by coordinate, escaped as in a label. */
  public static Map<String, String> parseDetail(String source) {
    Map<String, String> values = new LinkedHashMap<>();
    String detail = getDetail(source);
    if (!detail.isEmpty()) {
      for (String entry :
          detail.substring(DETAIL_PREFIX.length(), detail.length() - 1).split(";", -1)) {
        String[] parts = entry.split("=", 2);
        if (parts.length == 2) {
          values.put(
              parts[0], parts[1].replace("%7B", "{").replace("%3B", ";").replace("%3D", "="));
        }
      }
    }
    return values;
  }

  private static String escapeText(String text) {
    return text.replace("%", "%25").replace("/", "%2F").replace("[", "%5B");
  }

  public static boolean hasDetail(String source) {
    return !getDetail(source).isEmpty();
  }

  public static String removeDetail(String source) {
    return source.substring(0, source.length() - getDetail(source).length());
  }

  private static String getDetail(String source) {
    int start = source.lastIndexOf(DETAIL_PREFIX);
    // A detail follows the label or the index of a component. Other braces are part of a name.
    return start > 0
            && source.endsWith("}")
            && (source.charAt(start - 1) == ']' || Character.isDigit(source.charAt(start - 1)))
        ? source.substring(start)
        : "";
  }

  /** A detail counts as a label. */
  public static boolean hasGroupOrLabel(String source) {
    return !getGroup(source).isEmpty() || !getLabel(source).isEmpty() || hasDetail(source);
  }

  /** Returns whether both state a group, and these differ. */
  public static boolean haveOtherGroups(String first, String second) {
    return areStatedAndDifferent(getGroup(first), getGroup(second));
  }

  /** Returns whether the labels or details denote different components. */
  public static boolean haveOtherLabels(String first, String second) {
    Map<String, String> firstDetail = parseDetail(first);
    Map<String, String> secondDetail = parseDetail(second);
    if (firstDetail.entrySet().stream()
        .anyMatch(
            entry ->
                areStatedAndDifferent(
                    entry.getValue(), secondDetail.getOrDefault(entry.getKey(), "")))) {
      return true;
    } else if (!Collections.disjoint(firstDetail.keySet(), secondDetail.keySet())
        && isLabelledByDetail(first)
        && isLabelledByDetail(second)) {
      return false;
    }
    // A coordinate can be in the label of one file, and in the detail of its concatenation.
    return areStatedAndDifferent(extractLabel(first), extractLabel(second))
        && (firstDetail.isEmpty() || !isSubsequence(listValues(first), listValues(second)))
        && (secondDetail.isEmpty() || !isSubsequence(listValues(second), listValues(first)));
  }

  private static boolean isLabelledByDetail(String source) {
    return extractLabel(source).equals("[" + String.join(";", parseDetail(source).values()) + "]");
  }

  /** Returns the coordinate values of {@code source}, which must have a label. */
  private static List<String> listValues(String source) {
    String label = extractLabel(source);
    List<String> values =
        new ArrayList<>(List.of(label.substring(1, label.length() - 1).split(";", -1)));
    if (!isLabelledByDetail(source)) {
      values.addAll(parseDetail(source).values());
    }
    return values;
  }

  private static boolean isSubsequence(List<String> values, List<String> sequence) {
    int matchCount = 0;
    for (String value : sequence) {
      if (matchCount < values.size() && values.get(matchCount).equals(value)) {
        matchCount++;
      }
    }
    return matchCount == values.size();
  }

  /** Returns the label with its brackets, or an empty string. */
  public static String extractLabel(String source) {
    return getLabel(removeDetail(source));
  }

  /** Returns whether the names differ but give the same identifier, as a+b and a-b do. */
  public static boolean haveCollidingNames(String first, String second) {
    return haveCollidingPaths(first, second)
        || haveCollidingPaths(removeDetail(first), removeDetail(second));
  }

  private static boolean haveCollidingPaths(String first, String second) {
    // Brackets can be a part of the name, as in r[1], instead of a label.
    return areColliding(getName(first), getName(second))
        || areColliding(getName(first) + getLabel(first), getName(second) + getLabel(second));
  }

  private static boolean areColliding(String firstName, String secondName) {
    return !firstName.equals(secondName)
        && toIdentifier(firstName).equals(toIdentifier(secondName));
  }

  private static String toIdentifier(String name) {
    return name.replaceAll("[^\\p{L}\\p{Nd}_]", "_");
  }

  private static String getName(String source) {
    String name = source.substring(getGroup(source).length());
    return name.substring(0, name.length() - getLabel(name).length());
  }

  private static boolean areStatedAndDifferent(String first, String second) {
    return !first.isEmpty() && !second.isEmpty() && !first.equals(second);
  }

  private static String getGroup(String source) {
    return source.substring(0, source.lastIndexOf('/') + 1);
  }

  private static String getLabel(String source) {
    int start = source.lastIndexOf('[');
    return start >= 0 && source.endsWith("]") ? source.substring(start) : "";
  }
}
