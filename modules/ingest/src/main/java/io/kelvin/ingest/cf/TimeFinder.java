package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.getLowerCaseName;
import static io.kelvin.ingest.cf.VariableCatalog.prefer;
import static io.kelvin.ingest.cf.VariableCatalog.preferHighest;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rule that gives the times of a file's readings, or reports why there is none. */
final class TimeFinder {
  /** The offsets that GHRSST and TROPOMI add to their reference time. */
  private static final String[] OFFSET_NAMES = {"sst_dtime", "delta_time"};

  private static final double MILLIS_PER_DAY = 86_400_000;

  private static final String TIME_FLAG_HINT = "; give --time PATH or --time 2026-01-01T00:00:00Z";

  private final Container container;
  private final VariableCatalog catalog;
  private final List<SourceVariable> textTimes;
  private final ReadingSpace space;
  private final String fileName;
  private final OtherGeolocations otherGeolocations;
  private final Function<SourceVariable, double[]> decoder;

  TimeFinder(
      Container container,
      VariableCatalog catalog,
      ReadingSpace space,
      String fileName,
      OtherGeolocations otherGeolocations,
      Function<SourceVariable, double[]> decoder) {
    this.decoder = decoder;
    this.container = container;
    this.catalog = catalog;
    textTimes = TextTimes.createVariables(container);
    this.space = space;
    this.fileName = fileName;
    this.otherGeolocations = otherGeolocations;
  }

  /** Returns the rule for {@code flag}, the value of {@code --time}, or else by detection. */
  TimeRule find(@Nullable String flag) {
    if (flag != null) {
      return FileTime.parseFlag(flag)
          .map(TimeRule::ofConstant)
          .orElseGet(() -> createFromFlag(flag));
    }
    if (space.isEmpty()) {
      return new TimeRule("none, as there are no readings", List.of(), _ -> Double.NaN);
    }
    TimeRule rule = detectRule();
    checkSeriesOfSinglePosition(rule);
    return rule;
  }

  private TimeRule detectRule() {
    List<SourceVariable> absolute = findFitting(TimeUnits::isAbsolute);
    if (absolute.stream().noneMatch(TimeFinder::isNamedTime)) {
      Optional<TimeRule> rule =
          findCalendarFields()
              .map(fields -> preferStatedTime(fields, absolute))
              .or(this::findTimeOfDay);
      if (rule.isPresent()) {
        return rule.get();
      }
    }
    if (absolute.isEmpty()) {
      Optional<SourceVariable> time = findScanTime().or(this::findTextTime);
      if (time.isEmpty()) {
        return createFromMetadata();
      }
      TimeRule rule = createAbsolute(time.get());
      if (time.get().getElementCount() == 1) {
        checkNoFinerTime(rule);
      }
      return rule;
    }
    SourceVariable chosen = choose(absolute);
    TimeRule rule =
        isForecastReference(chosen)
            ? createValidTime(chosen, absolute)
            : createWithKnownOffset(chosen);
    if (isReferenceTime(rule)) {
      List<SourceVariable> finer =
          absolute.stream()
              .filter(
                  time ->
                      time.getElementCount() > 1
                          && TimeNames.isDeclaredTime(time)
                          && !isForecastReference(time))
              .toList();
      rule = finer.isEmpty() ? rule : createAbsolute(choose(finer));
    }
    checkNoFinerTime(rule);
    return rule;
  }

  /**
   * Throws if the only position has a time of its own and no variable along the series of {@code
   * rule}. It may be one detection beside housekeeping data, or a station with its date of
   * deployment.
   */
  private void checkSeriesOfSinglePosition(TimeRule rule) {
    Geolocation pair = space.geolocation();
    SourceVariable series =
        rule.inputs().stream()
            .filter(input -> input.getElementCount() > 1)
            .findFirst()
            .orElse(null);
    if (!space.dimensions().isEmpty() || series == null) {
      return;
    }
    // The first input, if it is not the series, is the reference time of its offsets.
    List<SourceVariable> ownTimes =
        createCatalogWithText()
            .findAll(
                time ->
                    time.getElementCount() == 1
                        && pair.sharesDimension(time)
                        && !time.equals(rule.inputs().getFirst())
                        && isCandidate(time)
                        && statesTime(time));
    if (!ownTimes.isEmpty()
        && catalog.getAll().stream()
            .noneMatch(
                variable ->
                    pair.sharesDimension(variable)
                        && variable.dimensions().containsAll(series.dimensions()))) {
      throw Failures.createInvalid(
          "the time is ambiguous; give --time %s if the file has one reading, or --time %s if it has a series at one position"
              .formatted(ownTimes.getFirst(), series));
    }
  }

