package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_DAY;
import static io.kelvin.ingest.cf.TimeSource.MILLIS_PER_HOUR;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.cf.TimeSource.Kind;
import io.kelvin.ingest.cf.TimeSource.Rank;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether the chosen source of time applies beside another one that fits the readings. */
final class TimeComparison {
  private enum Outcome {
    KEEP,
    REPLACE,
    AMBIGUOUS
  }

  /** Covers leap seconds, and the difference between the start and the middle of a scan. */
  static final double MIN_CONFLICT_MILLIS = 60_000;

  /** Covers a day of readings beside a local date. */
  static final double MAX_NEAR_MILLIS = 2 * MILLIS_PER_DAY;

  private static final Pattern NONZERO_CLOCK = Pattern.compile("[1-9]\\d?:\\d\\d|\\d:0?[1-9]");

  private final TimeSource chosen;
  private final TimeSource other;
  private final ReadingSpace space;
  private final Set<Integer> chosenAxes;
  private final Set<Integer> otherAxes;
  private @Nullable Differences differences;

  /**
   * The range of other minus chosen, in milliseconds.
   *
   * @param hasGaps whether the other source lacks a time that the chosen one has
   */
  private record Differences(double min, double max, boolean hasGaps) {}

  TimeComparison(TimeSource chosen, TimeSource other) {
    this.chosen = chosen;
    this.other = other;
    space = other.getRule().extendSpace(chosen.getSpace());
    chosenAxes = chosen.findAxes(space);
    otherAxes = other.findAxes(space);
  }

  /**
   * Returns the rule of {@code preferred}, or of the finest of {@code alternatives} that replaces
   * it. Throws if the file does not determine which applies.
   */
  static TimeRule reconcileSources(TimeSource preferred, List<TimeSource> alternatives) {
    List<TimeSource> remaining = new ArrayList<>(alternatives);
    TimeSource current = preferred;
    while (true) {
      TimeSource chosen = current;
      boolean isPreferred = chosen.equals(preferred);
      Map<Outcome, List<TimeSource>> outcomes =
          remaining.stream()
              .collect(
                  Collectors.groupingBy(
                      other ->
                          new TimeComparison(chosen, other).computeCheckedOutcome(isPreferred)));
      List<TimeSource> ambiguous = outcomes.getOrDefault(Outcome.AMBIGUOUS, List.of());
      Optional<TimeSource> replacement =
          outcomes.getOrDefault(Outcome.REPLACE, List.of()).stream()
              .filter(other -> ambiguous.isEmpty() || other.getRank() != Rank.FILE_START)
              .max(Comparator.comparing(TimeSource::getRank));
      if (replacement.isPresent()) {
        current = replacement.get();
        remaining.remove(current);
      } else if (!ambiguous.isEmpty()) {
        throw createFailure(
            chosen, VariableCatalog.prefer(ambiguous, TimeSource::isUsable).getFirst());
      } else {
        return chosen.getRule().withFurtherInputs(preferred.getRule().inputs());
      }
    }
  }

  /** Returns whether the chosen source has, and agrees with, every time of the other. */
  boolean isOtherRedundant() {
    return hasAgreement()
        && !new TimeComparison(/* chosen= */ other, /* other= */ chosen).getDifferences().hasGaps();
  }

  /** Returns whether the other source is missing where the chosen one is not. */
  boolean hasGaps() {
    return getDifferences().hasGaps();
  }

  /** Returns whether the sources differ by a minute or more, and by more than their resolution. */
  boolean hasConflict() {
    return !isWithin(MIN_CONFLICT_MILLIS) && !hasAgreement();
  }

  /** Returns whether the sources state the same times, at the resolution of the coarser one. */
  private boolean hasAgreement() {
    if (other.isDateOnly() && other.getKind() != Kind.CLOCK) {
      return isWithin(-MILLIS_PER_DAY, 1);
    } else if (!other.isUsable()) {
      return isWithin(other.getResolutionMillis());
    }
    return chosen.isDateOnly()
        ? isWithin(-1, MILLIS_PER_DAY)
        : isWithin(Math.max(chosen.getResolutionMillis(), other.getResolutionMillis()));
  }

  /**
   * A replacement never drops a reading that has a time. It adds a dimension only to a single time
   * that is marked less strongly.
   */
  private Outcome computeCheckedOutcome(boolean isPreferred) {
    Outcome outcome = computeOutcome(isPreferred);
    if (outcome == Outcome.REPLACE
        && ((addsDimension() && (!chosen.isScalar() || chosen.hasMinRank(other.getRank())))
            || getDifferences().hasGaps())) {
      outcome = Outcome.AMBIGUOUS;
    }
    other.releaseInputs();
    return outcome;
  }

