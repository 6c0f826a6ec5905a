package io.kelvin.ingest.cf;

import io.kelvin.core.Units;
import io.kelvin.format.PackedColumn;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.LatitudeAxis;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.regex.Pattern;

/** The units of stored latitudes and longitudes. */
final class AngleUnits {
  private static final Pattern RADIANS = Pattern.compile("(?i)rad(ians?)?([_ ]?(n|north|e|east))?");

  private static final Pattern DEGREES =
      Pattern.compile("(?is)(.*[^\\p{L}])?(dec(imal)?|arc|angular)?deg.*|.*[°º].*");

  /** A factor or a fraction of the degree, as in "0.01 degree", "degrees*100" and "deg min". */
  private static final Pattern FACTOR =
      Pattern.compile(
          "(?i)^\\W*(?!1\\s)\\d|[*/^×]\\s*(?!90|180|360)\\.?\\d|(\\bx|times|scaled|by)\\s*\\.?\\d|[\\s_]1(0+|e[-+]?\\d+)\\b"
              + "|e[-+]?\\d|(?<!\\p{L})(min(ute)?s?|sec(ond)?s?|milli|micro|centi|\\p{L}+ths?(?<!north|south))(?!\\p{L})");

  /** Texts that state a direction or a quantity, but no unit. */
  private static final Pattern UNSTATED =
      Pattern.compile(
          "(?i)dd|n|e|north|east|lat(itude)?|lon(gitude)?|unknown|undefined|null|wgs[ _]?84"
              + "|\\W*-?(90|180|0)(\\.0*)?\\W+(to\\W+)?(90|180|360)(\\.0*)?\\W*");

  private AngleUnits() {}

  /**
   * Returns the degrees in one decoded unit of {@code coordinate}. A scale in {@code overrides}
   * gives degrees. Throws for units that are neither degrees nor radians: a writer may or may not
   * have repeated their factor in {@code scale_factor}.
   */
  static double getDegreesPerUnit(SourceVariable coordinate, Overrides overrides) {
    String units = coordinate.getUnits();
    if (units.matches("(?i)k?m|(kilo)?met(er|re)s?")) {
      throw Failures.createInvalid(
          "coordinate %s has units '%s'; expected degrees".formatted(coordinate, units));
    } else if (overrides.findScale(coordinate.path(), true) != null
        || (DEGREES.matcher(units).matches() && !FACTOR.matcher(units).find())
        || UNSTATED.matcher(units).matches()
        || Units.parse(units).isSameUnit(Units.parse(""))) {
      return 1;
    } else if (RADIANS.matcher(units).matches()) {
      return Math.toDegrees(1);
    }
    throw Failures.createInvalid(
        "coordinate %s has units '%s'; expected degrees or radians; give --scale %1$s=FACTOR with the degrees in one stored unit, which replaces its scale_factor"
            .formatted(coordinate, units));
  }

  /**
   * Throws if {@code degrees}, the latitudes of {@code lat} after a conversion, were no radians.
   */
  static void checkRadians(SourceVariable lat, PackedColumn degrees) {
    double limit = 90 + LatitudeAxis.POLE_TOLERANCE_DEGREES;
    if (degrees.hasValueOutside(-limit, limit, Math.toDegrees(90))) {
      throw Failures.createInvalid(
          "coordinate %s has units '%s', but values beyond a pole; if they are degrees, give --scale PATH=1 for it and for the longitude"
              .formatted(lat, lat.getUnits()));
    }
  }
}
