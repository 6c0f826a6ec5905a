package io.kelvin.core;

/**
 * The meaning of a query's text. The catalog stores it with each query, because the data types of a
 * stored result, and the bits of a recomputed slice, follow from it (journal/query-semantics.md).
 */
public enum LanguageVersion {
  /**
   * Constants are never rounded to float32, {@code ~} is always bitwise, any chain of comparisons
   * is valid, {@code lon} is as stored, and percentiles do not interpolate.
   */
  V0(0),
  /**
   * Cell and bin edges have no tolerance, mask vertices are not snapped, and inexact bit operations
   * and {@code ~} of arithmetic on conditions are valid.
   */
  V1(1),
  /**
   * {@code True} and {@code False} are numbers and no conditions, {@code ~} of a variable of 0 and
   * 1 is valid, and the snapping of footprints ignores the precision of their coordinates.
   */
  V2(2),
  V3(3);

  /** The version of every new query, once all nodes read it. */
  public static final LanguageVersion CURRENT = V3;

  private final int number;

  LanguageVersion(int number) {
    this.number = number;
  }

  public static LanguageVersion fromNumber(int number) {
    for (LanguageVersion version : values()) {
      if (version.number == number) {
        return version;
      }
    }
    throw QueryFields.createError(
        "the query has language_version %d; this release reads 0 to %d", number, CURRENT.number);
  }

  public boolean isAtLeast(LanguageVersion other) {
    return number >= other.number;
  }

  public int getNumber() {
    return number;
  }
}
