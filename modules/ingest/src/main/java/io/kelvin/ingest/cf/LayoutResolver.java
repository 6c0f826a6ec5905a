package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.VariableKeys;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.FileTraits;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Profile;
import io.kelvin.ingest.layout.Resolution;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.CopiedScaling;
import io.kelvin.ingest.source.GdalSeries;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Resolves the layout of a NetCDF or HDF5 file from options, saved layouts, profiles and
 * declarations. It never ranks interpretations: if several give different readings, it refuses.
 */
public final class LayoutResolver {
  private final Container container;
  private final String fileName;
  private final LayoutRequest request;
  private final FileTraits traits;
  private final VariableKeys keys;

  /** The flags over the layout file. */
  private final Layout userOptions;

  public LayoutResolver(Container container, String fileName, LayoutRequest request) {
    this.container = container;
    this.fileName = fileName;
    this.request = request;
    traits = FileTraits.fromContainer(container, fileName);
    List<Layout> layers = new ArrayList<>(request.savedLayouts());
    layers.addAll(List.of(request.flags(), request.layoutFile()));
    keys = OptionKeys.createKeys(container, traits, layers);
    userOptions = request.mergeLayers(Layout.EMPTY, keys);
  }

  /** Applies the newest saved layout that settles the file, or none if none suits it. */
  public Resolution resolve() {
    KelvinException firstRefusal = null;
    for (Layout saved : request.findSavedLayouts(traits)) {
      if (suits(saved, addSourceTime(userOptions)) && hasSameDeclarations(saved)) {
        request.checkFillValuesAreReplaceable(saved, keys);
        try {
          return resolve(saved);
        } catch (KelvinException refusal) {
          firstRefusal = firstRefusal == null ? refusal : firstRefusal;
        }
      }
    }
    if (firstRefusal != null) {
      throw firstRefusal;
    }
    request.savedLayouts().stream()
        .filter(saved -> !Layout.GEOTIFF.equals(saved.format()))
        .forEach(this::checkNoPackingIsLost);
    return resolve(Layout.EMPTY);
  }

  /** Throws if {@code saved}, which does not apply, has the packing of a variable of this file. */
  private void checkNoPackingIsLost(Layout saved) {
    IngestOptions flags = userOptions.options();
    IngestOptions packing =
        request
            .removeReplacedFillValues(saved, keys)
            .options()
            .selectOmittedPacking(
                flags, keys, key -> key.equals(IngestOptions.ALL_VARIABLES) || traits.hasPath(key));
    if (!packing.hasPacking()) {
      return;
    }
    CfFile file = new CfFile(container, fileName, flags);
    packing = ReplacedDeclarations.removeCoveredPacking(file, packing);
    if (!packing.fillValues().isEmpty()
        || ReplacedDeclarations.hasUndeclaredScaling(file, packing)
        || ReplacedDeclarations.listDeclarations(file, packing).stream()
            .anyMatch(saved::isOverridden)) {
      throw request.createPackingRefusal(packing);
    }
  }

  /** Returns whether {@code saved} replaces only declarations that it was saved for. */
  private boolean hasSameDeclarations(Layout saved) {
    IngestOptions flags = userOptions.options();
    IngestOptions options = addSourceTime(request.mergeLayers(saved, keys)).options();
    try {
      CfFile file = new CfFile(container, fileName, options);
      Set<String> replaced = ReplacedDeclarations.listDeclarations(file, options);
      replaced.removeAll(ReplacedDeclarations.listDeclarations(file, flags));
      boolean needsStart =
          options.time() != null && TimeExpression.parse(options.time()).hasStart();
      return replaced.stream().allMatch(saved::isOverridden)
          && (!needsStart || file.findUsableStart().isPresent());
    } catch (KelvinException _) {
      return false;
    }
  }

  private Resolution resolve(Layout saved) {
    Layout merged = request.mergeLayers(saved, keys);
    Layout stated = addSourceTime(merged);
    Layout layout = addProfile(stated);
    CfFile file = new CfFile(container, fileName, layout.options());
    Choice<Layout> positions = choosePosition(file, layout);
    if (!positions.isSettled()) {
      throw createRefusal(stated, positions);
    }
    // A profile's time applies only if it fits the pair.
    Layout positioned = positions.candidates().getFirst().withDefaults(stated);
    Layout located = addProfile(positioned);
    Readings readings = new Readings(file, located, Profile.hasMidnightReference(traits));
    Choice<Layout> times = readings.chooseTime(stated, addSourceTime(userOptions));
    if (!times.isSettled()) {
      throw createRefusal(stated, times);
    }
    Layout complete = times.candidates().getFirst().withDefaults(located);
    if (stated.options().time() == null
        && complete.options().time() != null
        && TimeExpression.parse(complete.options().time()).hasStart()) {
      GdalSeries.checkStart(file.getCatalog().getFileAttributes(), fileName, request);
    }
    return Resolution.create(complete, merged, Layout.NETCDF, readings.listAlternatives(stated))
        .withSources(request.listSources(saved, traits, profile -> suits(profile, positioned)));
  }

