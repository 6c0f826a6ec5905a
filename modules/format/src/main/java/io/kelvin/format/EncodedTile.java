package io.kelvin.format;

import java.util.Map;

/**
 * The bytes of a tile, and what encoding found in its readings.
 *
 * @param readingCount all readings, including those with invalid coordinates
 * @param invalidCoordinateCount readings whose lat, lon or time is missing or out of range
 * @param removedByRangeCounts by variable name, the number of values outside the valid range; only
 *     variables that have some
 */
public record EncodedTile(
    byte[] bytes,
    long readingCount,
    long invalidCoordinateCount,
    Map<String, Long> removedByRangeCounts) {}
