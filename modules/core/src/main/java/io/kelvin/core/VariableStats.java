package io.kelvin.core;

/**
 * Conservative bounds on the decoded values of one variable, over a tile or a dataset.
 *
 * @param units the CF units, or an empty string
 * @param min a lower bound; greater than {@code max} if every value is missing
 * @param lowestBitExponent every value is a multiple of 2 to this power
 * @param isFloat32 whether float32 represents every value exactly
 * @param storedBytes the encoded size of the variable's columns
 */
public record VariableStats(
    String name,
    String units,
    double min,
    double max,
    int lowestBitExponent,
    boolean isFloat32,
    long storedBytes) {

  public VariableStats withUnits(String newUnits) {
    return new VariableStats(name, newUnits, min, max, lowestBitExponent, isFloat32, storedBytes);
  }

  /** Returns whether the name is that of a column that users do not see. */
  public static boolean isInternalName(String name) {
    return name.equals(CoarseCoordinates.LAT_NAME)
        || name.equals(CoarseCoordinates.LON_NAME)
        || name.startsWith(FootprintColumns.PREFIX);
  }

  /** Returns bounds that hold for the values of both. Units that differ become unknown. */
  public VariableStats merge(VariableStats other) {
    return new VariableStats(
        name,
        units.equals(other.units) ? units : "",
        Math.min(min, other.min),
        Math.max(max, other.max),
        Math.min(lowestBitExponent, other.lowestBitExponent),
        isFloat32 && other.isFloat32,
        storedBytes + other.storedBytes);
  }
}
