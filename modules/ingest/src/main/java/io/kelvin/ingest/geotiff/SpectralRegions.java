package io.kelvin.ingest.geotiff;

import java.util.List;
import java.util.Optional;

/**
 * Classifies a band by its wavelength. The exact value cannot identify a band, since it differs
 * between the instruments and calibrations of one series.
 */
final class SpectralRegions {
  /**
   * These separate blue, green, red, the red edge, and the infrared windows. Sources store them.
   */
  private static final List<Integer> BOUNDS_NANOMETERS =
      List.of(0, 400, 520, 600, 690, 760, 1000, 1500, 1900, 3000, 5000, 8000, 11_500, 15_000);

  /** Within this fraction of a bound, a recalibration could change the region, so there is none. */
  private static final double RELATIVE_MARGIN = 0.01;

  private SpectralRegions() {}

  static Optional<String> findRegion(GdalMetadata metadata, int band) {
    double nanometers = readNanometers(metadata, band);
    for (int index = 1; index < BOUNDS_NANOMETERS.size(); index++) {
      int lower = BOUNDS_NANOMETERS.get(index - 1);
      int upper = BOUNDS_NANOMETERS.get(index);
      if (nanometers > lower * (1 + RELATIVE_MARGIN)
          && nanometers < upper * (1 - RELATIVE_MARGIN)) {
        return Optional.of(lower + "-" + upper + " nm");
      }
    }
    return Optional.empty();
  }

  /** Returns NaN if {@code band} has no wavelength in known units. */
  private static double readNanometers(GdalMetadata metadata, int band) {
    Optional<Double> micrometers =
        GdalMetadata.findNumber(metadata.getItem(band, "CENTRAL_WAVELENGTH_UM"));
    if (micrometers.isPresent()) {
      return micrometers.get() * 1000;
    }
    double value = GdalMetadata.findNumber(metadata.getItem(band, "wavelength")).orElse(Double.NaN);
    String units = metadata.getItem(band, "wavelength_units");
    if (units.matches("(?i)um|micro(n|meter|metre)s?")) {
      return value * 1000;
    }
    return units.matches("(?i)nm|nano(meter|metre)s?") ? value : Double.NaN;
  }
}
