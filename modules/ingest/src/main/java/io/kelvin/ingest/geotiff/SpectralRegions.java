package io.kelvin.ingest.geotiff;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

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

  /**
   * Within this fraction of a bound or of another wavelength, a recalibration could change the
   * region or the order, so there is none.
   */
  private static final double RELATIVE_MARGIN = 0.01;

  /** Bounds the length of the sources of a hyperspectral image. */
  private static final int MAX_COMPARISON_COUNT = 4;

  /** By band, in nanometers; NaN if unknown. */
  private final double[] wavelengths;

  /** By band; empty if it has none. */
  private final List<String> regions;

  SpectralRegions(GdalMetadata metadata, int bandCount) {
    wavelengths =
        IntStream.range(0, bandCount).mapToDouble(band -> readNanometers(metadata, band)).toArray();
    regions =
        Arrays.stream(wavelengths).mapToObj(value -> classifyWavelength(value).orElse("")).toList();
  }

  Optional<String> findRegion(int band) {
    return Optional.of(regions.get(band)).filter(region -> !region.isEmpty());
  }

  /**
   * Returns details that state whether the wavelength of {@code band} is shorter or longer than
   * those of the bands with the nearest indices that are not in another region. Two calibrations
   * share them, and a permutation of the bands changes them.
   */
  Map<String, String> compareWavelengths(int band) {
    Map<String, String> details = new TreeMap<>();
    for (int distance = 1; distance < wavelengths.length && wavelengths[band] > 0; distance++) {
      for (int other : new int[] {band - distance, band + distance}) {
        if (other >= 0 && other < wavelengths.length && needsComparison(band, other)) {
          details.put(
              "wavelength vs band_" + (other + 1),
              wavelengths[band] < wavelengths[other] ? "shorter" : "longer");
          if (details.size() == MAX_COMPARISON_COUNT) {
            return details;
          }
        }
      }
    }
    return details;
  }

  private boolean needsComparison(int band, int other) {
    double shorter = Math.min(wavelengths[band], wavelengths[other]);
    return shorter > 0
        && Math.abs(wavelengths[band] - wavelengths[other]) > shorter * RELATIVE_MARGIN
        && (regions.get(band).isEmpty()
            || regions.get(other).isEmpty()
            || regions.get(band).equals(regions.get(other)));
  }

  private static Optional<String> classifyWavelength(double nanometers) {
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
