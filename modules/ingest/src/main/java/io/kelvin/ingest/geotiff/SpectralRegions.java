package io.kelvin.ingest.geotiff;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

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

  private record WavelengthRange(int minNanometers, int maxNanometers) {}

  /**
   * The central wavelengths of the standard bands that share a region, such as coastal aerosol and
   * blue. Each gap exceeds 2%, so two calibrations are never in two ranges. Sources store them.
   */
  private static final List<WavelengthRange> BAND_RANGES =
      List.of(
          new WavelengthRange(400, 447),
          new WavelengthRange(475, 515),
          new WavelengthRange(695, 710),
          new WavelengthRange(735, 755),
          new WavelengthRange(775, 787),
          new WavelengthRange(825, 880),
          new WavelengthRange(930, 970),
          new WavelengthRange(1220, 1280),
          new WavelengthRange(1350, 1400),
          new WavelengthRange(6100, 6350),
          new WavelengthRange(6850, 7050),
          new WavelengthRange(7270, 7450),
          new WavelengthRange(8300, 8800),
          new WavelengthRange(9500, 9800),
          new WavelengthRange(10_300, 11_400));

  /** Bounds the length of the sources of a hyperspectral image. */
  private static final int MAX_COMPARISON_COUNT = 4;

  /** By band, in nanometers; NaN if unknown or if the band is not selected. */
  private final double[] wavelengths;

  /** By band; empty if it has none. */
  private final List<String> regions;

  SpectralRegions(GdalMetadata metadata, int bandCount, List<Integer> selectedBands) {
    wavelengths = new double[bandCount];
    Arrays.fill(wavelengths, Double.NaN);
    for (int band : selectedBands) {
      wavelengths[band] = readNanometers(metadata, band);
    }
    regions =
        Arrays.stream(wavelengths).mapToObj(value -> classifyWavelength(value).orElse("")).toList();
  }

  Optional<String> findRegion(int band) {
    return Optional.of(regions.get(band)).filter(region -> !region.isEmpty());
  }

  Optional<String> findRange(int band) {
    return BAND_RANGES.stream()
        .filter(
            range ->
                wavelengths[band] >= range.minNanometers
                    && wavelengths[band] <= range.maxNanometers)
        .map(range -> range.minNanometers + "-" + range.maxNanometers + " nm")
        .findFirst();
  }

  /**
   * Returns details that state whether the wavelength of {@code band} is shorter or longer than
   * those of the selected bands with the nearest indices that are not in another region. Two
   * calibrations share them, and a permutation of the bands changes them.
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