  /** Returns whether {@code variable} holds a time in any form, even one that needs a flag. */
  private boolean statesTime(SourceVariable variable) {
    if (TimeNames.isLikelyTime(variable) || getLowerCaseName(variable).equals("date")) {
      return true;
    } else if (!TextTimes.isText(variable)) {
      return TimeUnits.isAbsolute(variable)
          || isTimeOfDay(variable)
          || (getLowerCaseName(variable).equals("year")
              && CalendarFields.createRule(catalog, variable).isPresent());
    }
    try {
      return !Double.isNaN(decoder.apply(variable)[0]);
    } catch (KelvinException _) {
      return VariableCatalog.splitWords(variable.getName()).contains("time");
    }
  }

  /**
   * Returns {@code fields} unless a time variable is at least as fine, and declared or more exact.
   */
  private TimeRule preferStatedTime(TimeRule fields, List<SourceVariable> absolute) {
    long fieldCount =
        fields.inputs().stream().mapToLong(SourceVariable::getElementCount).max().orElse(0);
    boolean hasSeconds = CalendarFields.hasClockField(fields, 1000);
    List<SourceVariable> times =
        Stream.concat(
                absolute.stream(),
                hasSeconds || !absolute.isEmpty()
                    ? Stream.empty()
                    : findScanTime().or(this::findTextTime).stream())
            .filter(time -> time.getElementCount() >= fieldCount)
            .filter(
                time ->
                    TimeNames.isDeclaredTime(time)
                        || catalog.isListedAsCoordinate(time)
                        || time.getElementCount() > fieldCount
                        || (!hasSeconds && (fieldCount > 1 || TimeNames.hasObservationName(time))))
            .toList();
    if (!times.isEmpty()) {
      return createInPlaceOf(choose(times), fields.inputs());
    }
    List<SourceVariable> instants =
        fieldCount == 1 && !hasSeconds && absolute.isEmpty() ? findStepInstants() : List.of();
    if (!instants.isEmpty()) {
      checkNoReadingTime();
      SourceVariable text = chooseStepInstant(instants);
      checkTextRefinesFields(text, fields);
      return createInPlaceOf(text, fields.inputs());
    }
    if (!CalendarFields.hasClockField(fields, MILLIS_PER_DAY)) {
      for (SourceVariable time :
          findFitting(variable -> TimeNames.isLikelyTime(variable) || isTimeOfDay(variable))) {
        if (!TimeUnits.isAbsolute(time) && time.getElementCount() >= fieldCount) {
          throw TimeUnits.createUnitsFailure(time);
        }
      }
      for (SourceVariable text : textTimes) {
        if (fieldCount == 1 && isTimeOfSingleStep(text)) {
          checkAgreement(
              text,
              Instant.ofEpochMilli((long) evaluateSingleTime(fields)),
              "the midnight of " + fields.description());
        }
      }
    }
    return fields;
  }

  private double evaluateSingleTime(TimeRule rule) {
    return rule.formula()
        .applyAsDouble(
            rule.inputs().stream().mapToDouble(input -> decoder.apply(input)[0]).toArray());
  }

  /** Throws unless {@code text} differs from the single {@code fields} by less than their unit. */
  private void checkTextRefinesFields(SourceVariable text, TimeRule fields) {
    double unitMillis =
        CalendarFields.hasClockField(fields, 60_000)
            ? 60_000
            : CalendarFields.hasClockField(fields, 3_600_000) ? 3_600_000 : MILLIS_PER_DAY;
    if (Math.abs(parseSingleText(text) - evaluateSingleTime(fields)) >= unitMillis) {
      throw Failures.createInvalid(
          "the time is ambiguous: %s differs from the calendar fields; give --time %1$s or --time %s"
              .formatted(text, fields.inputs().getFirst()));
    }
  }

