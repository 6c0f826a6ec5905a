package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeRule.MILLIS_PER_DAY;
import static io.kelvin.ingest.cf.TimeVariables.isForecastReference;
import static io.kelvin.ingest.cf.TimeVariables.isMarked;
import static io.kelvin.ingest.cf.TimeVariables.isNamedTime;
import static io.kelvin.ingest.cf.VariableCatalog.prefer;
import static io.kelvin.ingest.layout.TimeExpression.formatOperand;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enumerates the times that the readings at one pair could have, and dismisses the others. */
final class TimeAlternatives {
  private static final TimeExpression START = TimeExpression.parse(TimeExpression.START);

  /** A reference time that changes more often is not that of concatenated granules. */
  private static final int MIN_GRANULE_LINE_COUNT = 20;

  /** A coverage that ends this soon after a midnight is the scan of that nominal time. */
  private static final long MAX_SLOT_MILLIS = Duration.ofMinutes(30).toMillis();

  /** A midnight before a coverage of at least this length is the date of a daily value. */
  private static final long MAX_GRANULE_MILLIS = Duration.ofHours(6).toMillis();

  private final CfFile file;
  private final ReadingSpace space;
  private final Layout layout;
  private final TimeRules rules;
  private final TimeLinks links;
  private final TimeEquality equality;
  private final TimeCompositions compositions;
  private final boolean hasHorizontalAxis;

  /** The alternatives that fit the positions, and those among them whose values are instants. */
  private final List<SourceVariable> variables;

  private final List<SourceVariable> declared;

  /** The times that no measurement has the dimensions of. They rule out the start attribute. */
  private final List<SourceVariable> mismatched;

  TimeAlternatives(CfFile file, ReadingSpace space, VariableOwners owners, Layout layout) {
    this.file = file;
    this.space = space;
    this.layout = layout;
    rules = new TimeRules(file, space, layout.calendar());
    links = TimeLinks.create(file, space, owners);
    equality = new TimeEquality(space, new ReadingValues(file::decode));
    hasHorizontalAxis = links.hasHorizontalAxis();
    Map<Boolean, List<SourceVariable>> byFit =
        file.listVariablesWithText().stream()
            .filter(variable -> TimeVariables.isAlternative(variable))
            .filter(variable -> links.isInScope(variable) && !isTimeOfOtherTrack(variable))
            .map(rules::repeatPerScanLine)
            .collect(Collectors.partitioningBy(rules::isFitting));
    mismatched =
        byFit.getOrDefault(false, List.of()).stream()
            .filter(
                time ->
                    (isMarked(time) || TimeVariables.isDeclared(time))
                        && !TimeVariables.isEvent(time))
            .toList();
    variables = removeExempt(removeTimesOfOtherPairs(byFit.getOrDefault(true, List.of())));
    declared = variables.stream().filter(TimeVariables::isDeclared).toList();
    compositions = new TimeCompositions(rules, equality, variables);
  }

  /** A requested record at a single position is not repeated at the times of another pair. */
  private boolean isTimeOfOtherTrack(SourceVariable time) {
    return space.geolocation().isScalar()
        && !file.getRequested().isEmpty()
        && links.owners().getTracks().stream().anyMatch(track -> track.sharesDimension(time))
        && file.getRequested().stream().noneMatch(variable -> rules.spans(variable, time));
  }

  /** If the pair lat_uv has its time_uv, the other times belong to the file's other pairs. */
  private List<SourceVariable> removeTimesOfOtherPairs(List<SourceVariable> all) {
    Geolocation pair = space.geolocation();
    String name = VariableCatalog.getLowerCaseName(pair.lat()).replaceAll("lat(itude)?", "time");
    return pair.hasPlainNames() || new PositionVariables(file).findAll().size() < 2
        ? all
        : prefer(
            all, time -> time.getName().equalsIgnoreCase(name) && TimeVariables.isDeclared(time));
  }

