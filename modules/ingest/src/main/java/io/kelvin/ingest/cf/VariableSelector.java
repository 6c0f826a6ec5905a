package io.kelvin.ingest.cf;

import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription.Skipped;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides which variables a tile gets, and under which names. */
final class VariableSelector {
  /** A variable of the file, and the name of each of its components in the tile. */
  record Selection(Binding binding, List<String> names) {}

  /** Spectra and the like beyond this many components are ingested only on request. */
  private static final int MAX_DEFAULT_COMPONENT_COUNT = 256;

  /** Scalars are repeated for every reading, which is not worth it by default in a large tile. */
  private static final int MAX_READING_COUNT_FOR_SCALARS = 1 << 22;

  private static final Set<String> RESERVED_NAMES = Set.of("lat", "lon", "time");
  private static final Pattern NOT_IN_IDENTIFIER = Pattern.compile("[^\\p{L}\\p{Nd}_]");

  private final VariableCatalog catalog;
  private final ReadingSpace space;
  private final VariableOwners owners;
  private final Map<SourceVariable, SourceVariable> otherTimes;
  private final List<Skipped> skipped;
  private final List<String> warnings;
  private final Map<Geolocation, List<SourceVariable>> variablesByOwner = new LinkedHashMap<>();

  /**
   * Appends to {@code skipped} and {@code warnings}.
   *
   * @param otherTimes the time coordinate of each measurement that is skipped for having its own
   */
  VariableSelector(
      VariableCatalog catalog,
      ReadingSpace space,
      VariableOwners owners,
      Map<SourceVariable, SourceVariable> otherTimes,
      List<Skipped> skipped,
      List<String> warnings) {
    this.catalog = catalog;
    this.space = space;
    this.owners = owners;
    this.otherTimes = otherTimes;
    this.skipped = skipped;
    this.warnings = warnings;
  }

  /** Selects {@code requested}, or if there are none, all that fit except {@code coordinates}. */
  List<Selection> select(List<SourceVariable> requested, Set<SourceVariable> coordinates) {
    List<Binding> bindings = new ArrayList<>();
    for (SourceVariable variable : catalog.getAll()) {
      boolean isRequested = requested.contains(variable);
      if (coordinates.contains(variable) && (!isRequested || isReserved(variable.getName()))) {
        continue;
      }
      Binding binding = space.bind(variable);
      String reason = findMismatch(binding);
      if (reason == null && isRequested) {
        // The user may pair a variable with alternative coordinates, such as
        // parallax-corrected ones, but not with those of another beam.
        reason =
            owners
                .findOwner(variable)
                .filter(owner -> owner.hasSameNames(space.geolocation()))
                .map(owner -> "it belongs to " + owner + ", not to " + space.geolocation())
                .orElse(null);
      }
      if (reason != null && isRequested) {
        throw Failures.createInvalid("--variables " + variable + " cannot be ingested: " + reason);
      }
      if (!requested.isEmpty() && !isRequested) {
        reason = "it is not in --variables";
      } else if (reason == null && !isRequested) {
        reason = findDefaultExclusion(binding);
      }
      if (reason == null) {
        bindings.add(binding);
      } else {
        skipped.add(new Skipped(variable.path(), reason));
      }
    }
    variablesByOwner.forEach(
        (owner, variables) ->
            warnings.add(
                "used %s; skipped the variables of %s: %s"
                    .formatted(space.geolocation(), owner, Failures.formatList(variables))));
    double columnCount = bindings.stream().mapToDouble(Binding::getComponentCount).sum();
    if (columnCount > TileData.MAX_VARIABLE_COUNT) {
      throw Failures.createTooLarge(
          "the tile would have %.0f variables, and the limit is %d; select fewer with --variables"
              .formatted(columnCount, TileData.MAX_VARIABLE_COUNT));
    }
    return assignNames(bindings);
  }

  private @Nullable String findMismatch(Binding binding) {
    boolean hasExtra = !binding.getExtraDimensions().isEmpty();
    if (binding.getComponentCount() == 0) {
      return "it has no values";
    }
    Geolocation geolocation = space.geolocation();
    boolean fitsSingleReading =
        space.dimensions().isEmpty()
            && (geolocation.isScalar() || geolocation.sharesDimension(binding.variable()));
    if (hasExtra && !binding.hasAnyAxis() && !fitsSingleReading) {
      return describeDimensions(binding);
    }
    if (hasExtra && binding.isMatchedByOrder()) {
      return "its dimensions "
          + binding.variable().dimensions()
          + " have no names, and match the coordinates in several ways";
    }
    return null;
  }