  /**
   * Returns the rule of {@code time}, with {@code replaced} as further inputs. The tile then has
   * the same variables under either rule, so its content hash changes only if the times do.
   */
  private static TimeRule createInPlaceOf(SourceVariable time, List<SourceVariable> replaced) {
    TimeRule rule = createAbsolute(time);
    return new TimeRule(
        rule.description(),
        Stream.concat(Stream.of(time), replaced.stream()).toList(),
        rule.formula());
  }

  private static boolean isForecastReference(SourceVariable time) {
    return time.attributes().getText("standard_name").equals("forecast_reference_time");
  }

  /**
   * Returns the time that a forecast is valid for: a variable, or {@code reference} plus the
   * period.
   */
  private TimeRule createValidTime(SourceVariable reference, List<SourceVariable> absolute) {
    List<SourceVariable> validTimes =
        absolute.stream()
            .filter(
                time ->
                    !isForecastReference(time)
                        && (TimeNames.isDeclaredTime(time)
                            || getLowerCaseName(time).equals("valid_time")))
            .toList();
    if (!validTimes.isEmpty()) {
      return createInPlaceOf(choose(validTimes), List.of(reference));
    }
    List<SourceVariable> periods =
        findFitting(
            period -> period.attributes().getText("standard_name").equals("forecast_period"));
    return periods.isEmpty()
        ? createWithKnownOffset(reference)
        : createWithOffset(reference, choose(periods));
  }

  /** A grid's time step applies even if a measurement holds each cell's time of observation. */
  private boolean isReferenceTime(TimeRule rule) {
    return !space.isGrid()
        && rule.inputs().stream().allMatch(input -> input.getElementCount() == 1);
  }

  /** Throws if a time variable that cannot be parsed has more values than {@code rule} uses. */
  private void checkNoFinerTime(TimeRule rule) {
    long usedCount =
        rule.inputs().stream().mapToLong(SourceVariable::getElementCount).max().orElse(0);
    boolean usesNamedTime = rule.inputs().stream().anyMatch(TimeFinder::isNamedTime);
    for (SourceVariable time :
        findFitting(isReferenceTime(rule) ? TimeNames::isLikelyTime : TimeNames::isDeclaredTime)) {
      long minCount = isNamedTime(time) && !usesNamedTime ? usedCount : usedCount + 1;
      if (!TimeUnits.isAbsolute(time) && time.getElementCount() >= minCount) {
        throw TimeUnits.createUnitsFailure(time);
      }
    }
  }

  private Optional<SourceVariable> findTextTime() {
    List<SourceVariable> times =
        textTimes.stream().filter(time -> isReadingTime(time) && isFitting(time)).toList();
    return times.isEmpty() ? Optional.empty() : Optional.of(choose(times));
  }

  /** A scalar such as start_time says no more than an attribute does. */
  private boolean isReadingTime(SourceVariable time) {
    return TimeNames.isLikelyTime(time)
        && isCandidate(time)
        && (TimeNames.isDeclaredTime(time) || time.getElementCount() > 1);
  }

  /** Returns the texts that state the date and the time of day of a single step. */
  private List<SourceVariable> findStepInstants() {
    return textTimes.stream()
        .filter(
            time ->
                isTimeOfSingleStep(time)
                    && !Double.isNaN(parseSingleText(time))
                    && !Instants.isDateOnly(TextTimes.readFirstString(time)))
        .toList();
  }

  /** Chooses among {@code instants}, and throws if an unusable time of the step may differ. */
  private SourceVariable chooseStepInstant(List<SourceVariable> instants) {
    SourceVariable chosen = choose(instants);
    Instant instant = Instant.ofEpochMilli((long) parseSingleText(chosen));
    for (SourceVariable time : createCatalogWithText().getAll()) {
      // A text such as start_time is checked like a start attribute.
      if ((isTimeOfSingleStep(time) && !instants.contains(time))
          || (hasStartName(chosen) && isPossibleStepTime(time))) {
        checkAgreement(time, instant, chosen.toString());
      }
    }
    return chosen;
  }

  /** Returns whether {@code time} has one element, and is listed or has a dimension of readings. */
  private boolean isTimeOfSingleStep(SourceVariable time) {
    if (time.getElementCount() != 1 || !TimeNames.isLikelyTime(time) || !isCandidate(time)) {
      return false;
    }
    boolean hasStepDimension =
        time.dimensions().stream().anyMatch(dimension -> !dimension.isAnonymous())
            && catalog.getAll().stream()
                .anyMatch(
                    variable ->
                        variable.dimensions().containsAll(time.dimensions())
                            && space.bind(variable).hasAllAxes());
    return hasStepDimension || catalog.isListedAsCoordinate(time);
  }