  /** Removes the times of events and a forecast's reference, if another states the readings'. */
  private List<SourceVariable> removeExempt(List<SourceVariable> all) {
    List<SourceVariable> others =
        all.stream()
            .filter(time -> !TimeVariables.isEvent(time) && TimeVariables.isDeclared(time))
            .toList();
    boolean hasValidTime =
        others.stream()
            .anyMatch(
                time ->
                    !isForecastReference(time)
                        && (isMarked(time)
                            || links.isLinked(time)
                            || time.getName().equals("valid_time")));
    return all.stream()
        .filter(time -> !(hasValidTime && isForecastReference(time)))
        .filter(time -> !TimeVariables.isEvent(time) || !isExemptEvent(time, !others.isEmpty()))
        .toList();
  }

  private boolean isExemptEvent(SourceVariable time, boolean hasOtherTime) {
    if (!TimeVariables.isDeclared(time)) {
      return true;
    }
    return hasOtherTime
        ? !isMarked(time) && (time.dimensions().isEmpty() || !links.isLinked(time))
        : isPerCell(time) && file.findUsableStart().isPresent();
  }

  /** Returns every alternative, which a layout that states the time overrides. */
  List<String> listAlternatives() {
    return Stream.concat(variables.stream(), mismatched.stream())
        .map(SourceVariable::path)
        .toList();
  }

  /** Completes {@code stated}, which may name only a part of a time or omit its rollover mode. */
  Choice<TimeExpression> complete(TimeExpression stated) {
    List<TimeExpression> expressions = compositions.listRollovers(stated);
    boolean hasUndeclaredRole = false;
    if (stated.operands().keySet().equals(Set.of(Role.TIME))
        && !stated.listPaths().isEmpty()
        && TimeExpression.findUnits(stated.toString()) == null) {
      SourceVariable part = rules.resolve(stated.toString());
      if (!TimeVariables.isDeclared(part)) {
        List<TimeExpression> composed = compositions.listExpressions(part);
        expressions = composed.isEmpty() ? expressions : composed;
        hasUndeclaredRole = composed.stream().anyMatch(TimeCompositions::hasUndeclaredRole);
      }
    }
    expressions = removeEqual(expressions);
    return expressions.size() == 1 && !hasUndeclaredRole
        ? new Choice<>(expressions, null)
        : new Choice<>(
            expressions,
            "the time is ambiguous: --time %s does not state %s"
                .formatted(
                    stated,
                    hasUndeclaredRole
                        ? "whether the day counts within the year or a month"
                        : "its date, or when a time of day is on the next day"));
  }

  /**
   * Returns {@code stated}, unless the file has an alternative that the layout does not list.
   *
   * @param isLinked whether to take it as linked, as a profile's time is by the product's manual
   */
  Choice<TimeExpression> checkStated(
      TimeExpression stated, boolean isLinked, boolean hasMidnightReference) {
    List<SourceVariable> rivals = new ArrayList<>(findRivals(rules.createRule(stated), isLinked));
    stated.listVariableOperands().forEach(operand -> rivals.remove(rules.resolve(operand)));
    Choice<TimeExpression> choice =
        hasMidnightReference ? checkMidnightReference(stated) : Choice.of(stated);
    boolean includesOffset = choice.isSettled() && !choice.candidates().contains(stated);
    if (isLinked && !includesOffset && mayIncludeOffset(stated)) {
      rivals.add(rules.resolve(stated.getOperand(Role.REFERENCE)));
    }
    return rivals.isEmpty() ? choice : createAmbiguity(List.of(stated), rivals);
  }

