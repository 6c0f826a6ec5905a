package io.kelvin.core;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The variables in which a tile stores the footprints of its readings (journal/footprints.md). */
public final class FootprintColumns {
  public static final int CORNER_COUNT = 4;

  /** Corners are multiples of this angle, about 1.3 cm. Half a turn then fits in an int. */
  public static final double UNIT_DEGREES = 0x1p-23;

  /** Ingest gives no variable of a file a name with a slash. */
  public static final String PREFIX = "footprint/";

  /** Each corner's latitude less the {@link #roundToUnit rounded} latitude of its reading. */
  public static final List<String> LAT_OFFSET_NAMES = createCornerNames("lat_");

  /** Likewise for longitudes, in [-180, 180]. The corners are in order around the footprint. */
  public static final List<String> LON_OFFSET_NAMES = createCornerNames("lon_");

  /** A constant: the tile's greatest distance from a reading to a corner, in degrees of arc. */
  public static final String MAX_RADIUS_NAME = PREFIX + "max_radius";

  /** A constant: the tile's mean distance from a reading to its farthest corner. */
  public static final String MEAN_RADIUS_NAME = PREFIX + "mean_radius";

  public static final List<String> NAMES =
      Stream.of(LAT_OFFSET_NAMES, LON_OFFSET_NAMES, List.of(MAX_RADIUS_NAME, MEAN_RADIUS_NAME))
          .flatMap(List::stream)
          .toList();

  private FootprintColumns() {}

  /** Rounds a coordinate, so that neighbouring readings get the same bits for a shared corner. */
  public static double roundToUnit(double degrees) {
    return Math.rint(degrees / UNIT_DEGREES) * UNIT_DEGREES;
  }

  /** Returns the angle in [-180, 180] that equals {@code degrees} modulo 360. */
  public static double wrapOffset(double degrees) {
    return Math.abs(degrees) <= 180 ? degrees : degrees - 360 * Math.rint(degrees / 360);
  }

  private static List<String> createCornerNames(String stem) {
    return IntStream.range(0, CORNER_COUNT).mapToObj(corner -> PREFIX + stem + corner).toList();
  }
}
