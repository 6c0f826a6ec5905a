package io.kelvin.core.crs;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the names and EPSG codes of linear units to metres. */
public final class LinearUnits {
  private record Unit(int code, String namePattern, double meters) {}

  private static final List<Unit> UNITS =
      List.of(
          new Unit(9001, "m|met(er|re)s?", 1),
          new Unit(9036, "km|kilomet(er|re)s?", 1000),
          new Unit(9002, "(international)?(ft|foot|feet)", 0.3048),
          new Unit(9003, "us(survey)?(ft|foot|feet)|(ft|foot|feet)us", 1200.0 / 3937),
          new Unit(9005, "clarkes?(foot|feet)", 0.3047972654),
          new Unit(9030, "kmi|nauticalmiles?", 1852),
          new Unit(9037, "clarkes?yards?", 0.9143917962),
          new Unit(9039, "clarkes?links?", 0.201166195164),
          new Unit(9040, "searsyards?", 36 / 39.370147),
          new Unit(9084, "indianyards?", 0.9143985307444408),
          new Unit(9094, "goldcoast(foot|feet)", 0.3047997101815088),
          new Unit(9093, "mi|miles?", 1609.344),
          new Unit(9096, "yd|yards?", 0.9144),
          new Unit(9098, "links?", 0.201168));

  /** A UDUNITS multiple, such as "0.3048 metre". */
  private static final Pattern MULTIPLE =
      Pattern.compile("(\\d++(?:\\.\\d*+)?(?:[eE][+-]?\\d++)?)[ *]*+(.+)");

  private LinearUnits() {}

  public static Optional<Double> findMeters(int code) {
    return UNITS.stream().filter(unit -> unit.code == code).map(Unit::meters).findFirst();
  }

  public static Optional<Double> findMeters(String text) {
    Matcher multiple = MULTIPLE.matcher(text);
    boolean isMultiple = multiple.matches();
    double factor = isMultiple ? Double.parseDouble(multiple.group(1)) : 1;
    String name =
        (isMultiple ? multiple.group(2) : text).toLowerCase(Locale.ROOT).replaceAll("[ _.'-]", "");
    return UNITS.stream()
        .filter(unit -> factor > 0 && name.matches(unit.namePattern))
        .map(unit -> factor * unit.meters)
        .findFirst();
  }
}
