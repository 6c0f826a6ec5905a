package io.kelvin.core;

/**
 * The syntax of a {@link TileMetadata#sources source}: {@code GROUP/NAME[LABEL]}. The label holds
 * the coordinate values of a component, and has no slash. Group and label are optional.
 */
public final class Sources {
  private Sources() {}

  public static String addLabel(String path, String label) {
    return path + "[" + label.replace('/', '_').replace('[', '_') + "]";
  }

  public static boolean hasGroupOrLabel(String source) {
    return !getGroup(source).isEmpty() || !getLabel(source).isEmpty();
  }

  /** Returns whether both state a group, and these differ. */
  public static boolean haveOtherGroups(String first, String second) {
    return areStatedAndDifferent(getGroup(first), getGroup(second));
  }

  /** Returns whether both state a label, and these differ. */
  public static boolean haveOtherLabels(String first, String second) {
    return areStatedAndDifferent(getLabel(first), getLabel(second));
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
