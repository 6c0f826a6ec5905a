package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Look-ups among the variables of a file, and the steps that narrow a list of candidates. */
final class VariableCatalog {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("[^\\p{L}\\p{Nd}]+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");

  private final Container container;
  private final Set<String> boundsNames = new HashSet<>();
  private @Nullable Map<String, SourceVariable> timesByPath;

  VariableCatalog(Container container) {
    this.container = container;
    for (SourceVariable variable : container.variables()) {
      boundsNames.add(getLastSegment(variable.attributes().getText("bounds", "climatology")));
    }
  }

  List<SourceVariable> getAll() {
    return container.variables();
  }

  List<SourceVariable> findAll(Predicate<SourceVariable> condition) {
    return getAll().stream().filter(condition).toList();
  }

  /**
   * Finds a variable in the group of {@code neighbor} by the first of {@code names} that exists.
   */
  Optional<SourceVariable> findSibling(SourceVariable neighbor, String... names) {
    for (String name : names) {
      String path = neighbor.getGroupPath() + name;
      for (SourceVariable variable : getAll()) {
        if (variable.path().equalsIgnoreCase(path)) {
          return Optional.of(variable);
        }
      }
    }
    return Optional.empty();
  }

  Attributes getFileAttributes() {
    return container.groupAttributes().getFirst().get();
  }

  /** Finds the dimension {@code name} among those of the variables nearest to {@code neighbor}. */
  Optional<Dimension> findDimension(SourceVariable neighbor, String name) {
    return getAll().stream()
        .sorted(
            Comparator.comparingInt(
                    (SourceVariable variable) -> -neighbor.countSharedGroups(variable))
                .thenComparingInt(variable -> variable.getGroupPath().length()))
        .flatMap(variable -> variable.dimensions().stream())
        .filter(dimension -> dimension.name().equals(getLastSegment(name)))
        .findFirst();
  }

  /** Returns the variable that the user gave with {@code flag}, by path or by a unique suffix. */
  SourceVariable resolve(String flag, String reference) {
    String path = reference.startsWith("/") ? reference : "/" + reference;
    List<SourceVariable> matches =
        prefer(
            findAll(variable -> variable.path().endsWith(path)),
            variable -> variable.path().equals(path));
    if (matches.size() == 1) {
      return matches.getFirst();
    }
    if (matches.size() > 1) {
      throw Failures.createInvalid(
          "%s %s is ambiguous; give one of the paths %s"
              .formatted(flag, reference, Failures.formatList(matches)));
    }
    for (Unreadable object : container.unreadable()) {
      if (object.path().endsWith(path)) {
        throw Failures.createInvalid(
            "%s %s cannot be read: %s".formatted(flag, reference, object.reason()));
      }
    }
    throw Failures.createInvalid(
        "%s %s is not a variable of the file, which has %s"
            .formatted(flag, reference, Failures.formatList(getAll())));
  }

  /**
   * Returns the grid mappings that the file's variables refer to or, if there is no reference, as
   * after arithmetic in xarray, the scalars that describe a coordinate system.
   */
  List<GridMapping> findGridMappings() {
    Set<String> names = new HashSet<>();
    for (SourceVariable variable : getAll()) {
      String text = variable.attributes().getText("grid_mapping");
      if (text.contains(":")) {
        // The extended form is "MAPPING: COORDINATE... MAPPING: COORDINATE...".
        Arrays.stream(text.split("(?<=:)|\\s+"))
            .filter(word -> word.endsWith(":"))
            .forEach(word -> names.add(getLastSegment(word.replace(":", ""))));
      }
      names.add(getLastSegment(text));
    }
    List<GridMapping> candidates =
        Stream.concat(
                getAll().stream()
                    .filter(
                        variable ->
                            variable.dimensions().isEmpty() || names.contains(variable.getName()))
                    .map(variable -> new GridMapping(variable.path(), variable.attributes())),
                container.unreadable().stream()
                    .map(object -> new GridMapping(object.path(), object.attributes())))
            .filter(
                mapping ->
                    names.contains(getLastSegment(mapping.path())) || mapping.hasDefinition())
            .toList();
    return prefer(
        prefer(candidates, mapping -> names.contains(getLastSegment(mapping.path()))),
        mapping -> !mapping.attributes().getText("grid_mapping_name").equals("latitude_longitude"));
  }

