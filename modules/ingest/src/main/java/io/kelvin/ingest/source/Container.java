package io.kelvin.ingest.source;

import io.kelvin.ingest.FileDescription.Skipped;
import java.util.List;
import java.util.function.Supplier;

/**
 * The metadata of a NetCDF or HDF5 file.
 *
 * @param unreadable the objects that are not numeric arrays
 * @param groupAttributes the attributes of each group, the root's first; parsed on demand
 */
public record Container(
    String format,
    List<SourceVariable> variables,
    List<Skipped> unreadable,
    List<Supplier<Attributes>> groupAttributes) {

  /** The largest number of groups, variables and links in a file. */
  public static final int MAX_OBJECT_COUNT = 100_000;

  /** The largest number of dimensions of a variable. */
  public static final int MAX_RANK = 32;
}
