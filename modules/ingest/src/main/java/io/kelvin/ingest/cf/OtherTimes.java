package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the measurements whose own time coordinate differs from the time of a rule. */
final class OtherTimes {
  private final TimeSourceFactory sourceFactory;
  private final ReadingSpace space;
  private final Map<String, SourceVariable> variablesByPath = new HashMap<>();

  OtherTimes(TimeSourceFactory sourceFactory, VariableCatalog catalogWithText) {
    this.sourceFactory = sourceFactory;
    space = sourceFactory.space();
    catalogWithText.getAll().forEach(variable -> variablesByPath.put(variable.path(), variable));
  }

  /** Maps each measurement to which {@code rule} does not apply to its own time coordinate. */
  Map<SourceVariable, SourceVariable> findConflicts(TimeRule rule) {
    Map<SourceVariable, SourceVariable> conflicts = new LinkedHashMap<>();
    if (rule.usedInputCount() == 0 || rule.extendSpace(space).isEmpty()) {
      return conflicts;
    }
    SourceVariable chosen = rule.inputs().getFirst();
    boolean hasFields = rule.usedInputCount() > 1 && !TimeUnits.isAbsolute(chosen);
    Map<SourceVariable, Boolean> comparisons = new HashMap<>();
    for (SourceVariable measurement : sourceFactory.findMeasurements(space).toList()) {
      if (space.dimensions().isEmpty()
          && !measurement.dimensions().containsAll(space.geolocation().lat().dimensions())) {
        continue; // Housekeeping data beside a single reading.
      }
      if (hasFields) {
        findGroupTime(measurement, chosen)
            .filter(own -> comparisons.computeIfAbsent(own, _ -> hasOtherFields(own, rule)))
            .ifPresent(own -> conflicts.put(measurement, own));
        continue;
      }
      findGroupTime(measurement, chosen)
          .or(() -> findTimeAxis(measurement, chosen))
          .or(() -> findListedTime(measurement, chosen))
          .filter(own -> !rule.inputs().contains(own))
          .filter(own -> comparisons.computeIfAbsent(own, _ -> hasOtherValues(own, chosen)))
          .ifPresent(own -> conflicts.put(measurement, own));
    }
    return conflicts;
  }

  /** Finds {@code name} in the group of {@code measurement}, or else in the nearest ancestor. */
  private Optional<SourceVariable> findInScope(SourceVariable measurement, String name) {
    String path = measurement.path();
    for (int end = path.lastIndexOf('/'); end >= 0; end = path.lastIndexOf('/', end - 1)) {
      SourceVariable variable = variablesByPath.get(path.substring(0, end + 1) + name);
      if (variable != null) {
        return Optional.of(variable);
      }
    }
    return Optional.empty();
  }

  /** Returns the variable that shadows {@code chosen}, except a start time or a time per cell. */
  private Optional<SourceVariable> findGroupTime(
      SourceVariable measurement, SourceVariable chosen) {
    List<Dimension> dimensions = measurement.dimensions();
    return findInScope(measurement, chosen.getName())
        .filter(own -> !own.equals(chosen) && dimensions.containsAll(own.dimensions()))
        .filter(own -> TimeUnits.isAbsolute(own) || own.getUnits().equals(chosen.getUnits()))
        .filter(
            own ->
                own.dimensions().equals(chosen.dimensions())
                    || (!space.bind(chosen).hasAnyAxis()
                        && !dimensions.containsAll(chosen.dimensions())));
  }

  /**
   * Returns whether the fields that start with {@code own} differ from those of {@code rule}, and
   * their group has a measurement other than them.
   */
  private boolean hasOtherFields(SourceVariable own, TimeRule rule) {
    TimeRule ownRule = findFieldRule(own, rule).orElse(null);
    if (ownRule == null
        || sourceFactory
            .findMeasurements(space)
            .noneMatch(
                variable ->
                    variable.path().startsWith(own.getGroupPath())
                        && !ownRule.inputs().contains(variable)
                        && !rule.inputs().contains(variable))) {
      return false;
    }
    TimeSource ownSource = sourceFactory.createFromRule(ownRule);
    TimeSource chosenSource = sourceFactory.createFromRule(rule);
    return ownSource.isDecodable()
        && chosenSource.isDecodable()
        && new TimeComparison(chosenSource, ownSource).hasConflict();
  }

  /** Returns the counterpart of {@code rule} in the group of {@code own}, its first input there. */
  private Optional<TimeRule> findFieldRule(SourceVariable own, TimeRule rule) {
    if (own.getName().equalsIgnoreCase("year")) {
      return CalendarFields.createRule(sourceFactory.catalog(), own)
          .or(() -> CalendarFields.createOrdinalRule(sourceFactory.catalog(), own));
    }
    List<SourceVariable> inputs =
        rule.inputs().stream()
            .flatMap(input -> findInScope(own, input.getName()).stream())
            .toList();
    return inputs.size() == rule.inputs().size()
        ? Optional.of(new TimeRule(inputs.toString(), inputs, rule.formula()))
        : Optional.empty();
  }

