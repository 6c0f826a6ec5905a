package io.kelvin.core.crs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shifts to WGS 84 that PROJ chooses by position if it has no grid files, by EPSG code. */
public final class RegionalShifts {
  /**
   * The area of use of a shift, in degrees from Greenwich.
   *
   * @param shift the 3 or 7 Helmert parameters of PROJ's {@code +towgs84}
   */
  public record Region(double west, double south, double east, double north, List<Double> shift) {
    public boolean containsPosition(double longitude, double latitude) {
      return west <= longitude && longitude <= east && south <= latitude && latitude <= north;
    }
  }

  private static final Map<Integer, List<String>> LINES_BY_CODE = new HashMap<>();

  static {
    List<String> regionLines = new ArrayList<>();
    for (String line : EpsgTable.readLines("regional-shifts")) {
      if (line.startsWith("codes ")) {
        regionLines = new ArrayList<>();
        for (String code : line.substring("codes ".length()).split(" ", -1)) {
          LINES_BY_CODE.put(Integer.valueOf(code), regionLines);
        }
      } else if (!line.startsWith("#")) {
        regionLines.add(line);
      }
    }
  }

  private RegionalShifts() {}

  /** Returns the regions of the geographic or projected system {@code code}, by priority. */
  static List<Region> getRegions(int code) {
    return LINES_BY_CODE.getOrDefault(code, List.of()).stream()
        .map(RegionalShifts::parseRegion)
        .toList();
  }

  private static Region parseRegion(String line) {
    List<Double> numbers = Arrays.stream(line.split("[ ,]")).map(Double::valueOf).toList();
    return new Region(
        numbers.get(0),
        numbers.get(1),
        numbers.get(2),
        numbers.get(3),
        numbers.subList(4, numbers.size()));
  }
}
