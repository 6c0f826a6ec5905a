package io.kelvin.ingest.cf;

import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PositionSampler;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.FileDescription.Skipped;
import io.kelvin.ingest.cf.VariableSelector.Selection;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.CellBoundaries;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.PlatformAttributes;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TilePlan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** The coordinates, time and variables that a NetCDF or HDF5 file contributes to its tile. */
public final class CfTilePlan implements TilePlan {
  private final ReadingSpace space;
  private final Shape shape;
  private final TimeRule timeRule;

  /** The degrees in one unit of the stored latitude. */
  private final double latitudeFactor;

  private final List<Selection> selections;
  private final Map<SourceVariable, ColumnReader> readers = new LinkedHashMap<>();
  private final Optional<GeographicDatum> datum;
  private final FileDescription description;
  private final ComponentLabels componentLabels;
  private final Function<SourceVariable, double[]> decoder;
  private final Supplier<Map<String, Long>> coordinateHasher;
  private final Supplier<Optional<CellBoundaries>> boundaryFinder;

  /** Plans to read {@code container} by {@code layout}, a result of {@link LayoutResolver}. */
  public CfTilePlan(Container container, String fileName, Layout layout, LayoutRequest request) {
    CfFile file = new CfFile(container, fileName, layout.options());
    VariableCatalog catalog = file.getCatalog();
    FileConventions conventions = file.getConventions();
    Overrides overrides = file.getOverrides();
    decoder = file::decode;
    List<String> warnings = new ArrayList<>();
    List<Skipped> skipped = new ArrayList<>();
    container
        .unreadable()
        .forEach(object -> skipped.add(new Skipped(object.path(), object.reason())));
    Geolocation geolocation = new PositionVariables(file).resolvePair(layout.options());
    ReadingSpace positions = ReadingSpace.create(geolocation, catalog);
    VariableOwners owners = new VariableOwners(file, positions);
    TimeRules rules = new TimeRules(file, positions, layout.calendar());
    String time = layout.options().time();
    timeRule =
        time == null
            ? TimeRule.create("none, as there are no readings", List.of(), _ -> Double.NaN)
            : rules.createRule(TimeExpression.parse(time));
    space = timeRule.extendSpace(positions);
    shape = space.createShape();
    selections =
        new VariableSelector(
                catalog,
                space,
                owners,
                TimeLinks.create(file, positions, owners).findOwnTimes(timeRule, rules),
                skipped,
                warnings)
            .select(file.getRequested(), findCoordinates(geolocation, timeRule));
    if (file.getRequested().isEmpty()) {
      UnlocatedMeasurements.check(catalog, space, owners, warnings);
      checkAnyMeasurement(file, container, skipped);
    }
    List<SourceVariable> inputs = new ArrayList<>(List.of(geolocation.lat(), geolocation.lon()));
    inputs.addAll(timeRule.inputs());
    for (SourceVariable input : inputs) {
      boolean isWholeTime =
          time != null
              && timeRule.inputs().indexOf(input) == 0
              && !TimeExpression.parse(time).hasRole(Role.OFFSET)
              && (timeRule.inputs().size() == 1 || TimeExpression.parse(time).hasRole(Role.TIME));
      if (time != null && layout.calendar() == null && !time.contains("=")) {
        JulianTimes.checkVariable(input, request);
      }
      SourceVariable decoded =
          isWholeTime ? TimeBounds.centerTimes(input, catalog, decoder) : input;
      readers.put(input, ColumnReader.create(decoded, 1, conventions, overrides, true));
    }
    latitudeFactor = AngleUnits.getDegreesPerUnit(geolocation.lat(), overrides);
    double longitudeFactor = AngleUnits.getDegreesPerUnit(geolocation.lon(), overrides);
    readers.put(geolocation.lat(), getReader(geolocation.lat()).multiplyValues(latitudeFactor));
    readers.put(geolocation.lon(), getReader(geolocation.lon()).multiplyValues(longitudeFactor));
    datum =
        GeographicDatum.find(
            container,
            geolocation,
            selections.stream().map(selection -> selection.binding().variable()).toList(),
            overrides);
    for (Selection selection : selections) {
      readers.computeIfAbsent(
          selection.binding().variable(),
          variable ->
              ColumnReader.create(
                  CopiedPacking.addAttributes(
                      JpssPacking.addAttributes(variable, catalog, overrides),
                      catalog.getFileAttributes(),
                      layout,
                      overrides,
                      request),
                  selection.names().size(),
                  conventions,
                  overrides,
                  false));
    }

    Function<SourceVariable, ColumnReader> coordinateReaders =
        variable -> ColumnReader.create(variable, 1, conventions, overrides, true);
    boundaryFinder =
        () ->
            CfBoundaries.find(
                    catalog,
                    space,
                    (bounds, coordinate) ->
                        coordinateReaders
                            .apply(bounds)
                            .multiplyValues(
                                AngleUnits.getDegreesPerUnit(
                                    bounds.getUnits().isEmpty() ? coordinate : bounds, overrides)))
                .or(
                    () ->
                        ProjectedGrid.findGrid(catalog, overrides)
                            .flatMap(
                                grid -> RasterBoundaries.find(grid, space, coordinateReaders)));
    addDimensionWarnings(warnings);
    description = createDescription(container.format(), skipped, warnings);
    componentLabels = new ComponentLabels(container, catalog, decoder);
    coordinateHasher =
        () -> {
          Attributes attributes = container.groupAttributes().getFirst().get();
          Map<String, Long> hashes =
              PlatformAttributes.hashAttributes(
                  attributes, layout.granuleKey(), geolocation.lat().getGroupPath());
          hashes.putAll(
              new ExtraCoordinates(space, selections, attributes)
                  .hashCoordinates(container, catalog, inputs, decoder));
          return hashes;
        };
  }