  /** The source's time overrides a saved one and every alternative, as a flag does. */
  private Layout addSourceTime(Layout layout) {
    String time = request.findSourceTime(Layout.NETCDF);
    return time == null ? layout : layout.withOptions(layout.options().withTime(time));
  }

  private Layout addProfile(Layout stated) {
    Layout profile = LayoutRequest.findProfileLayout(traits, layout -> suits(layout, stated));
    Layout layout = stated.withDefaults(profile);
    String time = stated.options().time();
    String profileTime = profile.options().time();
    return time != null && profileTime != null && TimeExpression.parse(profileTime).hasPart(time)
        ? layout.withOptions(layout.options().withTime(profileTime))
        : layout;
  }

  /** Returns whether the pair and the time of {@code layout} fit what {@code stated} selects. */
  private boolean suits(Layout layout, Layout stated) {
    IngestOptions options = stated.options().withDefaults(layout.options(), keys);
    if (!options.hasPosition()) {
      return true;
    }
    try {
      CfFile file = new CfFile(container, fileName, options);
      PositionVariables positions = new PositionVariables(file);
      Geolocation pair = positions.resolvePair(options);
      ReadingSpace space = ReadingSpace.create(pair, file.getCatalog());
      if (layout.options().time() != null && stated.options().time() == null) {
        TimeRules rules = new TimeRules(file, space, null);
        TimeExpression.parse(layout.options().time())
            .listVariableOperands()
            .forEach(rules::resolve);
      }
      if (!layout.options().hasPosition()) {
        return true;
      } else if (stated.options().hasPosition()) {
        return positions.resolvePair(layout.options()).equals(pair);
      }
      VariableOwners owners = new VariableOwners(file, space);
      return stated.options().variables().isEmpty()
          || file.getRequested().stream()
              .allMatch(variable -> owners.findOwner(variable).isEmpty());
    } catch (KelvinException _) {
      return false;
    }
  }

  private Choice<Layout> choosePosition(CfFile file, Layout layout) {
    if (userOptions.options().hasPosition()) {
      return Choice.of(Layout.EMPTY);
    }
    PositionAlternatives alternatives = new PositionAlternatives(file, layout);
    Choice<Geolocation> pairs =
        layout.options().hasPosition()
            ? alternatives.checkStated(new PositionVariables(file).resolvePair(layout.options()))
            : alternatives.findDeclared();
    if (pairs.isSettled() && layout.options().hasPosition()) {
      return Choice.of(Layout.EMPTY);
    }
    return pairs.map(
        pair ->
            Layout.fromOptions(
                alternatives.isComputed(pair)
                    ? IngestOptions.DEFAULTS.withPosition(Layout.GRID_MAPPING, Layout.GRID_MAPPING)
                    : IngestOptions.DEFAULTS.withPosition(pair.lat().path(), pair.lon().path())));
  }

  /** The readings at the pair of a layout. */
  private static final class Readings {
    private final CfFile file;
    private final Layout layout;
    private final ReadingSpace space;
    private final VariableOwners owners;
    private final TimeAlternatives times;
    private final boolean hasMidnightReference;

    Readings(CfFile file, Layout layout, boolean hasMidnightReference) {
      this.hasMidnightReference = hasMidnightReference;
      this.file = file;
      this.layout = layout;
      space =
          ReadingSpace.create(
              new PositionVariables(file).resolvePair(layout.options()), file.getCatalog());
      space.checkCoordinates();
      owners = new VariableOwners(file, space);
      times = new TimeAlternatives(file, space, owners, layout);
    }

    /** The time of {@code options} overrides every alternative; any other only those it lists. */
    Choice<Layout> chooseTime(Layout stated, Layout options) {
      String time = layout.options().time();
      if (space.isEmpty() && time == null) {
        return Choice.of(Layout.EMPTY);
      }
      Choice<TimeExpression> choice =
          time == null ? times.findDeclared() : times.complete(TimeExpression.parse(time));
      if (choice.isSettled()
          && time != null
          && options.options().time() == null
          && !space.isEmpty()) {
        boolean isFromProfile = stated.options().time() == null;
        choice =
            times.checkStated(
                choice.candidates().getFirst(),
                isFromProfile,
                isFromProfile && hasMidnightReference);
      }
      if (choice.isSettled() && time == null && hasMidnightReference) {
        choice = times.checkMissingOffsets(choice.candidates().getFirst());
      }
      if (choice.isSettled() && time == null) {
        choice = new TimePeriods(file, space).checkDeclared(choice.candidates().getFirst());
      }
      return choice.isSettled() && time == null
          ? checkRecord(choice.candidates().getFirst())
          : choice.map(Readings::createTimeLayout);
    }

