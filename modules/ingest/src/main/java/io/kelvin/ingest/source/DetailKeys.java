package io.kelvin.ingest.source;

/**
 * The keys in the details of {@link io.kelvin.core.Sources sources} that are not the names of
 * coordinates. The catalog stores them, so they must not change.
 */
public final class DetailKeys {
  /** A band's declared wavelength, in metres if its units are known. */
  public static final String WAVELENGTH = "central wavelength";

  /** The NetCDF variable that all bands of a GeoTIFF were converted from. */
  public static final String VARIABLE = "source variable";

  public static final String UNITS = "units";

  private static final String DIRECTION_SUFFIX = " order";
  private static final String EXACT_PREFIX = "exact ";

  private DetailKeys() {}

  /** Returns the key of the direction of the coordinate {@code name}. */
  public static String formatDirection(String name) {
    return name + DIRECTION_SUFFIX;
  }

  public static boolean isDirection(String key) {
    return key.endsWith(DIRECTION_SUFFIX);
  }

  /** Returns the key of the value that {@code label} rounds. Only equal labels share that key. */
  public static String formatExactLabel(String label) {
    return EXACT_PREFIX + label;
  }

  public static boolean isExactLabel(String key) {
    return key.startsWith(EXACT_PREFIX);
  }
}