  /**
   * Checks {@code sum} against a product whose reference is a midnight. A reference that is its
   * offset after a midnight already includes that offset, and is the whole time.
   */
  private Choice<TimeExpression> checkMidnightReference(TimeExpression sum) {
    TimeRule sumRule = rules.createRule(sum);
    if (!sum.hasRole(Role.OFFSET) || sumRule.inputs().size() < 2) {
      return Choice.of(sum);
    }
    TimeRule referenceRule = rules.createAbsolute(sum.getOperand(Role.REFERENCE));
    if (equality.isAtMidnight(referenceRule)) {
      return Choice.of(sum);
    }
    SourceVariable reference = sumRule.inputs().getFirst();
    ReadingValues.Pairs pairs = equality.values().pair(space, referenceRule, sumRule);
    if (pairs.allMatch((time, total) -> Double.isNaN(total) || includesOffset(time, total))) {
      return Choice.of(createExpression(reference));
    }
    boolean isPerGranule =
        reference.getElementCount() < sumRule.inputs().getLast().getElementCount()
            && pairs.allMatch((time, total) -> !includesOffset(time, total));
    return isPerGranule ? Choice.of(sum) : createAmbiguity(List.of(sum), List.of(reference));
  }

  /**
   * Refuses {@code time} if it is only the reference midnight of its product. {@link #isStartRival}
   * decides for a file with a start attribute.
   */
  Choice<TimeExpression> checkMissingOffsets(TimeExpression time) {
    TimeRule rule = rules.createRule(time);
    if (time.hasStart()
        || rule.inputs().size() != 1
        || file.findUsableStart().filter(FileTime::isStartAttribute).isPresent()
        || !equality.isAtMidnight(rule)) {
      return Choice.of(time);
    }
    return new Choice<>(
        List.of(time),
        ("the time is ambiguous: %s is the reference midnight of its product, and the file lacks"
                + " the offsets from it; keep them in the subset, or give --time INSTANT")
            .formatted(time));
  }

  /** The reference may have been rounded to seconds. */
  private static boolean includesOffset(double referenceMillis, double sumMillis) {
    double offsetMillis = sumMillis - referenceMillis;
    return Math.abs(Math.IEEEremainder(referenceMillis - offsetMillis, MILLIS_PER_DAY)) < 1000;
  }

  /** A program may have added a product's offset to its reference time, which then varies. */
  private boolean mayIncludeOffset(TimeExpression sum) {
    if (!sum.hasRole(Role.OFFSET) || sum.listPaths().size() < 2) {
      return false;
    }
    SourceVariable reference = rules.resolve(sum.getOperand(Role.REFERENCE));
    if (!space.bind(reference).hasAnyAxis()) {
      return false;
    }
    long distinctCount =
        equality.values().streamValid(space, TimeRule.ofValues(reference)).distinct().count();
    boolean isPerGranule =
        reference.getElementCount() < rules.resolve(sum.getOperand(Role.OFFSET)).getElementCount()
            && (ProjectedGrid.isCoordinateVariable(reference)
                ? space.dimensions().size() > 2
                : distinctCount * MIN_GRANULE_LINE_COUNT <= reference.getElementCount());
    return distinctCount > 1 && !isPerGranule;
  }

  /** Returns the declared time that leaves no alternative, or else all candidates. */
  Choice<TimeExpression> findDeclared() {
    List<SourceVariable> eligible =
        prefer(declared, time -> !layout.isOverridden(time.path()) || links.isLinked(time));
    List<TimeExpression> candidates =
        new ArrayList<>(orderEqualTimes(eligible).stream().map(this::createExpression).toList());
    if (eligible.isEmpty() && file.findStart().isEmpty()) {
      return createAmbiguity(
          List.of(), Stream.concat(variables.stream(), mismatched.stream()).toList());
    }
    List<TimeExpression> unrivalled = new ArrayList<>();
    Set<SourceVariable> allRivals = new LinkedHashSet<>();
    boolean isStartCandidate = eligible.isEmpty();
    for (TimeExpression candidate : candidates) {
      Optional<TimeRule> rule =
          candidates.size() == 1
              ? Optional.of(rules.createRule(candidate))
              : rules.findRule(candidate);
      if (rule.isPresent()) {
        List<SourceVariable> rivals = findRivals(rule.get(), false);
        boolean isStartRival = isStartRival(rule.get());
        isStartCandidate |= isStartRival;
        allRivals.addAll(rivals);
        if (rivals.isEmpty() && !isStartRival) {
          unrivalled.add(candidate);
        }
      }
    }
    if (isStartCandidate && unrivalled.isEmpty()) {
      candidates.add(START);
      List<SourceVariable> rivals = findRivals(rules.createRule(START), false);
      allRivals.addAll(rivals);
      if (rivals.isEmpty()) {
        unrivalled.add(START);
      }
    }
    return !unrivalled.isEmpty()
            && unrivalled.stream()
                .allMatch(time -> compare(unrivalled.getFirst(), time, equality::hasSameTimes))
        ? Choice.of(unrivalled.getFirst())
        : createAmbiguity(candidates, List.copyOf(allRivals));
  }

