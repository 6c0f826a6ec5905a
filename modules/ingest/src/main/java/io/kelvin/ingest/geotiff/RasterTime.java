package io.kelvin.ingest.geotiff;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.cf.JulianTimes;
import io.kelvin.ingest.layout.FileTraits;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.GdalSeries;
import io.kelvin.ingest.source.Instants;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one time of the selected bands of a GeoTIFF, by its layout or its declarations. */
final class RasterTime {
  private static final String BAND_TIME = "band_time";

  /** What {@link #listAlternatives} can return. */
  static final List<String> ALTERNATIVES = List.of(TimeExpression.START, BAND_TIME);

  private static final int DATE_TIME_TAG = 306;

  private final GdalMetadata metadata;
  private final BandTimes bandTimes;
  private final List<Integer> bands;
  private final String fileName;
  private final Optional<Instant> tagTime;
  private final @Nullable String statedTime;

  RasterTime(
      TiffDirectory image,
      GdalMetadata metadata,
      int bandCount,
      List<Integer> bands,
      String fileName,
      Layout layout) {
    this.metadata = metadata;
    this.bands = bands;
    this.fileName = fileName;
    bandTimes = new BandTimes(metadata, bandCount, findCalendar(layout));
    tagTime = Instants.parse(image.getText(DATE_TIME_TAG));
    statedTime = layout.options().time();
  }

  /** The bands' times have the calendar of the product that GDAL converted. */
  private @Nullable String findCalendar(Layout layout) {
    if (layout.calendar() != null || !metadata.hasFileItem("#calendar")) {
      return layout.calendar();
    }
    FileTraits source =
        new FileTraits(
            Layout.NETCDF, fileName, List.of("/time"), List.of(metadata::getSourceAttributes));
    return LayoutRequest.findProfileLayout(source, _ -> true).calendar();
  }

  /** Returns the time. Unless the layout states it, {@link #findAmbiguity} must be empty too. */
  FileTime resolveTime(Consumer<String> warnings) {
    if (statedTime != null) {
      return resolveStatedTime(statedTime);
    }
    Optional<FileTime> declared = findBandTime().or(this::findStartAttribute);
    if (declared.isPresent()) {
      return declared.get();
    }
    FileTime named = FileTime.findInProductName(fileName).orElseThrow(this::createMissingTimeError);
    warnings.accept("all readings get the time " + named + "; give --time to change that");
    return named;
  }

  /** Throws if the bands' time depends on what the calendar julian means. */
  void checkCalendar(LayoutRequest request) {
    if (statedTime == null && bandTimes.calendar() == null && !bands.isEmpty()) {
      JulianTimes.checkCalendar(
          "the bands' time",
          calendar ->
              new BandTimes(metadata, bandTimes.bandCount(), calendar)
                  .findTime(bands.getFirst())
                  .map(time -> time.instant().toEpochMilli())
                  .orElse(0L),
          request);
    }
  }

  private FileTime resolveStatedTime(String text) {
    return switch (text) {
      case IngestOptions.DATE_TIME_TAG_NAME ->
          tagTime
              .map(instant -> new FileTime(instant, "the TIFF DateTime tag"))
              .orElseThrow(
                  () -> createOptionError("needs a DateTime tag with a date; the file has none"));
      case TimeExpression.START, TimeExpression.NOMINAL_START ->
          findStartAttribute()
              .or(() -> FileTime.findInProductName(fileName))
              .map(start -> text.equals(TimeExpression.START) ? start : start.toNominalStart())
              .orElseThrow(
                  () -> createOptionError("needs a start item or a product name with a date"));
      default ->
          FileTime.parseFlag(text)
              .orElseThrow(
                  () ->
                      createOptionError(
                          "is not an ISO 8601 instant, @start or TIFFTAG_DATETIME, as GeoTIFF needs"));
    };
  }

  private KelvinException createOptionError(String problem) {
    return Failures.createInvalid("--time " + statedTime + " " + problem);
  }

  private Optional<FileTime> findBandTime() {
    List<FileTime> times =
        bands.stream().flatMap(band -> bandTimes.findTime(band).stream()).distinct().toList();
    if (times.size() > 1) {
      throw Failures.createInvalid(
          "the bands have different times (%s); write a file for each with `gdal_translate -b`, select those of one time with --variables, or give --time"
              .formatted(Failures.formatList(times)));
    }
    times.forEach(time -> bands.forEach(band -> bandTimes.checkNotMissing(band, time)));
    return times.stream().findFirst();
  }

  private Optional<FileTime> findStartAttribute() {
    return FileTime.findInAttributes(metadata.getFileAttributes());
  }

  /** Returns why {@code time} may not be the time of the bands, if it is a start attribute. */
  Optional<String> findAmbiguity(FileTime time) {
    if (!time.isStartAttribute()) {
      return Optional.empty();
    }
    return bands.stream()
        .flatMap(band -> bandTimes.findSeriesEvidence(time, band).stream())
        .findFirst()
        .or(() -> GdalSeries.findSeriesEvidence(time, metadata.getFileAttributes(), fileName))
        .map(evidence -> GdalSeries.describeProblem(time, evidence));
  }

  /** Returns the declarations that a savable time, which gave {@code time}, overrides. */
  List<String> listAlternatives(FileTime time) {
    List<String> alternatives = new ArrayList<>();
    if (statedTime != null && FileTime.parseFlag(statedTime).isEmpty()) {
      findAmbiguity(
              statedTime.equals(TimeExpression.NOMINAL_START)
                  ? findStartAttribute().orElse(time)
                  : time)
          .ifPresent(_ -> alternatives.add(TimeExpression.START));
      if (bands.stream().anyMatch(bandTimes::hasTimeItem)) {
        alternatives.add(BAND_TIME);
      }
    }
    return alternatives;
  }

  /** TIFF defines the DateTime tag as the time of the image's creation, not of its observation. */
  private KelvinException createMissingTimeError() {
    return Failures.createInvalid(
        tagTime.isEmpty()
            ? "the file has no time; give one, as in --time 2026-01-01T00:00:00Z"
            : "the file's only time is its DateTime tag, %s, which may be when it was written; give --time %s if that is the time of the readings, or else their time, as in --time 2026-01-01T00:00:00Z"
                .formatted(tagTime.get(), IngestOptions.DATE_TIME_TAG_NAME));
  }
}
