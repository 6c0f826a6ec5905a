package io.kelvin.core.crs;

import io.kelvin.core.KelvinException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The parameters that a file states, each possibly under several names. None has a default. */
public final class StatedParameters {
  private record Entry(String name, double value) {
    @Override
    public String toString() {
      return name + " = " + value;
    }
  }

  private final Map<Parameter, List<Entry>> entriesByParameter = new EnumMap<>(Parameter.class);
  private final Function<Parameter, String> nameFunction;

  /** Creates an empty set; {@code nameFunction} gives a parameter's name in the file's format. */
  public StatedParameters(Function<Parameter, String> nameFunction) {
    this.nameFunction = nameFunction;
  }

  public void addValue(Parameter parameter, String name, double value) {
    if (!Double.isFinite(value)) {
      throw CrsFailures.createInvalid("projection parameter " + name + " is " + value);
    }
    entriesByParameter
        .computeIfAbsent(parameter, _ -> new ArrayList<>())
        .add(new Entry(name, value));
  }

  public boolean contains(Parameter parameter) {
    return entriesByParameter.containsKey(parameter);
  }

  /** Returns the value of {@code parameter}, and refuses a missing or ambiguous one. */
  public double getValue(Parameter parameter) {
    List<Entry> entries = entriesByParameter.get(parameter);
    if (entries == null) {
      throw createMissing(List.of(parameter));
    }
    double value = entries.getFirst().value;
    if (!entries.stream().allMatch(entry -> parameter.areEqual(entry.value, value))) {
      throw CrsFailures.createInvalid(
          "the projection parameters " + entries + " conflict; remove the wrong one");
    }
    return value;
  }

  /** Refuses a parameter none of whose values agrees with {@code system}, from {@code source}. */
  public void checkAgreement(CoordinateSystem system, String source) {
    entriesByParameter.forEach(
        (parameter, entries) -> {
          if (entries.stream().noneMatch(entry -> system.agreesWith(parameter, entry.value))) {
            throw CrsFailures.createInvalid(
                "projection parameter %s conflicts with %s, which defines %s; remove the wrong one"
                    .formatted(entries.getFirst(), source, system));
          }
        });
  }

  KelvinException createMissing(List<Parameter> alternatives) {
    return CrsFailures.createMissingParameter(
        String.join(" or ", alternatives.stream().map(nameFunction).toList()));
  }

  KelvinException createInvalid(Parameter parameter, String expected) {
    return CrsFailures.createInvalid(
        "projection parameter %s is %s; expected %s"
            .formatted(nameFunction.apply(parameter), getValue(parameter), expected));
  }
}
