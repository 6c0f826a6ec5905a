package io.kelvin.ingest.cf;

import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Detects a file that declares the calendar julian, as several do for Gregorian dates. */
final class JulianTimes {
  private static final List<Instant> SYSTEM_EPOCHS =
      List.of(Instant.EPOCH, Instant.parse("1980-01-06T00:00:00Z"));

  private JulianTimes() {}

  /**
   * Throws if {@code time} is Julian, but its epoch or the file's start fits its Gregorian reading.
   */
  static void checkStart(
      SourceVariable time,
      VariableCatalog catalog,
      Function<SourceVariable, double[]> decoder,
      LayoutRequest request) {
    if (!time.attributes().getText("calendar").equalsIgnoreCase("julian")
        || !TimeUnits.isAbsolute(time)) {
      return;
    }
    Optional<FileTime> start = FileTime.findInAttributes(catalog.getFileAttributes());
    double first =
        Arrays.stream(decoder.apply(time)).filter(Double::isFinite).min().orElse(Double.NaN);
    if (Double.isNaN(first)) {
      return;
    }
    TimeUnits standard = TimeUnits.parseOverride(time, time.getUnits());
    double julianMillis = TimeUnits.parse(time).toUnixMillis(first, 0);
    double standardMillis = standard.toUnixMillis(first, 0);
    Optional<String> evidence =
        start
            .filter(
                stated ->
                    2 * Math.abs(standardMillis - stated.instant().toEpochMilli())
                        < Math.abs(julianMillis - standardMillis))
            .map(stated -> "the file starts at " + stated)
            .or(
                () ->
                    Optional.of("its epoch is that of Unix or GPS time")
                        .filter(_ -> SYSTEM_EPOCHS.contains(standard.epoch())));
    if (evidence.isPresent() && julianMillis != standardMillis) {
      String standardTime = time.path() + "=" + time.getUnits();
      throw request.createRefusal(
          "time variable %s has the calendar julian, by which it starts at %s, but %s; if its dates are Julian, give --layout with a file that holds {\"calendar\": \"julian\"}"
              .formatted(time, Instant.ofEpochMilli((long) julianMillis), evidence.get()),
          List.of(
              new Candidate(
                  Layout.fromOptions(IngestOptions.DEFAULTS.withTime(standardTime)),
                  "its dates are Gregorian, from " + Instant.ofEpochMilli((long) standardMillis))));
    }
  }
}