  /**
   * Of times that are equal within the tolerance, the first is read, so the order must be fixed.
   */
  private List<SourceVariable> orderEqualTimes(List<SourceVariable> times) {
    return times.stream()
        .sorted(
            Comparator.comparing(TextTimes::isText)
                .thenComparingInt(time -> -time.countSharedGroups(space.geolocation().lat()))
                .thenComparing(time -> !isNamedTime(time))
                .thenComparing(time -> !file.getCatalog().isListedAsCoordinate(time))
                .thenComparing(time -> !isMarked(time)))
        .toList();
  }

  /** CF defines a forecast's valid time as its reference time plus its period. */
  private TimeExpression createExpression(SourceVariable time) {
    VariableCatalog catalog = file.getCatalog();
    if (isForecastReference(time)) {
      List<SourceVariable> periods =
          catalog.findAll(
              period ->
                  period.attributes().getText("standard_name").equals("forecast_period")
                      && links.isInScope(period)
                      && rules.isFitting(period));
      if (periods.size() > 1) {
        throw Failures.createInvalid(
            "the time is ambiguous; give --time reference:%s,offset:PATH with one of %s"
                .formatted(time, Failures.formatList(periods)));
      } else if (periods.size() == 1) {
        return new TimeExpression(
            Map.of(
                Role.REFERENCE,
                formatOperand(time.path()),
                Role.OFFSET,
                formatOperand(periods.getFirst().path())));
      }
    }
    TimeExpression expression = new TimeExpression(Map.of(Role.TIME, formatOperand(time.path())));
    return catalog
        .findSibling(time, "time")
        .filter(
            reference ->
                !reference.equals(time)
                    && isForecastReference(reference)
                    && rules.isFitting(reference))
        .map(reference -> expression.withOperand(Role.REFERENCE, formatOperand(reference.path())))
        .orElse(expression);
  }

  private List<SourceVariable> findRivals(TimeRule chosen, boolean isStatedLink) {
    return Stream.concat(
            variables.stream()
                .filter(
                    other ->
                        !layout.isOverridden(other.path())
                            && !chosen.inputs().contains(other)
                            && !isDismissed(other, chosen, isStatedLink)),
            mismatched.stream()
                .filter(other -> chosen.inputs().isEmpty() && !layout.isOverridden(other.path())))
        .toList();
  }