  private boolean addsDimension() {
    return space.timeRank() > chosen.getSpace().timeRank();
  }

  /** {@code isPreferred} is whether the order of preference, not a comparison, made the choice. */
  private Outcome computeOutcome(boolean isPreferred) {
    if (other.getRank() == Rank.FILE_START) {
      return compareWithFileStart();
    }
    boolean hasAllAxes = otherAxes.containsAll(chosenAxes);
    boolean hasFurtherAxis = !chosenAxes.containsAll(otherAxes);
    boolean hasFinerShape =
        hasFurtherAxis && (hasAllAxes || TimeNames.isKnownOffset(getVariable(other)));
    boolean isEventBesideSeries =
        areNumbers()
            && chosen.hasMinRank(Rank.NAMED_TIME)
            && !chosen.isScalar()
            && TimeNames.hasEventName(getVariable(other));
    if (isTimePerCell()
        || isEventBesideSeries
        || (!hasAllAxes
            && !hasFinerShape
            && chosen.hasMinRank(Rank.DECLARED)
            && !chosen.isAtMidnight())) {
      return Outcome.KEEP;
    } else if (!other.isDecodable()) {
      return refuseIf(
          other.hasMinRank(Rank.OBSERVATION_NAME) && (hasFinerShape || chosen.isDateOnly()));
    } else if (!other.hasValues()) {
      return Outcome.KEEP;
    } else if (!chosen.hasValues()) {
      return other.hasMinRank(Rank.OBSERVATION_NAME) ? replaceOrRefuse(true) : Outcome.KEEP;
    } else if (addsDimension()) {
      return compareWithSeries();
    } else if (isMeasurement()) {
      return Outcome.KEEP;
    }
    boolean hasMoreValues = hasFinerShape || (chosen.isConstant() && !other.isConstant());
    if (hasAgreement()) {
      if (!other.isUsable() || isWithin(1)) {
        return Outcome.KEEP;
      } else if (other.getResolutionMillis() < chosen.getResolutionMillis()) {
        return other.getRank() == Rank.UNKNOWN_NAME || getDifferences().hasGaps()
            ? refuseIf(chosen.isDateOnly() || hasMoreValues)
            : Outcome.REPLACE;
      } else if (!hasMoreValues || other.getResolutionMillis() > 1000) {
        return Outcome.KEEP;
      }
    }
    if (hasMoreValues) {
      return compareWithMoreValues();
    } else if (!hasAllAxes && !hasFurtherAxis && !chosen.isConstant()) {
      return Outcome.KEEP;
    }
    return resolveConflict(isPreferred);
  }

  /** The start of the file replaces only a date, and not that of a grid or a series. */
  private Outcome compareWithFileStart() {
    if (!other.isUsable() || !other.isDecodable() || !other.hasValues()) {
      return Outcome.KEEP;
    } else if (chosen.isDateOnly()) {
      return !space.isGrid() && space.timeRank() == 0 && hasAgreement() && !isWithin(1)
          ? Outcome.REPLACE
          : Outcome.KEEP;
    }
    // A step can be long after the start, but not long before it.
    return refuseIf(
        chosen.getRank() == Rank.UNKNOWN_NAME
            && chosen.isScalar()
            && !isWithin(Double.NEGATIVE_INFINITY, MAX_NEAR_MILLIS));
  }

  /** Returns whether {@code space} is a latitude-longitude grid, or one row or column of one. */
  static boolean isGridSubset(ReadingSpace space) {
    Geolocation pair = space.geolocation();
    return space.isGrid()
        || (pair.lat().getElementCount() == 1) != (pair.lon().getElementCount() == 1);
  }

  /**
   * Returns whether the other number is a measurement beside a declared step: in one selected cell,
   * or in an image where it has an unknown name, an event's name or missing values.
   */
  private boolean isMeasurement() {
    if (!areNumbers() || !chosen.hasMinRank(Rank.DECLARED) || !chosen.hasMinRank(other.getRank())) {
      return false;
    }
    return space.dimensions().isEmpty()
        ? space.geolocation().isScalar()
        : otherAxes.size() > 1
            && (other.getRank() == Rank.UNKNOWN_NAME
                || TimeNames.hasEventName(getVariable(other))
                || getDifferences().hasGaps());
  }

