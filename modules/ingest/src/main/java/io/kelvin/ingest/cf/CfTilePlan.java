package io.kelvin.ingest.cf;

import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PositionSampler;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.FileDescription.Skipped;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.cf.VariableSelector.Selection;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.PlatformAttributes;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TilePlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** The coordinates, time and variables that a NetCDF or HDF5 file contributes to its tile. */
public final class CfTilePlan implements TilePlan {
  private final ReadingSpace space;
  private final Shape shape;
  private final TimeRule timeRule;
  private final List<Selection> selections;
  private final Map<SourceVariable, ColumnReader> readers = new LinkedHashMap<>();
  private final FileDescription description;
  private final ComponentLabels componentLabels;
  private final Supplier<Map<String, Long>> coordinateHasher;

  public CfTilePlan(Container container, String fileName, IngestOptions options) {
    FileConventions conventions = new FileConventions(container.groupAttributes().getFirst().get());
    VariableCatalog stored = new VariableCatalog(container);
    List<String> warnings = new ArrayList<>();
    List<Skipped> skipped = new ArrayList<>();
    container
        .unreadable()
        .forEach(object -> skipped.add(new Skipped(object.path(), object.reason())));
    Overrides overrides = new Overrides(options, (flag, name) -> stored.resolve(flag, name).path());

    Function<SourceVariable, double[]> decoder =
        variable ->
            ColumnReader.create(variable, 1, conventions, overrides, true).read().decodeValues();
    VariableCatalog catalog =
        new VariableCatalog(
            RaggedArrays.expand(
                TiePoints.interpolate(container, decoder),
                resolveVariables(stored, options),
                decoder));
    List<SourceVariable> requested = resolveVariables(catalog, options);
    GeolocationFinder finder = new GeolocationFinder(catalog);
    Geolocation geolocation = finder.choose(options, requested, overrides);
    ReadingSpace extended = ReadingSpace.create(geolocation, catalog);
    extended.checkCoordinates();
    boolean hasCoordinateFlag = options.lat() != null || options.lon() != null;
    OtherGeolocations otherGeolocations =
        new OtherGeolocations(catalog, geolocation, finder.findAll(), hasCoordinateFlag);
    TimeFinder timeFinder =
        new TimeFinder(container, catalog, extended, fileName, otherGeolocations, decoder);
    Function<TimeRule, List<SourceVariable>> trialSelector =
        rule ->
            new VariableSelector(
                    catalog,
                    rule.extendSpace(extended),
                    otherGeolocations,
                    Map.of(),
                    new ArrayList<>(),
                    new ArrayList<>())
                .select(requested, findCoordinates(geolocation, rule), hasCoordinateFlag).stream()
                    .map(selection -> selection.binding().variable())
                    .toList();
    timeRule = timeFinder.find(options.time(), trialSelector);
    space = timeRule.extendSpace(extended);
    shape = space.createShape();

    // --time overrides the own time of requested variables, or of all if none has the named time.
    Map<SourceVariable, SourceVariable> otherTimes =
        options.time() != null && requested.isEmpty()
            ? timeFinder.findOtherTimes(timeRule)
            : Map.of();
    if (!otherTimes.isEmpty()
        && !timeFinder.hasOtherMeasurement(timeRule, trialSelector.apply(timeRule), otherTimes)) {
      otherTimes = Map.of();
    }
    VariableSelector selector =
        new VariableSelector(catalog, space, otherGeolocations, otherTimes, skipped, warnings);
    selections =
        selector.select(requested, findCoordinates(geolocation, timeRule), hasCoordinateFlag);
    if (hasCoordinateFlag && options.time() == null && geolocation.hasSinglePosition()) {
      checkNoStepsAsComponents(catalog, selections, finder.findAll());
    }
    if (requested.isEmpty()) {
      List<SourceVariable> series =
          hasCoordinateFlag ? otherGeolocations.findAmbiguousSeries() : List.of();
      if (!series.isEmpty()) {
        throw Failures.createInvalid(
            "the file does not state whether %s locates %s; give --variables with the variables at that pair, and --time with their time"
                .formatted(geolocation, Failures.formatList(series)));
      }
      UnlocatedMeasurements.check(catalog, space, otherGeolocations, warnings);
    }

    List<SourceVariable> inputs = new ArrayList<>(List.of(geolocation.lat(), geolocation.lon()));
    inputs.addAll(timeRule.inputs());
    inputs.forEach(
        input -> readers.put(input, ColumnReader.create(input, 1, conventions, overrides, true)));
    for (Selection selection : selections) {
      readers.computeIfAbsent(
          selection.binding().variable(),
          variable ->
              ColumnReader.create(
                  JpssPacking.addAttributes(variable, catalog, overrides),
                  selection.names().size(),
                  conventions,
                  overrides,
                  false));
    }

    List<SourceVariable> excluded = otherGeolocations.findSameShapeMeasurements();
    if (requested.isEmpty()
        && !otherGeolocations.getAll().isEmpty()
        && (options.lat() == null || !excluded.isEmpty())) {
      warnings.add(
          "used "
              + geolocation
              + "; the file also has "
              + Failures.formatList(otherGeolocations.getAll())
              + (excluded.isEmpty()
                  ? ""
                  : "; skipped %s; give --variables to ingest them, and also %s if those are their positions"
                      .formatted(Failures.formatList(excluded), geolocation)));
    }
    addDimensionWarnings(warnings);
    description = createDescription(container.format(), skipped, warnings);
    componentLabels = new ComponentLabels(container, catalog, decoder);
    coordinateHasher =
        () -> {
          Attributes attributes = container.groupAttributes().getFirst().get();
          Map<String, Long> hashes = PlatformAttributes.hashAttributes(attributes);
          hashes.putAll(
              new ExtraCoordinates(space, selections, attributes)
                  .hashCoordinates(container, catalog, inputs, decoder));
          return hashes;
        };
  }