  /** Throws if the file has arrays of measurements, and at most their coordinates are selected. */
  private void checkAnyMeasurement(CfFile file, Container container, List<Skipped> skipped) {
    List<SourceVariable> measurements = file.findMeasurements();
    Set<String> paths = new HashSet<>();
    measurements.stream()
        .filter(variable -> variable.getElementCount() > 1)
        .forEach(variable -> paths.add(variable.path()));
    container.unreadable().stream()
        .filter(object -> object.text() == null && object.attributes().contains("units"))
        .forEach(object -> paths.add(object.path()));
    List<String> reasons =
        skipped.stream()
            .filter(variable -> paths.contains(variable.path()))
            .map(variable -> "%s (%s)".formatted(variable.path(), variable.reason()))
            .toList();
    Set<String> skippedPaths = new HashSet<>();
    skipped.forEach(variable -> skippedPaths.add(variable.path()));
    List<SourceVariable> skippedMeasurements =
        measurements.stream().filter(variable -> skippedPaths.contains(variable.path())).toList();
    if (!space.isEmpty()
        && !reasons.isEmpty()
        && selections.stream()
            .map(Selection::binding)
            .filter(binding -> binding.hasAnyAxis() || space.dimensions().isEmpty())
            .map(Binding::variable)
            .filter(measurements::contains)
            .allMatch(
                selected ->
                    skippedMeasurements.stream()
                        .anyMatch(
                            variable -> VariableCatalog.listsCoordinate(variable, selected)))) {
      throw Failures.createInvalid(
          "every measurement would be skipped with %s: %s; select others with --lat, --time or --variables, or give --variables %s for a tile of only positions"
              .formatted(
                  space.geolocation(), Failures.formatList(reasons), space.geolocation().lat()));
    }
  }

  /** Returns the variables that become the tile's coordinates instead of its variables. */
  private static Set<SourceVariable> findCoordinates(Geolocation geolocation, TimeRule rule) {
    Set<SourceVariable> coordinates = new HashSet<>(List.of(geolocation.lat(), geolocation.lon()));
    rule.inputs().stream()
        .filter(input -> rule.inputs().size() == 1 || input.getName().equals("time"))
        .forEach(coordinates::add);
    return coordinates;
  }

  /** Returns the readings' count, ranges and variables, by which a user tells layouts apart. */
  String describeEffect() {
    ReadingValues values = new ReadingValues(decoder);
    DoubleSummaryStatistics lats =
        values.streamValid(space, TimeRule.ofValues(space.geolocation().lat())).summaryStatistics();
    DoubleSummaryStatistics times = values.streamValid(space, timeRule).summaryStatistics();
    return "%d readings, %s, %s; variables: %s"
        .formatted(
            shape.getReadingCount(),
            times.getCount() == 0
                ? "no valid time"
                : "from %s to %s"
                    .formatted(
                        Instant.ofEpochMilli((long) times.getMin()),
                        Instant.ofEpochMilli((long) times.getMax())),
            lats.getCount() == 0
                ? "no valid latitude"
                : "at latitudes %s to %s"
                    .formatted(
                        (float) (lats.getMin() * latitudeFactor),
                        (float) (lats.getMax() * latitudeFactor)),
            Failures.formatList(
                selections.stream()
                    .map(selection -> selection.binding().variable().getName())
                    .toList()));
  }

  @Override
  public FileDescription getDescription() {
    return description;
  }

  /** The bounds of another datum are ignored, since the positions are shifted and they are not. */
  @Override
  public Optional<CellBoundaries> findBoundaries() {
    return datum.isPresent() ? Optional.empty() : boundaryFinder.get();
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
    if (latitudeFactor != 1) {
      AngleUnits.checkRadians(space.geolocation().lat(), lat);
    }
    TileData tile =
        new TileData(
            shape,
            PositionLimits.clampLatitudes(lat, space),
            PositionLimits.wrapLongitudes(lon, space),
            timeRule.evaluate(shape, timeInputs),
            variables);
    PositionLimits.checkLongitudes(space.geolocation().lon(), lon, tile);
    return datum.map(stated -> stated.shiftPositions(tile)).orElse(tile);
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
        PositionSampler.createSample(data, lat.getGroupPath()),
        VariableDeclarations.findAll(selections, componentLabels));
  }

  @Override
  public List<String> findUnlabelledVariables(Set<String> componentNames) {
    return new VariableRoles(selections).findUnlabelledVariables(componentNames, componentLabels);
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
    double arrayBytes = datum.map(stated -> stated.estimateHeapBytes(space)).orElse(0L);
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