  private boolean isDismissed(SourceVariable other, TimeRule chosen, boolean isStatedLink) {
    if (isPropertyOfPosition(other, chosen)) {
      return true;
    }
    boolean isDeclared = declared.contains(other);
    boolean isLinked = isStatedLink || chosen.inputs().stream().anyMatch(links::isLinked);
    boolean isChosenMarked = isLinked || chosen.inputs().stream().anyMatch(TimeVariables::isMarked);
    // xarray lists a scalar coordinate on every variable, so that link states nothing.
    boolean isOtherLinked =
        isDeclared
            && (links.isOwnTime(other, chosen)
                || (!other.dimensions().isEmpty() && links.isLinked(other)));
    // A marked scalar that is listed remains an alternative to a time that is only listed.
    isOtherLinked |=
        isMarked(other)
            && links.isLinked(other)
            && !isStatedLink
            && chosen.inputs().stream()
                .noneMatch(input -> isMarked(input) || ProjectedGrid.isCoordinateVariable(input));
    boolean isScalar = chosen.inputs().stream().allMatch(input -> input.dimensions().isEmpty());
    if (!isOtherLinked
        && !(chosen.extendSpace(space).timeRank() > 0 && links.isTimeOfSingleReading(other))) {
      boolean isUnselected =
          isLinked
              && !space.bind(other).getExtraDimensions().isEmpty()
              && links.measurements().stream().noneMatch(variable -> rules.spans(variable, other));
      boolean isComponentAxis =
          !isDeclared
              && !isMarked(other)
              && !space.bind(other).hasAnyAxis()
              && !chosen.extendSpace(space).bind(other).getExtraDimensions().isEmpty()
              && (isChosenMarked
                  ? !TimeVariables.hasOffsetHint(other)
                  : TimeVariables.findFieldRole(other).isPresent()
                      && ProjectedGrid.isCoordinateVariable(other));
      if (isUnselected
          || (isChosenMarked
              && links.isUnselectedAxis(other)
              && !chosen.inputs().stream().allMatch(links::isUnselectedAxis))
          || isComponentAxis
          || isMeasurementOfStep(other, chosen, isChosenMarked)) {
        return true;
      }
      boolean isSubordinate =
          isMarked(other)
              ? (isStatedLink && !isNamedTime(other))
                  || (isLinked
                      && (links.isLinkedByAll(chosen) || (isSeries(chosen) && !isNamedTime(other))))
              : isLinked || (isChosenMarked && (!isDeclared || other.getElementCount() == 1));
      if (isSubordinate
          && !isScalar
          && equality.isConstantWhereChosenIs(chosen, other)
          && !mayRefine(other, chosen)) {
        return true;
      }
    }
    if (!isDeclared) {
      return equality.isRestatedBy(chosen, other);
    }
    boolean maySupersede =
        !isMarked(other)
            && (isLinked || chosen.inputs().stream().allMatch(TimeVariables::isNamedTime));
    return rules
        .findRule(createExpression(other))
        .filter(
            rule ->
                equality.hasSameTimes(chosen, rule)
                    || (maySupersede && equality.isTruncation(chosen, rule)))
        .isPresent();
  }

  /**
   * Returns whether {@code other} has a value per position, beside the step of a grid or series.
   */
  private boolean isMeasurementOfStep(
      SourceVariable other, TimeRule chosen, boolean isChosenMarked) {
    if (!space.bind(other).hasAnyAxis()
        || chosen.inputs().stream().anyMatch(input -> space.bind(input).hasAnyAxis())) {
      return false;
    }
    return hasHorizontalAxis
        ? (isChosenMarked && !isNamedTime(other)) || (!declared.contains(other) && !isMarked(other))
        : isSeries(chosen) && !TimeVariables.hasOffsetHint(other) && !isNamedTime(other);
  }

  /** Returns whether {@code other} lacks the time axis of a series, as a station's start does. */
  private boolean isPropertyOfPosition(SourceVariable other, TimeRule chosen) {
    return isSeries(chosen)
        && chosen.extendSpace(space).timeRank() > 0
        && !isMarked(other)
        && !TimeVariables.hasPartHint(other)
        && space.bind(other).hasAnyAxis()
        && space.bind(other).getExtraDimensions().isEmpty()
        && !links.isOwnTime(other, chosen);
  }

  private boolean isPerCell(SourceVariable time) {
    return hasHorizontalAxis && space.bind(time).hasAnyAxis();
  }