  /** Returns the Unix milliseconds of the only element of {@code text}, or NaN if it is no time. */
  private double parseSingleText(SourceVariable text) {
    try {
      return decoder.apply(text)[0];
    } catch (KelvinException _) {
      return Double.NaN;
    }
  }

  private Optional<SourceVariable> findScanTime() {
    List<SourceVariable> times =
        catalog.findAll(time -> TimeUnits.isAbsolute(time) && isCandidate(time)).stream()
            .map(this::repeatPerScanLine)
            .filter(this::isFitting)
            .toList();
    times = prefer(times, time -> VariableCatalog.splitWords(time.getName()).contains("mid"));
    times = prefer(times, time -> VariableCatalog.splitWords(time.getName()).contains("start"));
    return times.isEmpty() ? Optional.empty() : Optional.of(choose(times));
  }

  /** VIIRS and MODIS record several lines in one scan. Any other {@code time} is returned as is. */
  private SourceVariable repeatPerScanLine(SourceVariable time) {
    if (time.dimensions().size() != 1
        || space.dimensions().size() != 2
        || space.isGrid()
        || isFitting(time)) {
      return time;
    }
    Dimension scans = time.dimensions().getFirst();
    Dimension lines = space.dimensions().getFirst();
    boolean hasWholeScans =
        scans.name().toLowerCase(Locale.ROOT).contains("scan")
            && scans.length() > 0
            && lines.length() % scans.length() == 0;
    return hasWholeScans ? IndexMapping.ofRepetition(scans, lines).apply(time) : time;
  }

  private TimeRule createFromFlag(String flag) {
    int separator = flag.lastIndexOf('=');
    if (separator >= 0) {
      SourceVariable time = resolveFitting(flag.substring(0, separator).strip());
      return createAbsolute(
          time, TimeUnits.parseOverride(time, flag.substring(separator + 1).strip()));
    }
    if (!flag.isEmpty()
        && Character.isDigit(flag.charAt(0))
        && catalog.findAll(variable -> variable.path().endsWith(flag)).isEmpty()) {
      throw Failures.createInvalid(
          "--time " + flag + " is neither an ISO 8601 instant nor a variable of the file");
    }
    SourceVariable variable = resolveFitting(flag);
    if (TimeUnits.isAbsolute(variable)) {
      return createAbsolute(variable);
    }
    if (isTimeOfDay(variable)) {
      return createTimeOfDay(variable);
    }
    Optional<TimeRule> fields =
        catalog
            .findSibling(variable, "year")
            .flatMap(year -> CalendarFields.createRule(catalog, year));
    if (fields.isPresent() && fields.get().inputs().contains(variable)) {
      return fields.get();
    }
    List<SourceVariable> bases =
        findFitting(
            base ->
                TimeUnits.isAbsolute(base) && (base.getElementCount() == 1 || isNamedTime(base)));
    boolean isOffset = TimeUnits.parseDuration(variable.getUnits()).isPresent() && !bases.isEmpty();
    return isOffset
        ? createWithOffset(choose(prefer(bases, base -> base.getElementCount() == 1)), variable)
        : createAbsolute(variable);
  }

  private SourceVariable resolveFitting(String reference) {
    SourceVariable variable =
        repeatPerScanLine(createCatalogWithText().resolve("--time", reference));
    if (!isFitting(variable)) {
      throw Failures.createInvalid(
          "--time %s has the dimensions %s, but the coordinates have %s"
              .formatted(variable, variable.dimensions(), space.dimensions()));
    }
    return variable;
  }

  private VariableCatalog createCatalogWithText() {
    return new VariableCatalog(
        container.withVariables(
            Stream.concat(catalog.getAll().stream(), textTimes.stream()).toList()));
  }