  /** A grid's time step applies even if a measurement holds each cell's time of observation. */
  private boolean isTimePerCell() {
    return (space.isGrid() || (isGridSubset(space) && chosen.hasMinRank(Rank.DECLARED)))
        && otherAxes.stream()
            .anyMatch(axis -> axis >= space.timeRank() && !chosenAxes.contains(axis))
        && (other.isUsable()
            || !(other.hasMinRank(Rank.DECLARED)
                || TimeNames.hasWord(getVariable(other), "dtime")));
  }

  /** The other source has a dimension that gives components under the chosen one. */
  private Outcome compareWithSeries() {
    boolean isStated = other.hasMinRank(Rank.OBSERVATION_NAME);
    if (!chosen.isScalar()) {
      return refuseIf(
          !chosen.hasMinRank(Rank.DECLARED)
              && ((isStated && !chosen.hasMinRank(other.getRank()))
                  || (chosen.isDateOnly() && !other.isDateOnly())));
    }
    boolean isUnrelated = !isStated && chosen.getSpace().dimensions().isEmpty();
    // The bands of one step can each have their time of acquisition.
    boolean isGridStep =
        space.isGrid()
            && chosen.hasMinRank(Rank.DECLARED)
            && !other.hasMinRank(Rank.DECLARED)
            && isWithin(MILLIS_PER_DAY);
    boolean isForecast = TimeNames.hasWord(getVariable(other), "valid", "validity", "forecast");
    if ((!isForecast && (isUnrelated || isGridStep)) || (other.isDateOnly() && hasAgreement())) {
      return Outcome.KEEP;
    }
    return replaceOrRefuse(
        other.hasMinRank(
            chosen.hasMinRank(Rank.OBSERVATION_NAME) ? Rank.DECLARED : Rank.OBSERVATION_NAME));
  }

  private Outcome compareWithMoreValues() {
    if (!other.hasMinRank(Rank.OBSERVATION_NAME)) {
      return refuseIf(chosen.isScalar() || chosen.isDateOnly() || mayLackTimeOfDay());
    }
    return replaceOrRefuse(
        other.hasMinRank(Rank.DECLARED)
            || !chosen.hasMinRank(Rank.DECLARED)
            || (isWithin(MAX_NEAR_MILLIS) && !getDifferences().hasGaps()));
  }

  /**
   * An unusable source with no more values is assumed to repeat a complete time of the readings.
   */
  private Outcome compareWithUnusable() {
    boolean isNumberNamedTime =
        TimeNames.isNamedTime(getVariable(other))
            && !TextTimes.isText(getVariable(other))
            && chosen.getRule().inputs().stream().noneMatch(TimeNames::isNamedTime);
    return refuseIf(
        chosen.getResolutionMillis() >= MILLIS_PER_HOUR
            || !chosen.hasMinRank(Rank.UNKNOWN_NAME)
            || (chosen.getKind() == Kind.NUMBER && isNumberNamedTime)
            || (chosen.getKind() == Kind.TEXT
                && chosen.isScalar()
                && other.hasMinRank(chosen.getRank())));
  }

  /** The sources differ, and the other has no more values. */
  private Outcome resolveConflict(boolean isPreferred) {
    boolean isObservation = chosen.hasMinRank(Rank.OBSERVATION_NAME);
    if ((other.isDateOnly() && isObservation)
        || (chosen.hasMinRank(Rank.UNKNOWN_NAME) && isWithin(MIN_CONFLICT_MILLIS))) {
      return Outcome.KEEP;
    } else if (mayLackTimeOfDay()) {
      return Outcome.AMBIGUOUS;
    } else if (!other.isUsable()) {
      return compareWithUnusable();
    }
    boolean isSettledByPreference =
        areNumbers()
            ? isObservation || !chosen.isScalar() || chosen.hasMinRank(other.getRank())
            : !chosen.isScalar() && chosen.getRule().inputs().contains(getVariable(other));
    if ((isPreferred && isSettledByPreference)
        || !other.hasMinRank(chosen.getRank())
        || countSharedGroups(other) < countSharedGroups(chosen)) {
      return Outcome.KEEP;
    }
    return replaceOrRefuse(
        !isObservation
            && other.hasMinRank(
                chosen.hasMinRank(Rank.UNKNOWN_NAME) ? Rank.DECLARED : Rank.LISTED));
  }