  /** Returns whether {@code rule} is a time axis of several steps. */
  private boolean isSeries(TimeRule rule) {
    return rule.inputs().stream()
        .anyMatch(
            input ->
                input.getElementCount() > 1
                    && ProjectedGrid.isCoordinateVariable(input)
                    && links.isLinked(input));
  }

  /** Returns whether {@code rule} may be only the date of a swath or of points. */
  private boolean mayBeDate(TimeRule rule) {
    return !hasHorizontalAxis
        && !isSeries(rule)
        && rule.extendSpace(space).timeRank() == 0
        && rule.inputs().size() == 1
        && equality.isAtMidnight(rule);
  }

  /** Returns whether {@code other} may be an offset from a single time, or a date's time of day. */
  private boolean mayRefine(SourceVariable other, TimeRule chosen) {
    if (!declared.contains(other)
        && TimeVariables.hasOffsetHint(other)
        && chosen.inputs().stream().allMatch(input -> input.getElementCount() == 1)) {
      return true;
    }
    return (declared.contains(other) || TimeVariables.hasPartHint(other) || TextTimes.isText(other))
        && mayBeDate(chosen)
        && !(declared.contains(other)
            && rules.findRule(createExpression(other)).filter(equality::isAtMidnight).isPresent());
  }

  /**
   * The start is an alternative to a time that nothing marks or links, and to a single date whose
   * time of day it states.
   */
  private boolean isStartRival(TimeRule rule) {
    SourceVariable time = rule.inputs().getFirst();
    boolean isMarked = isMarked(time) || links.isLinked(time) || isForecastReference(time);
    Optional<FileTime> start = file.findUsableStart().filter(FileTime::isStartAttribute);
    if (start.isEmpty() || layout.isOverridden(TimeExpression.START)) {
      return false;
    } else if (isMarked && mayBeGranuleReference(rule, start.get())) {
      return true;
    } else if (isMarked
        && (time.getElementCount() > 1
            || ProjectedGrid.isCoordinateVariable(time)
            || !mayBeDate(rule))) {
      return false;
    }
    double startMillis = (double) start.get().instant().toEpochMilli();
    double firstMillis = equality.values().streamValid(space, rule).min().orElse(Double.NaN);
    double difference = startMillis - firstMillis;
    if (isMarked || (time.getElementCount() > 1 && mayBeDate(rule))) {
      return difference >= 1000
          && difference < MILLIS_PER_DAY
          && equality.values().streamValid(space, rule).allMatch(millis -> millis == firstMillis);
    }
    boolean isDateOfTime = startMillis == Math.floor(firstMillis / MILLIS_PER_DAY) * MILLIS_PER_DAY;
    return !isDateOfTime
        && !(Math.abs(difference) < (time.getElementCount() > 1 ? MILLIS_PER_DAY : 60_000));
  }

  /**
   * Returns whether {@code rule} may be the reference midnight of a granule that lacks its offsets,
   * or those of concatenated granules: the coverage from {@code start} excludes the first midnight,
   * and is too short for a daily value. An orbit's coverage can start on the day after its
   * reference.
   */
  private boolean mayBeGranuleReference(TimeRule rule, FileTime start) {
    SourceVariable time = rule.inputs().getFirst();
    boolean isPerGranule =
        time.getElementCount() == 1
            || (ProjectedGrid.isCoordinateVariable(time)
                && space.bind(time).hasAnyAxis()
                && space.dimensions().size() > 2);
    if (hasHorizontalAxis
        || !isPerGranule
        || rule.inputs().size() > 1
        || TimeBounds.findBounds(time, file.getCatalog()).isPresent()
        || !equality.isAtMidnight(rule)) {
      return false;
    }
    long startMillis = start.instant().toEpochMilli();
    double delayMillis =
        (double) startMillis - equality.values().streamValid(space, rule).min().orElse(Double.NaN);
    return delayMillis >= 1000
        && start
            .findEnd(file.findStartAttributes())
            .map(
                end ->
                    end.toEpochMilli() - startMillis < MAX_GRANULE_MILLIS
                        && delayMillis + (double) (end.toEpochMilli() - startMillis)
                            > MAX_SLOT_MILLIS
                        && delayMillis < MILLIS_PER_DAY + MAX_GRANULE_MILLIS)
            .orElse(delayMillis > MAX_SLOT_MILLIS && delayMillis < MILLIS_PER_DAY);
  }

