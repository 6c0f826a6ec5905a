package io.kelvin.ingest.source;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a NetCDF or HDF5 file.
 *
 * @param unreadable the objects that are not numeric arrays
 * @param groupAttributes the attributes of each group, the root's first; parsed on demand
 */
public record Container(
    String format,
    List<SourceVariable> variables,
    List<Unreadable> unreadable,
    List<Supplier<Attributes>> groupAttributes) {

  /** The largest number of groups, variables and links in a file. */
  public static final int MAX_OBJECT_COUNT = 100_000;

  /** The largest number of dimensions of a variable. */
  public static final int MAX_RANK = 32;

  public Container withVariables(List<SourceVariable> replacements) {
    return new Container(format, replacements, unreadable, groupAttributes);
  }

  /**
   * An object without numeric values. A grid mapping of type char is one, with attributes.
   *
   * @param text its values, if they are strings
   */
  public record Unreadable(
      String path, String reason, Attributes attributes, @Nullable TextArray text) {
    public Unreadable(String path, String reason) {
      this(path, reason, new Attributes(Map.of()), null);
    }
  }
}