  /** Returns whether the chosen times are midnights, and the other may be their time of day. */
  private boolean mayLackTimeOfDay() {
    SourceVariable variable = getVariable(other);
    if (!chosen.hasMinRank(Rank.UNKNOWN_NAME)
        || !chosen.isAtMidnight()
        || (!other.hasMinRank(Rank.OBSERVATION_NAME) && (space.isGrid() || other.isScalar()))
        || (other.getRank() == Rank.UNKNOWN_NAME && TimeNames.hasWord(variable, "end", "stop"))
        || (space.isGrid() && TimeNames.hasWord(variable, "start"))) {
      return false;
    } else if (other.getKind() == Kind.UNPARSED && TextTimes.isText(variable)) {
      return (other.hasMinRank(Rank.LISTED) || !other.isScalar())
          && NONZERO_CLOCK.matcher(TextTimes.readFirstValue(variable)).find();
    }
    return other.getKind() == Kind.CLOCK
        || (chosen.isDateOnly() ? isWithin(MAX_NEAR_MILLIS) : isWithin(-1, MILLIS_PER_DAY));
  }

  private boolean areNumbers() {
    return chosen.getKind() == Kind.NUMBER && other.getKind() == Kind.NUMBER;
  }

  private int countSharedGroups(TimeSource source) {
    return source.getKind() == Kind.ATTRIBUTE
        ? 0
        : space.geolocation().lat().countSharedGroups(getVariable(source));
  }

  private Outcome replaceOrRefuse(boolean isReplacementStated) {
    boolean losesTimeOfDay = other.isDateOnly() && !chosen.isAtMidnight();
    return isReplacementStated && other.isUsable() && !losesTimeOfDay
        ? Outcome.REPLACE
        : Outcome.AMBIGUOUS;
  }

  private static Outcome refuseIf(boolean isAmbiguous) {
    return isAmbiguous ? Outcome.AMBIGUOUS : Outcome.KEEP;
  }

  private boolean isWithin(double toleranceMillis) {
    return isWithin(-toleranceMillis, toleranceMillis);
  }

  /** Returns whether every difference is in the open interval between the bounds. */
  private boolean isWithin(double lowerMillis, double upperMillis) {
    return getDifferences().min() > lowerMillis && getDifferences().max() < upperMillis;
  }

  private Differences getDifferences() {
    if (differences == null) {
      Set<Integer> axes = new HashSet<>(chosenAxes);
      axes.addAll(otherAxes);
      PrimitiveIterator.OfDouble chosenTimes = chosen.evaluate(space, axes).iterator();
      PrimitiveIterator.OfDouble otherTimes = other.evaluate(space, axes).iterator();
      DoubleSummaryStatistics range = new DoubleSummaryStatistics();
      boolean hasGaps = false;
      while (chosenTimes.hasNext()) {
        double chosenMillis = chosenTimes.nextDouble();
        double millis = otherTimes.nextDouble() - chosenMillis;
        if (Double.isNaN(millis)) {
          hasGaps |= !Double.isNaN(chosenMillis);
        } else {
          range.accept(
              other.getKind() == Kind.CLOCK ? Math.IEEEremainder(millis, MILLIS_PER_DAY) : millis);
        }
      }
      differences = new Differences(range.getMin(), range.getMax(), hasGaps);
    }
    return differences;
  }

  private static SourceVariable getVariable(TimeSource source) {
    return source.getRule().inputs().getFirst();
  }

  static KelvinException createFailure(TimeSource chosen, TimeSource other) {
    SourceVariable variable = getVariable(other);
    if (other.isUsable() && other.isDecodable() && !(other.isDateOnly() && other.isScalar())) {
      return Failures.createInvalid(
          "the time is ambiguous: %s differs from %s; give --time %s or --time %s"
              .formatted(other, chosen, other.formatFlag(), chosen.formatFlag()));
    }
    String problem = "is no valid date with a time of day";
    String flag = "with the readings' instant";
    if (TextTimes.isText(variable)) {
      problem =
          other.isDecodable()
              ? "is '%.80s', which is not an ISO 8601 date with a time of day"
                  .formatted(TextTimes.readFirstValue(variable))
              : "has a value that is not an ISO 8601 instant";
    } else if (other.getRule().inputs().size() == 1) {
      problem = "has the unusable units '%s'".formatted(variable.getUnits());
      flag = "'%s=UNIT since DATE'".formatted(variable);
    }
    return Failures.createInvalid(
        "the time is ambiguous: %s %s; give --time %s, or --time %s if %s applies"
            .formatted(other, problem, flag, chosen.formatFlag(), chosen));
  }
}