  /** Keeps the first of the expressions that give equal times. */
  private List<TimeExpression> removeEqual(List<TimeExpression> expressions) {
    List<TimeExpression> distinct = new ArrayList<>();
    for (TimeExpression expression : expressions) {
      if (distinct.stream()
          .noneMatch(kept -> compare(kept, expression, equality::hasIdenticalTimes))) {
        distinct.add(expression);
      }
    }
    return distinct;
  }

  private boolean compare(
      TimeExpression first, TimeExpression second, BiPredicate<TimeRule, TimeRule> comparison) {
    return first.equals(second)
        || rules
            .findRule(first)
            .flatMap(rule -> rules.findRule(second).filter(other -> comparison.test(rule, other)))
            .isPresent();
  }

  private Choice<TimeExpression> createAmbiguity(
      List<TimeExpression> whole, List<SourceVariable> rivals) {
    List<TimeExpression> candidates = new ArrayList<>(whole);
    Set<String> names = new LinkedHashSet<>();
    whole.forEach(
        time ->
            names.add(
                time.equals(START)
                    ? "the start " + file.findUsableStart().orElseThrow()
                    : time.toString()));
    List<String> faults = new ArrayList<>();
    for (SourceVariable rival : rivals) {
      names.add(rival.path());
      try {
        candidates.addAll(listExpressions(rival));
      } catch (KelvinException failure) {
        faults.add(failure.getMessage());
      }
    }
    String problem =
        names.isEmpty()
            ? "found no time in variables or attributes; give --time PATH or --time 2026-01-01T00:00:00Z"
            : whole.isEmpty()
                ? "the file declares no time, but has " + Failures.formatList(names)
                : "the time is ambiguous: the file has " + Failures.formatList(names);
    return new Choice<>(
        removeEqual(candidates),
        Stream.concat(Stream.of(problem), faults.stream().distinct().limit(3))
            .collect(Collectors.joining("; ")));
  }

  /** Returns the expressions that use {@code time}, or throws the reason why there is none. */
  private List<TimeExpression> listExpressions(SourceVariable time) {
    if (mismatched.contains(time)) {
      throw Failures.createInvalid(
          "time variable %s has the dimensions %s and the coordinates have %s, but no variable has both; give --time PATH or --time 2026-01-01T00:00:00Z"
              .formatted(time, time.dimensions(), space.dimensions()));
    } else if (declared.contains(time)) {
      TimeExpression expression = createExpression(time);
      rules.createRule(expression);
      return List.of(expression);
    }
    List<TimeExpression> expressions = compositions.listExpressions(time);
    boolean isOnlyTime =
        declared.isEmpty()
            && !TimeVariables.hasPartHint(time)
            && TimeVariables.findMillisPerUnit(time).isPresent()
            && TimeVariables.findFieldRole(time).isEmpty();
    if ((isMarked(time) || isOnlyTime)
        && !TextTimes.isText(time)
        && !TimeVariables.hasTimeOfDayUnits(time)) {
      // It probably counts from an epoch that only the user knows.
      throw TimeUnits.createUnitsFailure(time);
    }
    if (expressions.isEmpty() && TextTimes.isText(time)) {
      throw Failures.createInvalid(
          "time variable %s starts with '%.80s'; expected an ISO 8601 instant per reading; give --time PATH or --time 2026-01-01T00:00:00Z"
              .formatted(time, TextTimes.readFirstValue(time)));
    } else if (expressions.isEmpty()) {
      throw TimeUnits.createUnitsFailure(time);
    }
    return expressions;
  }
}
