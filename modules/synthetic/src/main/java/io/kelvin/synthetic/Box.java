package io.kelvin.synthetic;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** An area in degrees, given as a query's {@code bbox} is: {@code east < west} wraps around. */
public record Box(double west, double south, double east, double north) {
  public static final Box GLOBE = new Box(-180, -90, 180, 90);

  public Box {
    double span = east < west ? east - west + 360 : east - west;
    boolean isValid =
        Math.min(west, east) >= -180
            && Math.max(west, east) <= 360
            && span > 0
            && span <= 360
            && south >= -90
            && south < north
            && north <= 90;
    if (!isValid) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          ("box [%s, %s, %s, %s] needs longitudes in [-180, 360] that span more than 0 and at most"
                  + " 360 degrees, and -90 <= south < north <= 90")
              .formatted(west, south, east, north));
    }
  }

  double getWidth() {
    return east < west ? east - west + 360 : east - west;
  }

  double getHeight() {
    return north - south;
  }

  double getArea() {
    return getWidth() * getHeight();
  }
}
