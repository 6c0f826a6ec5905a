package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.isAxisOf;
import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;

import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a file states about the times of its measurements.
 *
 * @param space the space of the positions
 * @param measurements those that the tile may get
 */
record TimeLinks(
    CfFile file, ReadingSpace space, VariableOwners owners, List<SourceVariable> measurements) {
  static TimeLinks create(CfFile file, ReadingSpace space, VariableOwners owners) {
    List<SourceVariable> measurements =
        file.getRequested().isEmpty()
            ? file.findMeasurements().stream()
                .filter(variable -> space.bind(variable).hasAllAxes())
                .filter(variable -> owners.findOwner(variable).isEmpty())
                .toList()
            : file.getRequested();
    return new TimeLinks(file, space, owners, measurements);
  }

  boolean isLinked(SourceVariable time) {
    return measurements.stream().anyMatch(variable -> isLinked(variable, time));
  }

  /** Returns whether each measurement, other than a flag or a mask, links to an input. */
  boolean isLinkedByAll(TimeRule rule) {
    return measurements.stream()
        .filter(variable -> !VariableRoles.isFlagOrStaticField(variable))
        .allMatch(variable -> rule.inputs().stream().anyMatch(input -> isLinked(variable, input)));
  }

  /** Returns whether {@code time} is that of a list of one reading, which has no series. */
  boolean isTimeOfSingleReading(SourceVariable time) {
    Geolocation pair = space.geolocation();
    return space.dimensions().isEmpty()
        && pair.sharesDimension(time)
        && measurements.stream()
            .filter(pair::sharesDimension)
            .allMatch(variable -> variable.getElementCount() == 1);
  }

  /** Returns whether {@code time} is the axis of only variables that the tile does not get. */
  boolean isUnselectedAxis(SourceVariable time) {
    return !file.getRequested().isEmpty()
        && ProjectedGrid.isCoordinateVariable(time)
        && !space.bind(time).hasAnyAxis()
        && !isLinked(time);
  }

  private static boolean isLinked(SourceVariable variable, SourceVariable time) {
    return listsCoordinate(variable, time) || isAxisOf(time, variable);
  }

  /** Returns whether a measurement has the time {@code other} in place of {@code chosen}. */
  boolean isOwnTime(SourceVariable other, TimeRule chosen) {
    return measurements.stream().anyMatch(variable -> isOwnTime(variable, other, chosen));
  }

  /**
   * Maps each measurement that has other times than {@code chosen} to its time variable. Requested
   * measurements get the chosen time, as do all if none has it.
   */
  Map<SourceVariable, SourceVariable> findOwnTimes(TimeRule chosen, TimeRules rules) {
    Map<SourceVariable, SourceVariable> ownTimes = new HashMap<>();
    if (!file.getRequested().isEmpty() || chosen.inputs().isEmpty()) {
      return ownTimes;
    }
    TimeEquality equality = new TimeEquality(space, new ReadingValues(file::decode));
    for (SourceVariable other : file.listVariablesWithText()) {
      if (TimeVariables.isTime(other)
          && isOwnTime(other, chosen)
          && (TimeVariables.isDeclared(other)
              || measurements.stream().anyMatch(one -> isNearerNamesake(one, other, chosen)))
          && TimeVariables.isAlternative(other)
          && !TimeVariables.isEvent(other)
          && rules
              .findRule(TimeExpression.parse(other.path()))
              .filter(rule -> equality.hasSameTimes(chosen, rule))
              .isEmpty()) {
        measurements.stream()
            .filter(variable -> isOwnTime(variable, other, chosen))
            .forEach(variable -> ownTimes.put(variable, other));
      }
    }
    return measurements.stream()
            .allMatch(one -> ownTimes.containsKey(one) || chosen.inputs().contains(one))
        ? Map.of()
        : ownTimes;
  }

  private boolean isOwnTime(SourceVariable variable, SourceVariable other, TimeRule chosen) {
    List<SourceVariable> inputs = chosen.inputs();
    if (inputs.contains(other) || TimeVariables.isForecastReference(other)) {
      return false;
    } else if (isNearerNamesake(variable, other, chosen)) {
      return true;
    } else if (isAxisOf(other, variable)) {
      return !chosen.extendSpace(space).bind(other).getExtraDimensions().isEmpty()
          || (other.getElementCount() == 1
              && inputs.stream().noneMatch(input -> isLinked(variable, input)));
    } else if (inputs.stream().anyMatch(input -> isLinked(variable, input))) {
      return false;
    }
    return listsCoordinate(variable, other) && !VariableRoles.isFlagOrStaticField(variable);
  }

  /** Returns whether the group of {@code variable} has its own {@code other} of a chosen name. */
  private static boolean isNearerNamesake(
      SourceVariable variable, SourceVariable other, TimeRule chosen) {
    return variable.getGroupPath().startsWith(other.getGroupPath())
        && chosen.inputs().stream()
            .anyMatch(
                input ->
                    input.getName().equals(other.getName())
                        && VariableCatalog.isNearer(variable, other, input));
  }

  /** Returns whether {@code time} is visible to the positions, and belongs to no other pair. */
  boolean isInScope(SourceVariable time) {
    String group = space.geolocation().lat().getGroupPath();
    Binding binding = space.bind(time);
    if (file.getCatalog().isBounds(time)) {
      return false;
    } else if (!group.startsWith(time.getGroupPath())) {
      return owners.findOwner(time).isEmpty()
          && (time.getElementCount() != 1
              || space.dimensions().isEmpty()
              || TimeVariables.isMarked(time)
              || isLinked(time));
    }
    boolean isShared =
        TimeVariables.isNamedTime(time)
            && binding.hasAnyAxis()
            && binding.getExtraDimensions().isEmpty();
    return isShared || owners.findOwner(time).isEmpty();
  }

  /**
   * Returns whether the positions are cells of a grid: a map axis spans one of their dimensions.
   */
  boolean hasHorizontalAxis() {
    Geolocation pair = space.geolocation();
    boolean hasMapping = !file.getCatalog().findGridMappings().isEmpty();
    return space.isGrid()
        || (!space.dimensions().isEmpty()
            && !pair.lat().dimensions().equals(pair.lon().dimensions())
            && pair.getRank() <= 2
            && pair.lat().dimensions().size() <= 1)
        || file.getCatalog().getAll().stream()
            .filter(ProjectedGrid::isCoordinateVariable)
            .filter(pair::sharesDimension)
            .anyMatch(
                axis ->
                    axis.equals(pair.lat())
                        || axis.equals(pair.lon())
                        || axis.attributes()
                            .getText("standard_name")
                            .matches("projection_[xy]_.*|grid_l.*")
                        || (hasMapping
                            && (ProjectedGrid.hasAxisName(axis, "x")
                                || ProjectedGrid.hasAxisName(axis, "y"))));
  }
}