  /** Returns whether a grid mapping or the file's own attributes state a rotated pole. */
  boolean hasRotatedPole() {
    return findGridMappings().stream().anyMatch(GridMapping::isRotatedPole)
        || new GridMapping("/", container.groupAttributes().getFirst().get()).isRotatedPole();
  }

  Optional<SourceVariable> findBounds(SourceVariable coordinate) {
    String reference = coordinate.attributes().getText("bounds");
    return Stream.of(
            getLastSegment(reference),
            coordinate.getName() + "_bounds",
            coordinate.getName() + "_bnds")
        .map(name -> findAll(variable -> variable.getName().equals(name)))
        .map(matches -> prefer(matches, variable -> variable.path().equals(reference)))
        .map(matches -> preferHighest(matches, coordinate::countSharedGroups))
        .flatMap(List::stream)
        .findFirst();
  }

  /** Returns whether {@code variable} holds the cell boundaries of a coordinate. */
  boolean isBounds(SourceVariable variable) {
    String name = getLowerCaseName(variable);
    return boundsNames.contains(variable.getName())
        || name.endsWith("_bnds")
        || name.endsWith("_bounds");
  }

  /** Returns the variables that hold times as numbers, text or calendar fields. */
  Collection<SourceVariable> getTimes() {
    return getTimesByPath().values();
  }

  boolean isTime(SourceVariable variable) {
    return getTimesByPath().containsKey(variable.path());
  }

  private Map<String, SourceVariable> getTimesByPath() {
    if (timesByPath == null) {
      timesByPath =
          Stream.concat(getAll().stream(), TextTimes.createVariables(container).stream())
              .filter(TimeVariables::isTime)
              .collect(Collectors.toMap(SourceVariable::path, time -> time, (first, _) -> first));
    }
    return timesByPath;
  }

  /** Returns whether the CF coordinates attribute of {@code variable} lists {@code coordinate}. */
  static boolean listsCoordinate(SourceVariable variable, SourceVariable coordinate) {
    return listsCoordinatePath(variable, coordinate.path());
  }

  static boolean listsCoordinatePath(SourceVariable variable, String path) {
    String text = variable.attributes().getText("coordinates");
    String name = getLastSegment(path);
    return text.contains(name)
        && Arrays.stream(text.split("[\\s,]+"))
            .anyMatch(
                entry ->
                    entry.startsWith("/")
                        ? entry.equals(path)
                        : getLastSegment(entry).equals(name));
  }

  /** Returns whether {@code axis} is the coordinate variable of a dimension of {@code variable}. */
  static boolean isAxisOf(SourceVariable axis, SourceVariable variable) {
    return ProjectedGrid.isCoordinateVariable(axis)
        && variable.dimensions().containsAll(axis.dimensions())
        && variable.getGroupPath().startsWith(axis.getGroupPath());
  }

  /** A variable in a parent group is nearer than one in a sibling group, as in CF's search. */
  static boolean isNearer(SourceVariable variable, SourceVariable first, SourceVariable second) {
    int advantage = variable.countSharedGroups(first) - variable.countSharedGroups(second);
    return advantage > 0
        || (advantage == 0
            && variable.getGroupPath().startsWith(first.getGroupPath())
            && !variable.getGroupPath().startsWith(second.getGroupPath()));
  }

  boolean isListedAsCoordinate(SourceVariable coordinate) {
    return getAll().stream().anyMatch(variable -> listsCoordinate(variable, coordinate));
  }

  /** Splits a snake_case or CamelCase {@code name} into lower-case words. */
  static List<String> splitWords(String name) {
    return WORD_BOUNDARY.splitAsStream(name).map(word -> word.toLowerCase(Locale.ROOT)).toList();
  }

  static String getLowerCaseName(SourceVariable variable) {
    return variable.getName().toLowerCase(Locale.ROOT);
  }

  /** Returns the {@code candidates} that meet {@code condition}, or all of them if none does. */
  static <T> List<T> prefer(List<T> candidates, Predicate<T> condition) {
    List<T> preferred =
        candidates.size() < 2 ? candidates : candidates.stream().filter(condition).toList();
    return preferred.isEmpty() ? candidates : preferred;
  }

  static <T> List<T> preferHighest(List<T> candidates, ToIntFunction<T> score) {
    int highest = candidates.stream().mapToInt(score).max().orElse(0);
    return prefer(candidates, candidate -> score.applyAsInt(candidate) == highest);
  }

  static String getLastSegment(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