  private @Nullable String findDefaultExclusion(Binding binding) {
    SourceVariable variable = binding.variable();
    SourceVariable lat = space.geolocation().lat();
    boolean hasExtra = !binding.getExtraDimensions().isEmpty();
    Optional<Geolocation> owner = owners.findOwner(binding);
    if (owner.isPresent()) {
      variablesByOwner.computeIfAbsent(owner.get(), _ -> new ArrayList<>()).add(variable);
      return "it belongs to " + owner.get();
    }
    if (isReserved(variable.getName())) {
      return "its name is that of a coordinate";
    } else if (hasExtra && catalog.isBounds(variable)) {
      return "it holds cell boundaries";
    } else if (isGridMapping(binding)) {
      return "it describes a coordinate system";
    } else if (hasExtra && !binding.hasAllHorizontalAxes()) {
      return describeDimensions(binding);
    } else if (binding.isMatchedByOrder()) {
      String reason =
          "its dimensions %s have no names, and match the coordinates in several ways; name it in --variables to take rows before columns"
              .formatted(variable.dimensions());
      warnings.add("skipped " + variable + ": " + reason);
      return reason;
    } else if (binding.getComponentCount() > MAX_DEFAULT_COMPONENT_COUNT) {
      String reason =
          "it has "
              + binding.getComponentCount()
              + " components; name it in --variables to ingest it";
      warnings.add("skipped " + variable + ": " + reason);
      return reason;
    }
    SourceVariable ownTime = otherTimes.get(variable);
    if (ownTime != null) {
      String reason =
          "it has the time %s; give --variables %s --time %1$s to ingest it"
              .formatted(ownTime, variable);
      warnings.add("skipped " + variable + ": " + reason);
      return reason;
    }
    boolean isScalar = !binding.hasAnyAxis() && !space.dimensions().isEmpty();
    boolean isLarge =
        NumericArray.countElements(space.getLengths()) > MAX_READING_COUNT_FOR_SCALARS;
    return isScalar && (isLarge || !lat.getGroupPath().equals(variable.getGroupPath()))
        ? "it is a scalar; name it in --variables to repeat it for every reading"
        : null;
  }

  private String describeDimensions(Binding binding) {
    return "it has the dimensions %s, but the readings have %s"
        .formatted(binding.variable().dimensions(), space.dimensions());
  }

  /** Some producers repeat the attributes of the grid mapping on each measurement. */
  private static boolean isGridMapping(Binding binding) {
    Attributes attributes = binding.variable().attributes();
    return attributes.contains("grid_mapping_name")
        && !attributes.contains("grid_mapping")
        && !(binding.hasAnyAxis() && binding.hasAllHorizontalAxes());
  }

  /** Of variables with one name, the nearest to the coordinates keeps it; others get a prefix. */
  private List<Selection> assignNames(List<Binding> bindings) {
    SourceVariable lat = space.geolocation().lat();
    bindings.sort(
        Comparator.comparingInt((Binding binding) -> -binding.variable().countSharedGroups(lat))
            .thenComparingLong(
                binding ->
                    binding.variable().path().chars().filter(character -> character == '/').count())
            .thenComparing(binding -> binding.getComponentCount() > 1));
    Set<String> usedNames = new HashSet<>(RESERVED_NAMES);
    List<Selection> selections = new ArrayList<>();
    for (Binding binding : bindings) {
      String path = binding.variable().path();
      int start = path.lastIndexOf('/');
      List<String> names = createNames(path.substring(start + 1), binding);
      boolean isRenamed = false;
      while (names.stream().anyMatch(usedNames::contains)) {
        isRenamed = true;
        start = start > 0 ? path.lastIndexOf('/', start - 1) : start - 1;
        names =
            createNames(
                start >= 0 ? path.substring(start + 1) : path.substring(1) + "_".repeat(-start),
                binding);
      }
      if (isRenamed) {
        warnings.add(
            "variable " + path + " is named " + names.getFirst() + ", since its own name is taken");
      }
      usedNames.addAll(names);
      selections.add(new Selection(binding, names));
    }
    return selections;
  }

  private static List<String> createNames(String text, Binding binding) {
    String identifier = NOT_IN_IDENTIFIER.matcher(text).replaceAll("_");
    String base =
        identifier.isEmpty() || Character.isDigit(identifier.charAt(0))
            ? "_" + identifier
            : identifier;
    return IntStream.range(0, (int) binding.getComponentCount())
        .mapToObj(component -> base + binding.getComponentSuffix(component))
        .toList();
  }

  private static boolean isReserved(String name) {
    return RESERVED_NAMES.contains(name);
  }
}