  private SourceVariable choose(List<SourceVariable> candidates) {
    SourceVariable lat = space.geolocation().lat();
    String siblingName = getLowerCaseName(lat).replace("latitude", "time").replace("lat", "time");
    List<SourceVariable> remaining = preferHighest(candidates, lat::countSharedGroups);
    remaining = prefer(remaining, time -> getLowerCaseName(time).equals(siblingName));
    remaining = prefer(remaining, TimeFinder::isNamedTime);
    remaining = prefer(remaining, time -> time.getGroupPath().equals(lat.getGroupPath()));
    remaining =
        prefer(
            remaining,
            time ->
                time.getElementCount() > 1
                    || (!space.geolocation().isScalar()
                        && space.dimensions().isEmpty()
                        && space.geolocation().sharesDimension(time)));
    remaining = prefer(remaining, time -> space.bind(time).getExtraDimensions().isEmpty());
    remaining = prefer(remaining, catalog::isListedAsCoordinate);
    remaining =
        prefer(remaining, time -> time.attributes().getText("standard_name").equals("time"));
    remaining = prefer(remaining, time -> time.attributes().getText("axis").equals("T"));
    if (remaining.size() > 1) {
      throw Failures.createInvalid(
          "the time is ambiguous; give --time with one of " + Failures.formatList(remaining));
    }
    return remaining.getFirst();
  }

  private TimeRule createWithKnownOffset(SourceVariable base) {
    Optional<SourceVariable> offset =
        catalog
            .findSibling(base, OFFSET_NAMES)
            .filter(variable -> isNamedTime(base))
            .filter(
                variable -> space.extendByTime(base).bind(variable).getExtraDimensions().isEmpty());
    if (offset.isEmpty()) {
      return createAbsolute(base);
    }
    if (!isOffsetFromBase(offset.get(), base)) {
      return createAbsolute(base);
    }
    return TimeUnits.isAbsolute(offset.get())
        ? createAbsolute(offset.get())
        : createWithOffset(base, offset.get());
  }

  /** Products other than TROPOMI use the name delta_time for the interval between their times. */
  private boolean isOffsetFromBase(SourceVariable offset, SourceVariable base) {
    boolean isAbsolute = TimeUnits.isAbsolute(offset);
    if (isAbsolute && offset.getElementCount() != base.getElementCount()) {
      return offset.getElementCount() > base.getElementCount();
    }
    String description = offset.attributes().getText("long_name").toLowerCase(Locale.ROOT);
    boolean isStatedOffset =
        getLowerCaseName(offset).equals("sst_dtime")
            || description.matches(".*reference (start )?time.*");
    if (!isStatedOffset
        && (description.matches(".*(interval|step|between|duration|difference).*")
            || !(description.contains("offset")
                || space.bind(offset).hasAnyAxis()
                || space.geolocation().sharesDimension(offset)))) {
      return false;
    }
    if (!space.bind(base).hasAnyAxis() || offset.getElementCount() > base.getElementCount()) {
      return true;
    }
    // A swath that was flattened to points repeats its reference time; a time that hardly repeats
    // is that of the readings.
    double[] times =
        Arrays.stream(decoder.apply(base)).filter(time -> !Double.isNaN(time)).sorted().toArray();
    long changeCount =
        IntStream.range(1, times.length).filter(index -> times[index] != times[index - 1]).count();
    boolean isRepeated =
        offset.getElementCount() == base.getElementCount()
            && changeCount > 0
            && 2 * (changeCount + 1) <= times.length;
    if (isRepeated && !isAbsolute) {
      throw Failures.createInvalid(
          "%s may or may not be an offset from %s; give --time %s to add it, or --time %s to ignore it"
              .formatted(offset, base, offset, base));
    }
    return isRepeated || changeCount == 0;
  }

  private static TimeRule createAbsolute(SourceVariable variable) {
    return createAbsolute(variable, TimeUnits.parse(variable));
  }

  private static TimeRule createAbsolute(SourceVariable variable, TimeUnits units) {
    String description =
        "%s (%s)"
            .formatted(
                variable, TextTimes.isText(variable) ? "ISO 8601 text" : units.description());
    return new TimeRule(description, List.of(variable), values -> units.toUnixMillis(values[0], 0));
  }