  /** Returns the variables that become the tile's coordinates instead of its variables. */
  private static Set<SourceVariable> findCoordinates(Geolocation geolocation, TimeRule rule) {
    Set<SourceVariable> coordinates = new HashSet<>(List.of(geolocation.lat(), geolocation.lon()));
    rule.inputs().stream()
        .filter(input -> rule.inputs().size() == 1 || input.getName().equals("time"))
        .forEach(coordinates::add);
    return coordinates;
  }

  /** Returns whether the times of the readings depend on a start time in an attribute. */
  public boolean usesStartAttribute() {
    return timeRule.usesStartAttribute();
  }

  /** Throws if the time steps of one of {@code pairs} would become components of a variable. */
  private static void checkNoStepsAsComponents(
      VariableCatalog catalog, List<Selection> selections, List<Geolocation> pairs) {
    for (SourceVariable time : catalog.findAll(TimeUnits::isAbsolute)) {
      if (time.getElementCount() <= 1
          || pairs.stream().noneMatch(pair -> pair.lat().dimensions().equals(time.dimensions()))) {
        continue;
      }
      for (Selection selection : selections) {
        if (selection.binding().getExtraDimensions().containsAll(time.dimensions())) {
          throw Failures.createInvalid(
              "the time is ambiguous: %s varies along %s; give --time %2$s for a reading per step, or --time with a single time for a component per step"
                  .formatted(selection.binding().variable(), time));
        }
      }
    }
  }

  @Override
  public FileDescription getDescription() {
    return description;
  }

  @Override
  public TileData read() {
    Map<SourceVariable, PackedColumn> columns = new HashMap<>();
    List<PackedColumn> timeInputs =
        timeRule.inputs().stream()
            .map(input -> readView(space.bind(input), 0, "time", columns))
            .toList();
    List<PackedColumn> variables = new ArrayList<>();
    for (Selection selection : selections) {
      for (int component = 0; component < selection.names().size(); component++) {
        variables.add(
            readView(selection.binding(), component, selection.names().get(component), columns));
      }
    }
    PackedColumn lat = readView(space.bind(space.geolocation().lat()), 0, "lat", columns);
    PackedColumn lon = readView(space.bind(space.geolocation().lon()), 0, "lon", columns);
    return new TileData(
        shape,
        lat,
        LongitudeAxis.isAxis(space) ? LongitudeAxis.wrap(lon) : lon,
        timeRule.evaluate(shape, timeInputs),
        variables);
  }

