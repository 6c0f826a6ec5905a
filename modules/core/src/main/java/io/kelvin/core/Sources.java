package io.kelvin.core;

/**
 * The syntax of a {@link TileMetadata#sources source}: {@code GROUP/NAME[LABEL]}. The label holds
 * the coordinate values of a component, and has no slash. Group and label are optional.
 */
public final class Sources {
  private Sources() {}

  public static String addLabel(String path, String label) {
    return path + "[" + label.replace("%", "%25").replace("/", "%2F").replace("[", "%5B") + "]";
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

  /** Returns whether the names differ but give the same identifier, as a+b and a-b do. */
  public static boolean haveCollidingNames(String first, String second) {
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
