package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeNames.isForecastReference;
import static io.kelvin.ingest.cf.TimeNames.isNamedTime;
import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_DAY;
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
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rule that gives the times of a file's readings, or reports why there is none. */
final class TimeFinder {
  private static final String TIME_FLAG_HINT = "; give --time PATH or --time 2026-01-01T00:00:00Z";

  private final Container container;
  private final VariableCatalog catalog;
  private final List<SourceVariable> textTimes;
  private final ReadingSpace space;
  private final String fileName;
  private final OtherGeolocations otherGeolocations;
  private final Function<SourceVariable, double[]> decoder;
  private final TimeSourceFactory sourceFactory;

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
    sourceFactory = new TimeSourceFactory(catalog, space, decoder);
    this.fileName = fileName;
    this.otherGeolocations = otherGeolocations;
  }

  /**
   * Returns the rule for {@code flag}, the value of {@code --time}, or else by detection.
   *
   * @param selector returns the variables that the tile gets under a rule
   */
  TimeRule find(@Nullable String flag, Function<TimeRule, List<SourceVariable>> selector) {
    if (flag != null) {
      return FileTime.parseFlag(flag)
          .map(TimeRule::ofConstant)
          .orElseGet(() -> createFromFlag(flag));
    }
    if (space.isEmpty()) {
      return new TimeRule("none, as there are no readings", List.of(), _ -> Double.NaN);
    }
    TimeRule preferred = detectRule();
    checkSeriesOfSinglePosition(preferred);
    TimeRule rule =
        findUnmarkedValidTime(preferred, selector).orElseGet(() -> compareSources(preferred));
    checkNoPixelTime(rule);
    TimeRule matched = matchMeasurements(rule, selector);
    checkNoOtherSelectedStep(matched);
    TimeRule completed = createPartialTimes().completeRule(matched, preferred);
    return completed.equals(matched) ? matched : matchMeasurements(completed, selector);
  }

  /**
   * Throws if a measurement lists a step of each of two axes, as xarray writes after a selection.
   */
  private void checkNoOtherSelectedStep(TimeRule rule) {
    List<SourceVariable> steps =
        findFitting(
            time ->
                time.dimensions().isEmpty()
                    && (isNamedTime(time) || TimeNames.isNumberedTime(time))
                    && OtherTimes.isReadingTime(time));
    if (rule.usedInputCount() != 1 || !steps.contains(rule.inputs().getFirst())) {
      return;
    }
    SourceVariable time = rule.inputs().getFirst();
    for (SourceVariable step : steps) {
      if (!rule.inputs().contains(step)
          && step.getGroupPath().equals(time.getGroupPath())
          && sourceFactory
              .findMeasurements(space)
              .anyMatch(
                  variable ->
                      VariableCatalog.listsCoordinate(variable, time)
                          && VariableCatalog.listsCoordinate(variable, step))) {
        TimeSource chosen = sourceFactory.createFromRule(rule);
        TimeSource other = createSource(step);
        if (other.isUsable() && new TimeComparison(chosen, other).hasConflict()) {
          throw TimeComparison.createFailure(chosen, other);
        }
      }
    }
  }

  /** Maps each measurement to which {@code rule} does not apply to its own time coordinate. */
  Map<SourceVariable, SourceVariable> findOtherTimes(TimeRule rule) {
    return new OtherTimes(sourceFactory, createCatalogWithText()).findConflicts(rule);
  }

  /**
   * Returns whether {@code variables} include a measurement that is neither in {@code conflicts}
   * nor an input of {@code rule}.
   */
  boolean hasOtherMeasurement(
      TimeRule rule,
      List<SourceVariable> variables,
      Map<SourceVariable, SourceVariable> conflicts) {
    return sourceFactory
        .findMeasurements(space)
        .filter(variable -> !rule.inputs().contains(variable))
        .anyMatch(variable -> !conflicts.containsKey(variable) && variables.contains(variable));
  }

  /** Returns {@code rule}, or that of the time coordinate which all selected measurements have. */
  private TimeRule matchMeasurements(
      TimeRule rule, Function<TimeRule, List<SourceVariable>> selector) {
    Map<SourceVariable, SourceVariable> conflicts = findOtherTimes(rule);
    List<SourceVariable> selected = conflicts.isEmpty() ? List.of() : selector.apply(rule);
    conflicts.keySet().retainAll(selected);
    if (conflicts.isEmpty()) {
      return rule;
    }
    SourceVariable chosen = rule.inputs().getFirst();
    boolean isTrackAxis =
        ProjectedGrid.isCoordinateVariable(chosen) && space.bind(chosen).hasAnyAxis();
    SourceVariable ownTime = conflicts.values().iterator().next();
    if (!isTrackAxis
        && TimeUnits.isAbsolute(ownTime)
        && !hasOtherMeasurement(rule, selected, conflicts)) {
      TimeRule own = createWithKnownOffset(ownTime);
      if (selected.stream().noneMatch(findOtherTimes(own)::containsKey)) {
        return own;
      }
    }
    throw OtherTimes.createFailure(rule, conflicts);
  }

  private PartialTimes createPartialTimes() {
    return new PartialTimes(
        sourceFactory,
        createCatalogWithText(),
        variable -> isCandidate(variable) && isFitting(variable),
        this::findFileTime);
  }

  /** Returns {@code preferred}, or the source that overrules it. */
  private TimeRule compareSources(TimeRule preferred) {
    if (sourceFactory.isAuthoritative(preferred)) {
      checkNoFinerTime(preferred);
      return preferred;
    }
    TimeSource source = sourceFactory.createFromRule(preferred);
    List<TimeSource> alternatives = findAlternatives(preferred);
    if (source.hasMinRank(TimeSource.Rank.DECLARED)) {
      // Such a source is the time of other measurements.
      alternatives.removeIf(
          other ->
              source.hasMinRank(other.getRank())
                  && sourceFactory.repeatsMeasurement(preferred, other.getRule())
                  && other.isUsable());
    }
    TimeRule rule = TimeComparison.reconcileSources(source, alternatives);
    checkSeriesOfSinglePosition(rule);
    return rule;
  }

  /**
   * Returns the rule of valid_time if that equals time + step. The time of {@code rule} is then a
   * forecast's reference time that lacks its standard name. Throws if its standard name is time, or
   * if only some selected measurements have the steps.
   */
  private Optional<TimeRule> findUnmarkedValidTime(
      TimeRule rule, Function<TimeRule, List<SourceVariable>> selector) {
    if (rule.inputs().size() != 1) {
      return Optional.empty();
    }
    SourceVariable time = rule.inputs().getFirst();
    Optional<SourceVariable> validTime =
        catalog
            .findSibling(time, "valid_time")
            .filter(valid -> TimeUnits.isAbsolute(valid) && isCandidate(valid) && isFitting(valid));
    Optional<SourceVariable> step =
        catalog
            .findSibling(time, "step", "forecast_period", "lead_time", "leadtime")
            .filter(period -> TimeUnits.parseDuration(period.getUnits()).isPresent());
    if (!isNamedTime(time)
        || validTime.isEmpty()
        || step.isEmpty()
        || !validTime.get().dimensions().containsAll(step.get().dimensions())) {
      return Optional.empty();
    }
    TimeSource valid = createSource(validTime.get());
    TimeSource sum = sourceFactory.createFromRule(createWithOffset(time, step.get()));
    if (!valid.isUsable()
        || Arrays.stream(decoder.apply(step.get())).noneMatch(period -> period > 0)
        || !new TimeComparison(valid, sum).isOtherRedundant()) {
      return Optional.empty();
    }
    TimeRule validRule = valid.getRule().withFurtherInputs(rule.inputs());
    boolean isAmbiguous = time.attributes().getText("standard_name").equals("time");
    if (sourceFactory.repeatsMeasurement(rule, valid.getRule())) {
      List<SourceVariable> measurements =
          sourceFactory
              .findMeasurements(rule.extendSpace(space))
              .filter(selector.apply(validRule)::contains)
              .toList();
      ReadingSpace extended = validRule.extendSpace(space);
      Predicate<SourceVariable> hasSteps = variable -> extended.bind(variable).hasAllAxes();
      if (measurements.stream().noneMatch(hasSteps)) {
        return Optional.empty();
      }
      isAmbiguous |=
          !measurements.stream().allMatch(hasSteps.or(VariableRoles::isFlagOrStaticField));
    }
    if (isAmbiguous) {
      throw TimeComparison.createFailure(sourceFactory.createFromRule(rule), valid);
    }
    return Optional.of(validRule);
  }

  /** Throws if {@code rule} is one time per line of a swath, and its pixels state other times. */
  private void checkNoPixelTime(TimeRule rule) {
    if (space.isGrid() || space.dimensions().size() != 2 || rule.usedInputCount() != 1) {
      return;
    }
    Binding lineTime = space.bind(rule.inputs().getFirst());
    if (!lineTime.hasAnyAxis()
        || lineTime.hasAllAxes()
        || !lineTime.getExtraDimensions().isEmpty()) {
      return;
    }
    for (SourceVariable time : findFitting(TimeUnits::isAbsolute)) {
      if (hasValuePerPosition(time)
          && TimeNames.hasAcquisitionName(time)
          && !TimeNames.isKnownOffset(time)
          && !sourceFactory.isEventTime(time)) {
        TimeSource lines = sourceFactory.createFromRule(rule);
        TimeSource pixels = createSource(time);
        if (pixels.isUsable() && new TimeComparison(lines, pixels).hasConflict()) {
          throw TimeComparison.createFailure(lines, pixels);
        }
      }
    }
  }

  private boolean hasValuePerPosition(SourceVariable time) {
    Binding binding = space.bind(time);
    return binding.hasAllAxes() && binding.getExtraDimensions().isEmpty();
  }

  /** Throws if a time variable that cannot be parsed has more values than {@code rule} uses. */
  private void checkNoFinerTime(TimeRule rule) {
    long usedCount =
        rule.inputs().stream().mapToLong(SourceVariable::getElementCount).max().orElse(0);
    boolean usesNamedTime = rule.inputs().stream().anyMatch(TimeNames::isNamedTime);
    for (SourceVariable time :
        findFitting(isReferenceTime(rule) ? TimeNames::isLikelyTime : TimeNames::isDeclaredTime)) {
      long minCount = isNamedTime(time) && !usesNamedTime ? usedCount : usedCount + 1;
      if (!TimeUnits.isAbsolute(time) && time.getElementCount() >= minCount) {
        throw TimeUnits.createUnitsFailure(time);
      }
    }
  }

  /** Returns the first rule in the order of preference, which other sources can still overrule. */
  private TimeRule detectRule() {
    List<SourceVariable> absolute = findFitting(TimeUnits::isAbsolute);
    if (absolute.stream().noneMatch(TimeNames::isNamedTime)) {
      Optional<TimeRule> rule =
          findCalendarFields()
              .map(fields -> preferStatedTime(fields, absolute))
              .or(this::findTimeOfDay);
      if (rule.isPresent()) {
        return rule.get();
      }
    }
    if (absolute.isEmpty()) {
      return findScanTime()
          .map(TimeFinder::createAbsolute)
          .or(() -> findTextTime().map(this::createWithKnownOffset))
          .orElseGet(this::createFromMetadata);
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
                          && !isForecastReference(time)
                          && !isEventMeasurement(time))
              .toList();
      if (!finer.isEmpty()) {
        SourceVariable time = choose(finer);
        if (mayBeMeasurement(time)) {
          throw TimeComparison.createFailure(
              sourceFactory.createFromRule(rule), createSource(time));
        }
        return createAbsolute(time);
      }
    }
    return rule;
  }

  /**
   * Returns whether only a standard name marks {@code time}, such as a date of thaw, and it would
   * drop values of a measurement or spread one image over several days.
   */
  private boolean mayBeMeasurement(SourceVariable time) {
    if (TimeNames.hasAcquisitionName(time)
        || isMarkedAsCoordinate(time)
        || !hasValuePerPosition(time)) {
      return false;
    } else if (space.dimensions().size() > 1
        && createSource(time).getSpanMillis() > TimeComparison.MAX_NEAR_MILLIS) {
      return true;
    }
    BitSet missingTimes = findMissingIndices(time);
    return !missingTimes.isEmpty()
        && sourceFactory
            .findMeasurements(space)
            .filter(
                variable ->
                    variable.dimensions().equals(time.dimensions())
                        && !PlacementCheck.isFlag(variable))
            .anyMatch(
                variable -> !missingTimes.stream().allMatch(findMissingIndices(variable)::get));
  }

  private boolean isMarkedAsCoordinate(SourceVariable time) {
    return time.attributes().contains("axis")
        || catalog.isListedAsCoordinate(time)
        || ProjectedGrid.isCoordinateVariable(time);
  }

  private BitSet findMissingIndices(SourceVariable variable) {
    double[] values = decoder.apply(variable);
    BitSet indices = new BitSet();
    IntStream.range(0, values.length)
        .filter(index -> Double.isNaN(values[index]))
        .forEach(indices::set);
    return indices;
  }

  /**
   * A declared time such as time_of_max is a measurement on a grid, on an image of which it is no
   * coordinate, or if some readings lack it.
   */
  private boolean isEventMeasurement(SourceVariable time) {
    return TimeNames.hasEventName(time)
        && (TimeComparison.isGridSubset(space)
            || (space.dimensions().size() > 1
                && hasValuePerPosition(time)
                && !isMarkedAsCoordinate(time)
                && (!TimeNames.mayHaveMinuteSuffix(time) || sourceFactory.hasMaximumSibling(time)))
            || Arrays.stream(decoder.apply(time)).anyMatch(Double::isNaN));
  }

  /** Returns every source of time that fits the readings, other than {@code preferred}. */
  private List<TimeSource> findAlternatives(TimeRule preferred) {
    List<TimeSource> sources = new ArrayList<>();
    List<SourceVariable> used = new ArrayList<>(preferred.inputs());
    for (TimeRule fields : findCalendarRules()) {
      used.addAll(fields.inputs());
      if (!fields.inputs().equals(preferred.inputs())) {
        sources.add(sourceFactory.createFromFields(fields, TimeSource.Kind.FIELDS));
      }
    }
    // createWithKnownOffset has already decided on the offsets from such a time.
    boolean hasVaryingBase =
        used.stream().anyMatch(input -> isNamedTime(input) && input.getElementCount() > 1);
    ReadingSpace extended = preferred.extendSpace(space);
    for (SourceVariable variable : createCatalogWithText().getAll()) {
      if (used.contains(variable) || (hasVaryingBase && TimeNames.isKnownOffset(variable))) {
        continue;
      }
      if (getLowerCaseName(variable).equals("hour") && !TimeUnits.isAbsolute(variable)) {
        TimeRule clock = CalendarFields.createClockRule(catalog, variable);
        // An hour alone on a dimension of its own is the axis of a diurnal cycle.
        if (isCandidate(variable)
            && (clock.inputs().size() == 1
                ? clock.extendSpace(extended).equals(extended)
                : clock.inputs().stream().allMatch(this::isFitting))) {
          sources.add(sourceFactory.createFromFields(clock, TimeSource.Kind.CLOCK));
        }
      } else if (TimeSourceFactory.hasTimeMetadata(variable) && isCandidate(variable)) {
        SourceVariable time =
            variable.getElementCount() == 1
                    || (TextTimes.isText(variable) && !TimeNames.isLikelyTime(variable))
                ? variable
                : repeatPerScanLine(variable);
        if (isFitting(time) && sourceFactory.isPossibleTime(time)) {
          sources.add(sourceFactory.createFromVariable(time, this::createWithKnownOffset));
        }
      }
    }
    try {
      findFileTime()
          .map(TimeRule::ofConstant)
          .map(sourceFactory::createFromRule)
          .ifPresent(sources::add);
    } catch (KelvinException _) {
      // An unusable attribute is an error only if no variable gives the time.
    }
    return sources;
  }

  private TimeSource createSource(SourceVariable time) {
    return sourceFactory.createFromVariable(time, TimeFinder::createAbsolute);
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
    return times.isEmpty()
        ? fields
        : createWithKnownOffset(choose(times)).withFurtherInputs(fields.inputs());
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
      return createAbsolute(choose(validTimes)).withFurtherInputs(List.of(reference));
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

  private Optional<SourceVariable> findTextTime() {
    List<SourceVariable> times =
        textTimes.stream()
            .filter(time -> isReadingTime(time) && isFitting(time) && createSource(time).isUsable())
            .filter(time -> time.getElementCount() > 1 || !TextTimes.readFirstValue(time).isEmpty())
            .toList();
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
                time.getElementCount() == 1
                    && TimeNames.isLikelyTime(time)
                    && isCandidate(time)
                    && sourceFactory.isListed(time)
                    && Instants.parse(TextTimes.readFirstValue(time)).isPresent()
                    && !Instants.isDateOnly(TextTimes.readFirstValue(time)))
        .toList();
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
      if (TextTimes.isText(time)) {
        throw Failures.createInvalid(
            "time variable %s is text, which has no units; give --time %1$s".formatted(time));
      }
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
    PartialTimes parts = createPartialTimes();
    if (isTimeOfDay(variable)) {
      Optional<TimeRule> dated =
          findFileTime().isEmpty()
              ? parts.findCheckedClockRule(variable, findCalendarRules())
              : parts
                  .findClockRule(variable, findCalendarRules())
                  .filter(rule -> parts.hasOtherDates(rule, createTimeOfDay(variable)));
      return dated.orElseGet(() -> createTimeOfDay(variable));
    }
    Optional<TimeRule> fields =
        catalog
            .findSibling(variable, "year")
            .flatMap(year -> CalendarFields.createRule(catalog, year));
    if (fields.isPresent() && fields.get().inputs().contains(variable)) {
      return fields.get();
    }
    List<SourceVariable> bases = findReferenceTimes();
    boolean isOffset = TimeUnits.parseDuration(variable.getUnits()).isPresent() && !bases.isEmpty();
    if (isOffset) {
      TimeRule sum =
          createWithOffset(choose(prefer(bases, base -> base.getElementCount() == 1)), variable);
      return parts
          .findClockRule(variable, findCalendarRules())
          .filter(
              rule ->
                  sum.inputs().getFirst().getElementCount() == 1 && parts.hasOtherDates(rule, sum))
          .or(() -> parts.findRolloverRule(variable, createAbsolute(sum.inputs().getFirst())))
          .orElse(sum);
    }
    return parts
        .findDateRule(variable)
        .or(() -> parts.findCheckedClockRule(variable, findCalendarRules()))
        .orElseGet(() -> createAbsolute(variable));
  }

  /** Returns the times to which {@code --time} can add a duration. */
  private List<SourceVariable> findReferenceTimes() {
    Predicate<SourceVariable> isBase = base -> base.getElementCount() == 1 || isNamedTime(base);
    List<SourceVariable> numbers = findFitting(isBase.and(TimeUnits::isAbsolute));
    Stream<SourceVariable> texts =
        textTimes.stream()
            .filter(numbers.isEmpty() ? TimeNames::isLikelyTime : TimeNames::isDeclaredTime)
            .filter(isBase.and(this::isCandidate).and(this::isFitting))
            .filter(text -> Instants.parse(TextTimes.readFirstValue(text)).isPresent());
    return Stream.concat(numbers.stream(), texts).toList();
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
    List<SourceVariable> remaining = preferHighest(candidates, lat::countSharedGroups);
    remaining = prefer(remaining, time -> TimeNames.isNamedAfter(time, lat));
    remaining = prefer(remaining, TimeNames::isNamedTime);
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
    return remaining.size() == 1 ? remaining.getFirst() : resolveTie(remaining);
  }

  /** Returns the finest of {@code candidates}, and throws unless all agree with it. */
  private SourceVariable resolveTie(List<SourceVariable> candidates) {
    List<TimeSource> sources =
        prefer(
            candidates.stream().map(this::createSource).toList(),
            source -> !source.isDecodable() || source.hasValues());
    if (sources.stream().allMatch(source -> source.isUsable() && source.isDecodable())) {
      TimeSource finest =
          sources.stream()
              .min(Comparator.comparingDouble(TimeSource::getResolutionMillis))
              .orElseThrow();
      if (sources.stream()
          .allMatch(
              source ->
                  source.getSpace().equals(finest.getSpace())
                      && new TimeComparison(finest, source).isOtherRedundant())) {
        return finest.getRule().inputs().getFirst();
      }
    }
    throw Failures.createInvalid(
        "the time is ambiguous; give --time with one of " + Failures.formatList(candidates));
  }

  private TimeRule createWithKnownOffset(SourceVariable base) {
    Optional<SourceVariable> offset =
        catalog
            .findSibling(base, TimeNames.OFFSET_NAMES.toArray(String[]::new))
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

  static TimeRule createAbsolute(SourceVariable variable) {
    return createAbsolute(variable, TimeUnits.parse(variable));
  }

  private static TimeRule createAbsolute(SourceVariable variable, TimeUnits units) {
    String description =
        "%s (%s)"
            .formatted(
                variable, TextTimes.isText(variable) ? "ISO 8601 text" : units.description());
    return new TimeRule(description, List.of(variable), values -> units.toUnixMillis(values[0], 0));
  }

  static TimeRule createWithOffset(SourceVariable base, SourceVariable offset) {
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

  private List<TimeRule> findCalendarRules() {
    List<SourceVariable> years = findFitting(variable -> getLowerCaseName(variable).equals("year"));
    return preferHighest(years, space.geolocation().lat()::countSharedGroups).stream()
        .flatMap(year -> CalendarFields.createRule(catalog, year).stream())
        .filter(rule -> rule.inputs().stream().allMatch(this::isFitting))
        .toList();
  }

  private Optional<TimeRule> findCalendarFields() {
    List<TimeRule> rules = findCalendarRules();
    if (rules.size() > 1) {
      throw Failures.createInvalid(
          "the time is ambiguous; give --time with one of "
              + Failures.formatList(rules.stream().map(rule -> rule.inputs().getFirst()).toList()));
    }
    return rules.stream().findFirst();
  }

  private Optional<TimeRule> findTimeOfDay() {
    List<SourceVariable> candidates = findFitting(TimeFinder::isTimeOfDay);
    boolean hasAbsoluteTimes =
        !findFitting(time -> time.getElementCount() > 1 && TimeUnits.isAbsolute(time)).isEmpty();
    if (candidates.isEmpty() || hasAbsoluteTimes) {
      return Optional.empty();
    }
    boolean hasDateOnlyInVariable =
        findFileTime().isEmpty()
            && (!findFitting(TimeUnits::isAbsolute).isEmpty()
                || findTextTime().isPresent()
                || !findStepInstants().isEmpty());
    return hasDateOnlyInVariable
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
        },
        1,
        start.isStartAttribute());
  }

  /** Throws if a time that does not fit has the name, or the length, of a time per reading. */
  private void checkNoMismatchedTime() {
    for (SourceVariable time : createCatalogWithText().findAll(this::isReadingTime)) {
      if (!isFitting(repeatPerScanLine(time))
          && (TimeNames.isDeclaredTime(time)
              || TimeNames.hasObservationName(time)
              || Arrays.stream(space.getLengths())
                  .anyMatch(length -> length == time.getElementCount()))) {
        throw Failures.createInvalid(
            "time variable %s has the dimensions %s and the coordinates have %s, but no variable has both%s"
                .formatted(time, time.dimensions(), space.dimensions(), TIME_FLAG_HINT));
      }
    }
  }

  /** The text of a single step, or else an attribute, is preferred only if no other variable is. */
  private TimeRule createFromMetadata() {
    Predicate<SourceVariable> isStart = time -> TimeNames.hasWord(time, "start");
    List<SourceVariable> instants = prefer(findStepInstants(), isStart.negate());
    if (instants.stream().allMatch(isStart)) {
      checkNoMismatchedTime();
    }
    return instants.isEmpty()
        ? TimeRule.ofConstant(findFileTime().orElseThrow(this::createNoTimeFailure))
        : createAbsolute(choose(instants));
  }

  private KelvinException createNoTimeFailure() {
    List<SourceVariable> times =
        createCatalogWithText()
            .findAll(time -> isReadingTime(time) && isFitting(repeatPerScanLine(time)));
    if (times.isEmpty()) {
      return Failures.createInvalid("found no time in variables or attributes" + TIME_FLAG_HINT);
    }
    SourceVariable time = prefer(times, TimeNames::isDeclaredTime).getFirst();
    return TextTimes.isText(time)
        ? Failures.createInvalid(
            "time variable %s starts with '%.80s'; expected an ISO 8601 instant per reading%s"
                .formatted(time, TextTimes.readFirstValue(time), TIME_FLAG_HINT))
        : TimeUnits.createUnitsFailure(time);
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

  /**
   * Excludes unrelated times and those of other coordinates. A time in a parent group applies to
   * all below it.
   */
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
        && !TimeNames.isUnrelated(time)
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

  static boolean isTimeOfDay(SourceVariable variable) {
    return variable
        .getUnits()
        .toLowerCase(Locale.ROOT)
        .matches("(utc )?sec(ond)?s? (of|in) (the )?day( \\(?utc\\)?)?");
  }
}
