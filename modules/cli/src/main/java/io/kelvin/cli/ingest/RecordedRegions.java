package io.kelvin.cli.ingest;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Sources;
import io.kelvin.ingest.source.DetailKeys;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Compares a band's wavelength with tiles of release 4cb9b28, which record only its intervals, as
 * in {@code wavelength=760-1000 nm}, and its order, as in {@code wavelength vs band_2=shorter}.
 */
final class RecordedRegions {
  private static final String KEY_PREFIX = "wavelength";
  private static final String ORDER_KEY_PREFIX = "wavelength vs ";
  private static final Pattern INTERVAL = Pattern.compile("(\\d{1,9})-(\\d{1,9}) nm");
  private static final Pattern METERS = Pattern.compile("(\\d+(?:\\.\\d+)?) m");

  /** That release accepted a wavelength within this fraction of a bound or of another one. */
  private static final double RELATIVE_MARGIN = 0.01;

  private RecordedRegions() {}

  /**
   * Replaces the wavelength in {@code detail} with the first of the {@code known} details that
   * admits it, or throws if none does. Does nothing if they record no wavelength.
   *
   * @param sources those of the file, by name
   */
  static void restateWavelength(
      String name,
      Map<String, String> detail,
      List<Map<String, String>> known,
      Map<String, String> sources) {
    List<List<Map.Entry<String, String>>> records =
        known.stream()
            .map(
                stored ->
                    stored.entrySet().stream()
                        .filter(entry -> entry.getKey().startsWith(KEY_PREFIX))
                        .toList())
            .filter(entries -> !entries.isEmpty())
            .toList();
    if (records.isEmpty()) {
      return;
    }
    double nanometers = readNanometers(sources, name);
    List<Map.Entry<String, String>> admitting =
        records.stream()
            .filter(
                entries -> entries.stream().allMatch(entry -> admits(entry, nanometers, sources)))
            .findFirst()
            .orElseThrow(
                () ->
                    new KelvinException(
                        ErrorCode.CONFLICT,
                        "variable %s has the source %s, but other tiles record %s; use another dataset, or give --match-by-index if equal names denote the same band"
                            .formatted(name, sources.get(name), records.getFirst())));
    detail.remove(DetailKeys.WAVELENGTH);
    admitting.forEach(entry -> detail.put(entry.getKey(), entry.getValue()));
  }

  /** An unknown wavelength, NaN, contradicts nothing. */
  private static boolean admits(
      Map.Entry<String, String> entry, double nanometers, Map<String, String> sources) {
    double min = 0;
    double max = Double.POSITIVE_INFINITY;
    Matcher interval = INTERVAL.matcher(entry.getValue());
    if (interval.matches()) {
      min = Double.parseDouble(interval.group(1));
      max = Double.parseDouble(interval.group(2));
    } else if (entry.getKey().startsWith(ORDER_KEY_PREFIX)) {
      double other = readNanometers(sources, entry.getKey().substring(ORDER_KEY_PREFIX.length()));
      if (entry.getValue().equals("shorter")) {
        max = other;
      } else {
        min = other;
      }
    }
    return !(nanometers < min * (1 - RELATIVE_MARGIN) || nanometers > max * (1 + RELATIVE_MARGIN));
  }

  private static double readNanometers(Map<String, String> sources, String name) {
    Map<String, String> detail = Sources.parseDetail(sources.getOrDefault(name, ""));
    Matcher meters = METERS.matcher(detail.getOrDefault(DetailKeys.WAVELENGTH, ""));
    return meters.matches() ? Double.parseDouble(meters.group(1)) * 1e9 : Double.NaN;
  }
}