  private static TimeRule createWithOffset(SourceVariable base, SourceVariable offset) {
    TimeUnits units = TimeUnits.parse(base);
    double millisPerUnit =
        TimeUnits.parseDuration(offset.getUnits())
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "time offset %s has the units '%s'; expected a duration, or give --time %s to ignore it"
                            .formatted(offset, offset.getUnits(), base)));
    return new TimeRule(
        "%s (%s) + %s (%s)".formatted(base, units.description(), offset, offset.getUnits()),
        List.of(base, offset),
        values -> units.toUnixMillis(values[0], values[1] * millisPerUnit));
  }

  private Optional<TimeRule> findCalendarFields() {
    List<SourceVariable> years = findFitting(variable -> getLowerCaseName(variable).equals("year"));
    List<TimeRule> rules =
        preferHighest(years, space.geolocation().lat()::countSharedGroups).stream()
            .flatMap(year -> CalendarFields.createRule(catalog, year).stream())
            .filter(rule -> rule.inputs().stream().allMatch(this::isFitting))
            .toList();
    if (rules.size() > 1) {
      throw Failures.createInvalid(
          "the time is ambiguous; give --time with one of " + Failures.formatList(years));
    }
    return rules.stream().findFirst();
  }

  private Optional<TimeRule> findTimeOfDay() {
    List<SourceVariable> candidates = findFitting(TimeFinder::isTimeOfDay);
    boolean hasAbsoluteTimes =
        !findFitting(time -> time.getElementCount() > 1 && TimeUnits.isAbsolute(time)).isEmpty();
    return candidates.isEmpty() || hasAbsoluteTimes
        ? Optional.empty()
        : Optional.of(createTimeOfDay(choose(candidates)));
  }

  /** SMAP's rule. Values restart at midnight, so those long before the start are a day later. */
  private TimeRule createTimeOfDay(SourceVariable variable) {
    FileTime start =
        findFileTime()
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "time variable "
                            + variable
                            + " has no date in any attribute; give --time"));
    long midnight = start.instant().truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    double earliest = start.instant().toEpochMilli() - MILLIS_PER_DAY / 2;
    return new TimeRule(
        "%s (%s) on the day of %s".formatted(variable, variable.getUnits(), start),
        List.of(variable),
        values -> {
          double millis = midnight + Math.rint(values[0] * 1000);
          return millis < earliest ? millis + MILLIS_PER_DAY : millis;
        });
  }

  /** Throws if a variable holds the readings' times. The caller has found no usable one. */
  private void checkNoReadingTime() {
    List<SourceVariable> times =
        prefer(createCatalogWithText().findAll(this::isReadingTime), this::isFitting);
    if (!times.isEmpty()) {
      SourceVariable time = prefer(times, TimeNames::isDeclaredTime).getFirst();
      throw isFitting(repeatPerScanLine(time))
          ? TimeUnits.createUnitsFailure(time)
          : Failures.createInvalid(
              "time variable %s has the dimensions %s and the coordinates have %s, but no variable has both%s"
                  .formatted(time, time.dimensions(), space.dimensions(), TIME_FLAG_HINT));
    }
  }

  /** The text of a single step, or else an attribute, applies only if no other variable does. */
  private TimeRule createFromMetadata() {
    checkNoReadingTime();
    List<SourceVariable> instants = findStepInstants();
    if (!instants.isEmpty()) {
      return createAbsolute(chooseStepInstant(instants));
    }
    FileTime start =
        findFileTime()
            .orElseThrow(
                () ->
                    Failures.createInvalid(
                        "found no time in variables or attributes" + TIME_FLAG_HINT));
    for (SourceVariable time : createCatalogWithText().getAll()) {
      if (isTimeOfSingleStep(time) || isPossibleStepTime(time)) {
        checkAgreement(time, start.instant(), start.toString());
      }
    }
    return TimeRule.ofConstant(start);
  }

  /**
   * Returns whether {@code time} is a scalar beside the coordinates, such as time_utc, and neither
   * a duration nor a placeholder. It may be the time of a selected step, or of the file's
   * production.
   */
  private boolean isPossibleStepTime(SourceVariable time) {
    return time.getElementCount() == 1
        && TimeNames.isLikelyTime(time)
        && !hasStartName(time)
        && time.getGroupPath().equals(space.geolocation().lat().getGroupPath())
        && isCandidate(time)
        && (TextTimes.isText(time)
            ? !TextTimes.isPlaceholder(TextTimes.readFirstString(time))
            : TimeUnits.parseDuration(time.getUnits()).isEmpty()
                || VariableCatalog.splitWords(time.getName()).contains("offset"));
  }

  /**
   * Throws unless the single {@code time} is a text that states {@code instant}, its UTC date or
   * its time of day. {@code source} names the origin of {@code instant}.
   */
  private static void checkAgreement(SourceVariable time, Instant instant, String source) {
    if (!TextTimes.isText(time)) {
      throw TimeUnits.createUnitsFailure(time);
    }
    String text = TextTimes.readFirstString(time);
    Optional<Instant> parsed = Instants.parse(text);
    boolean isDateOnly = Instants.isDateOnly(text);
    long expectedMillis =
        (isDateOnly ? instant.truncatedTo(ChronoUnit.DAYS) : instant).toEpochMilli();
    if (parsed
        .or(() -> Instants.parse(LocalDate.ofInstant(instant, ZoneOffset.UTC) + "T" + text))
        .filter(stated -> Math.abs(stated.toEpochMilli() - expectedMillis) < 1000)
        .isPresent()) {
      return;
    }
    throw Failures.createInvalid(
        parsed.isPresent() && !isDateOnly
            ? "the time is ambiguous: %s differs from %s; give --time %1$s or --time %s"
                .formatted(time, source, instant)
            : "the time is ambiguous: %s is '%.80s', which is not an ISO 8601 date with a time of day; give --time with the readings' instant, or --time %s if %s applies"
                .formatted(time, text, instant, source));
  }

  private Optional<FileTime> findFileTime() {
    return container.groupAttributes().stream()
        .flatMap(attributes -> FileTime.findInAttributes(attributes.get()).stream())
        .findFirst()
        .or(() -> FileTime.findInProductName(fileName));
  }

  private List<SourceVariable> findFitting(Predicate<SourceVariable> condition) {
    return catalog.findAll(
        variable -> condition.test(variable) && isCandidate(variable) && isFitting(variable));
  }

  /** Excludes the times of other coordinates. A time in a parent group applies to all below it. */
  private boolean isCandidate(SourceVariable time) {
    String latGroup = space.geolocation().lat().getGroupPath();
    boolean isInherited =
        latGroup.startsWith(time.getGroupPath()) && !latGroup.equals(time.getGroupPath());
    boolean isShared =
        isNamedTime(time)
            && time.getGroupPath().equals(latGroup)
            && space.bind(time).hasAnyAxis()
            && space.bind(time).getExtraDimensions().isEmpty();
    return !catalog.isBounds(time)
        && (isShared
            || (isInherited && isFitting(time))
            || otherGeolocations.findOwner(time).isEmpty());
  }

  /** A time may have dimensions that the coordinates lack, if a variable has them with theirs. */
  private boolean isFitting(SourceVariable time) {
    if (space.bind(time).getExtraDimensions().isEmpty()) {
      return true;
    }
    ReadingSpace extended = space.extendByTime(time);
    boolean needsOwnDimension = space.dimensions().isEmpty() && isSingleDetection(time);
    return catalog.getAll().stream()
        .anyMatch(
            variable ->
                !variable.equals(time)
                    && !(space.dimensions().isEmpty() && catalog.isBounds(variable))
                    && extended.bind(variable).hasAllAxes()
                    && (!needsOwnDimension || space.geolocation().sharesDimension(variable)));
  }

  /** Distinguishes a list with one reading from a station whose series lies along {@code time}. */
  private boolean isSingleDetection(SourceVariable time) {
    Geolocation pair = space.geolocation();
    List<SourceVariable> values =
        catalog.findAll(
            variable ->
                !variable.dimensions().isEmpty()
                    && variable.dimensions().equals(pair.lat().dimensions())
                    && !variable.equals(pair.lat())
                    && !variable.equals(pair.lon()));
    return TimeNames.isDeclaredTime(time)
        ? values.stream()
            .anyMatch(
                value ->
                    TimeUnits.isAbsolute(value)
                        && pair.sharesDimension(value)
                        && (TimeNames.isDeclaredTime(value) || catalog.isListedAsCoordinate(value)))
        : !values.isEmpty();
  }

  private static boolean hasStartName(SourceVariable time) {
    return VariableCatalog.splitWords(time.getName()).contains("start");
  }

  private static boolean isNamedTime(SourceVariable variable) {
    return variable.getName().equalsIgnoreCase("time");
  }

  static boolean isTimeOfDay(SourceVariable variable) {
    return variable
        .getUnits()
        .toLowerCase(Locale.ROOT)
        .matches("(utc )?sec(ond)?s? (of|in) (the )?day( \\(?utc\\)?)?");
  }
}