    private List<SourceVariable> resolveInputs(TimeExpression time) {
      return time.listPaths().stream()
          .map(path -> file.resolveTime(path, space.geolocation().lat()))
          .toList();
    }

    private static Layout createTimeLayout(TimeExpression time) {
      return Layout.fromOptions(IngestOptions.DEFAULTS.withTime(time.toString()));
    }

    /** Refuses to repeat a record at a single position at the times of another pair's track. */
    private Choice<Layout> checkRecord(TimeExpression time) {
      if (space.geolocation().isScalar()
          && file.getRequested().isEmpty()
          && PixelSelection.find(file.getCatalog()).isEmpty()) {
        List<SourceVariable> inputs = resolveInputs(time);
        for (Geolocation track : owners.getTracks()) {
          Map<Boolean, List<String>> byKind =
              TimeLinks.create(file, space, owners).measurements().stream()
                  .filter(variable -> !file.getCatalog().isListedAsCoordinate(variable))
                  .collect(
                      Collectors.partitioningBy(
                          track::sharesDimension,
                          Collectors.mapping(SourceVariable::path, Collectors.toList())));
          if (inputs.stream().anyMatch(track::sharesDimension)
              && !byKind.containsValue(List.of())) {
            return new Choice<>(
                byKind.values().stream()
                    .map(paths -> Layout.fromOptions(IngestOptions.DEFAULTS.withVariables(paths)))
                    .toList(),
                "the variables are ambiguous: the file has a record at %s, and a series along %s"
                    .formatted(space.geolocation().lat(), track.lat()));
          }
        }
      }
      return Choice.of(createTimeLayout(time));
    }

    /** Returns the alternatives that the position and the time of {@code stated} override. */
    List<String> listAlternatives(Layout stated) {
      List<String> paths =
          new ArrayList<>(ReplacedDeclarations.listDeclarations(file, stated.options()));
      if (stated.options().hasPosition()) {
        new PositionVariables(file).findAll().forEach(pair -> paths.add(pair.lat().path()));
        paths.remove(space.geolocation().lat().path());
      }
      String time = stated.options().time();
      if (time != null && !TimeExpression.parse(time).hasInstant()) {
        paths.addAll(times.listAlternatives());
        resolveInputs(TimeExpression.parse(time)).forEach(input -> paths.remove(input.path()));
      }
      return paths;
    }
  }

  private KelvinException createRefusal(Layout stated, Choice<Layout> choice) {
    List<Candidate> candidates = new ArrayList<>();
    choice.candidates().forEach(selection -> addCandidates(stated, selection, candidates));
    return request.createRefusal(Objects.requireNonNull(choice.problem()), candidates);
  }

  /** Adds {@code selection} with its effect, or its refinements if it leaves a further choice. */
  private void addCandidates(Layout stated, Layout selection, List<Candidate> candidates) {
    if (candidates.size() > LayoutRequest.MAX_PRINTED_CANDIDATE_COUNT) {
      return;
    }
    try {
      Layout extended = selection.withDefaults(stated);
      Layout layout = addProfile(extended);
      CfFile file = new CfFile(container, fileName, layout.options());
      if (!layout.options().hasPosition()) {
        layout =
            addProfile(choosePosition(file, layout).candidates().getFirst().withDefaults(extended));
      }
      Choice<Layout> times =
          new Readings(file, layout, Profile.hasMidnightReference(traits))
              .chooseTime(extended, selection.withDefaults(addSourceTime(userOptions)));
      if (times.isSettled()) {
        Layout complete = times.candidates().getFirst().withDefaults(layout);
        candidates.add(
            new Candidate(
                selection,
                new CfTilePlan(
                        container,
                        fileName,
                        complete.withCopiedScaling(CopiedScaling.IGNORE),
                        request)
                    .describeEffect()));
      } else if (times.candidates().isEmpty() || selection.options().time() != null) {
        candidates.add(new Candidate(selection, "needs further options: " + times.problem()));
      } else {
        times
            .candidates()
            .forEach(time -> addCandidates(stated, time.withDefaults(selection), candidates));
      }
    } catch (KelvinException failure) {
      candidates.add(new Candidate(selection, "needs further options: " + failure.getMessage()));
    }
  }
}