  /** Returns the time axis that {@code measurement} has instead of those of {@code chosen}. */
  private Optional<SourceVariable> findTimeAxis(SourceVariable measurement, SourceVariable chosen) {
    boolean isScalar = chosen.dimensions().isEmpty();
    if (isLinkedByDimension(measurement, chosen)) {
      return Optional.empty();
    }
    return measurement.dimensions().stream()
        .filter(dimension -> !chosen.dimensions().contains(dimension))
        .flatMap(
            dimension ->
                findInScope(measurement, dimension.name())
                    .filter(axis -> axis.dimensions().equals(List.of(dimension)))
                    .stream())
        .filter(axis -> isReadingTime(axis) && (!isScalar || isMarkedTime(axis)))
        .findFirst();
  }

  /** Returns the scalar coordinate that {@code measurement} lists instead of {@code chosen}. */
  private Optional<SourceVariable> findListedTime(
      SourceVariable measurement, SourceVariable chosen) {
    // A forecast's static field lists only the reference time.
    boolean isForecastMask =
        chosen.getName().equals("valid_time") && VariableRoles.isFlagOrStaticField(measurement);
    if (isForecastMask
        || isLinkedByDimension(measurement, chosen)
        || VariableCatalog.listsCoordinate(measurement, chosen)) {
      return Optional.empty();
    }
    return Arrays.stream(measurement.attributes().getText("coordinates").split("[\\s,]+"))
        .flatMap(name -> findInScope(measurement, name).stream())
        .filter(time -> time.dimensions().isEmpty() && isMarkedTime(time) && isReadingTime(time))
        .findFirst();
  }

  private boolean isLinkedByDimension(SourceVariable measurement, SourceVariable time) {
    return space.bind(time).hasAnyAxis()
        || (!time.dimensions().isEmpty()
            && measurement.dimensions().containsAll(time.dimensions()));
  }

  private static boolean isMarkedTime(SourceVariable time) {
    return TimeNames.isDeclaredTime(time) || TimeNames.isNumberedTime(time);
  }

  static boolean isReadingTime(SourceVariable time) {
    return TimeUnits.isAbsolute(time)
        && !TextTimes.isText(time)
        && !TimeNames.isForecastReference(time)
        && !TimeNames.isUnrelated(time)
        && !time.attributes().contains("climatology");
  }

  private boolean hasOtherValues(SourceVariable own, SourceVariable chosen) {
    TimeSource ownSource = sourceFactory.createFromVariable(own, TimeFinder::createAbsolute);
    if (TextTimes.isText(own)
        && !(ownSource.isUsable() && ownSource.isDecodable() && ownSource.hasValues())) {
      return false;
    } else if (!space.extendByTime(own).equals(space.extendByTime(chosen))) {
      return true;
    }
    TimeSource chosenSource = sourceFactory.createFromVariable(chosen, TimeFinder::createAbsolute);
    if (!ownSource.isDecodable() || !chosenSource.isDecodable()) {
      return false;
    } else if (!ownSource.isUsable() || !chosenSource.isUsable()) {
      return !Arrays.equals(
          sourceFactory.decoder().apply(own), sourceFactory.decoder().apply(chosen));
    }
    return new TimeComparison(chosenSource, ownSource).hasConflict();
  }

  /** Returns the flags that ingest the measurements of {@code conflicts} that have {@code time}. */
  private static String formatFlags(
      Map<SourceVariable, SourceVariable> conflicts, SourceVariable time) {
    List<String> paths =
        conflicts.entrySet().stream()
            .filter(entry -> entry.getValue().equals(time))
            .map(entry -> entry.getKey().path())
            .toList();
    return "--variables %s --time %s".formatted(String.join(",", paths), time);
  }

  static KelvinException createFailure(
      TimeRule rule, Map<SourceVariable, SourceVariable> conflicts) {
    Map.Entry<SourceVariable, SourceVariable> first = conflicts.entrySet().iterator().next();
    return Failures.createInvalid(
        "the time is ambiguous: %s has the time %s, not %s; give %s, or --time %s to skip the variables with another time"
            .formatted(
                TimeUnits.isAbsolute(first.getValue())
                    ? first.getKey()
                    : "the group " + first.getValue().getGroupPath(),
                first.getValue(),
                rule.inputs().getFirst(),
                formatFlags(conflicts, first.getValue()),
                TimeUnits.isAbsolute(rule.inputs().getFirst())
                    ? rule.getUsedInputs().getLast()
                    : rule.inputs().getFirst()));
  }
}
