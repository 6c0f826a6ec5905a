package io.kelvin.core;

/**
 * The syntax of a {@link TileMetadata#sources source}: {@code GROUP/NAME[LABEL] {DETAIL}}. The
 * label holds the values of a component's one-dimensional coordinates, and the detail those of its
 * others; neither has a slash. All but the name are optional, and are compared only if both sources
 * state them, so that tiles without a recorded detail agree with further files of their product.
 */
public final class Sources {
  private static final String DETAIL_PREFIX = " {";

  private Sources() {}

  public static String addLabel(String path, String label) {
    return path + "[" + escapeText(label) + "]";
  }

  /** Returns the suffix that states {@code detail} in a source. */
  public static String formatDetail(String detail) {
    return DETAIL_PREFIX + escapeText(detail).replace("{", "%7B") + "}";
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

  /** Returns whether both state a label, or both a detail, and these differ. */
  public static boolean haveOtherLabels(String first, String second) {
    return areStatedAndDifferent(getLabel(removeDetail(first)), getLabel(removeDetail(second)))
        || areStatedAndDifferent(getDetail(first), getDetail(second));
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