  @Override
  public TileMetadata readMetadata(TileData data) {
    SourceVariable lat = space.geolocation().lat();
    VariableRoles roles = new VariableRoles(selections);
    Set<String> auxiliaryNames = roles.findAuxiliaryNames(timeRule.inputs());
    return new TileMetadata(
        roles.findSources(lat, componentLabels, auxiliaryNames),
        auxiliaryNames,
        coordinateHasher.get(),
        Set.of(),
        PositionSampler.createSample(data, lat.getGroupPath()));
  }

  @Override
  public List<String> findUnlabelledVariables(Set<String> componentNames) {
    return new VariableRoles(selections).findUnlabelledVariables(componentNames, componentLabels);
  }

  private static List<SourceVariable> resolveVariables(
      VariableCatalog catalog, IngestOptions options) {
    return options.variables().stream().map(name -> catalog.resolve("--variables", name)).toList();
  }

  private PackedColumn readView(
      Binding binding, int component, String name, Map<SourceVariable, PackedColumn> cache) {
    PackedColumn whole =
        cache.computeIfAbsent(binding.variable(), variable -> getReader(variable).read());
    return binding.createView(
        getReader(binding.variable()).selectPacking(whole, component), component, name);
  }

  private ColumnReader getReader(SourceVariable variable) {
    return Objects.requireNonNull(readers.get(variable));
  }

  private void addDimensionWarnings(List<String> warnings) {
    List<SourceVariable> matchedByOrder =
        readers.keySet().stream()
            .filter(variable -> space.bind(variable).isMatchedByOrder())
            .toList();
    if (!matchedByOrder.isEmpty()) {
      warnings.add(
          "dimensions without names have equal lengths; took them in the order of rows, then columns, for "
              + Failures.formatList(matchedByOrder));
    }
    if (selections.isEmpty()) {
      warnings.add("no variable has the dimensions " + space.dimensions() + " of the coordinates");
    }
  }

  private FileDescription createDescription(
      String format, List<Skipped> skipped, List<String> warnings) {
    List<FileDescription.Variable> variables = new ArrayList<>();
    for (Selection selection : selections) {
      ColumnReader reader = getReader(selection.binding().variable());
      String dataType = reader.type().name().toLowerCase(Locale.ROOT);
      for (String name : selection.names()) {
        variables.add(
            new FileDescription.Variable(
                name, reader.variable().path(), dataType, reader.getUnits()));
      }
    }
    int horizontalRank = space.dimensions().size() - space.timeRank();
    return new FileDescription(
        format,
        space.isGrid() ? "grid" : horizontalRank > 1 ? "swath" : "points",
        space.dimensions().stream().map(Dimension::length).toList(),
        shape.getReadingCount(),
        space.geolocation().lat().path(),
        space.geolocation().lon().path(),
        timeRule.description(),
        List.copyOf(variables),
        List.copyOf(skipped),
        List.copyOf(warnings),
        estimateHeapBytes());
  }

  private long estimateHeapBytes() {
    double arrayBytes = 0;
    double bufferBytes = 0;
    for (ColumnReader reader : readers.values()) {
      SourceVariable variable = reader.variable();
      Binding binding = space.bind(variable);
      double copyCount =
          binding.needsCopy() ? (double) binding.getComponentCount() * shape.getReadingCount() : 0;
      arrayBytes += reader.getByteCount() + copyCount * reader.type().getByteCount();
      bufferBytes =
          Math.max(
              bufferBytes, variable.storage().getBufferBytes() + variable.getElementCount() / 8.0);
    }
    double timeCount = 1;
    for (SourceVariable input : timeRule.inputs()) {
      double elementCount =
          space.bind(input).needsCopy() ? shape.getReadingCount() : input.getElementCount();
      arrayBytes += elementCount * Double.BYTES;
      timeCount = Math.min(timeCount * elementCount, shape.getReadingCount());
    }
    return (long) (arrayBytes + bufferBytes + timeCount * Long.BYTES);
  }
}
