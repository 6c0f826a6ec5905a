package io.kelvin.format;

/** How a plane stores its keys. The ordinal is the code in the plane's first byte. */
enum PlaneKind {
  /** One key for all readings. */
  CONSTANT,
  /** One key for each row. */
  PER_ROW,
  /** One key for each position in a row. */
  PER_COLUMN,
  /** Unsigned residuals from the least key. */
  OFFSET,
  /** Residuals from an exponential moving average of the keys above. */
  AVERAGE,
  /** Residuals from the line through the two keys above, modulo 2^32. */
  LINEAR,
  /** Residuals, in units in the last place, from an alpha-beta filter on the float32s above. */
  TREND,
  /** Residuals from a fixed-point alpha-beta filter on the keys above; 1 bit for a smooth ramp. */
  RAMP,
  /** As {@link #PER_ROW}, with the second differences of the keys as varints. */
  ROW_DIFFERENCES,
  /** As {@link #PER_COLUMN}, likewise. */
  COLUMN_DIFFERENCES,
  /** A plane of another kind, whose keys are multiplied by a factor and added to a base. */
  SCALED;

  boolean hasResiduals() {
    return compareTo(OFFSET) >= 0 && compareTo(RAMP) <= 0;
  }

  boolean hasRowKeys() {
    return this == PER_ROW || this == ROW_DIFFERENCES;
  }

  boolean hasDifferences() {
    return this == ROW_DIFFERENCES || this == COLUMN_DIFFERENCES;
  }

  boolean hasSignedResiduals() {
    return this != OFFSET;
  }
}
