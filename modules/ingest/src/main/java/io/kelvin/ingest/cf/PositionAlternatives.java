package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;
import static io.kelvin.ingest.cf.VariableCatalog.prefer;

import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Enumerates the pairs that could locate the measurements, and dismisses those that do not. */
final class PositionAlternatives {
  private final CfFile file;
  private final VariableCatalog catalog;
  private final PositionVariables positions;
  private final Layout layout;
  private final List<Geolocation> storedPairs;
  private final List<SourceVariable> measurements;
  private final Map<Geolocation, ReadingSpace> spaces = new HashMap<>();

  PositionAlternatives(CfFile file, Layout layout) {
    this.file = file;
    this.layout = layout;
    catalog = file.getCatalog();
    positions = new PositionVariables(file);
    storedPairs = positions.findAll();
    boolean locatesRequested =
        storedPairs.stream()
            .filter(pair -> !pair.isScalar() || !pair.isExempt())
            .anyMatch(pair -> file.getRequested().stream().anyMatch(one -> spans(one, pair)));
    measurements = locatesRequested ? file.getRequested() : file.findMeasurements();
  }

  /** Returns {@code stated}, unless the file has an alternative that the layout does not list. */
  Choice<Geolocation> checkStated(Geolocation stated) {
    return checkRivals(stated, storedPairs);
  }

  private Choice<Geolocation> checkRivals(Geolocation stated, List<Geolocation> pairs) {
    List<Geolocation> rivals = findRivals(stated, pairs);
    return rivals.isEmpty()
        ? Choice.of(stated)
        : createAmbiguity(Stream.concat(Stream.of(stated), rivals.stream()).toList());
  }

  /** Returns the declared pair that leaves no alternative, or else all candidates. */
  Choice<Geolocation> findDeclared() {
    List<Geolocation> pairs = storedPairs;
    Overrides overrides = file.getOverrides();
    Optional<PixelSelection> selection = PixelSelection.find(catalog);
    if (selection.isPresent()) {
      PixelSelection pixels = selection.get();
      List<Geolocation> stored =
          pairs.stream()
              .filter(pair -> pixels.isLocatedBy(pair, catalog))
              .filter(pair -> !pixels.isRadarSite(pair, catalog, overrides))
              .toList();
      if (!stored.isEmpty()) {
        List<Geolocation> consistent = pixels.selectConsistentPairs(stored, catalog, overrides);
        pairs =
            prefer(
                pairs,
                pair ->
                    !pair.isPlatformPosition() && (!pair.isScalar() || consistent.contains(pair)));
      } else if (file.getRequested().isEmpty() || pixels.hasAnyVariable(file.getRequested())) {
        return Choice.of(pixels.computePositions(catalog, overrides));
      }
    } else if (pairs.stream().allMatch(Geolocation::isScalar)
        || ProjectedGrid.hasUnlocatedVariable(catalog, pairs, file.getRequested())) {
      Optional<Geolocation> computed = ProjectedGrid.find(catalog, overrides);
      if (computed.isPresent()) {
        // The axes of a rotated raster are inputs of the computed pair.
        return checkRivals(
            computed.get(),
            pairs.stream().filter(pair -> !pair.isAxisOf(computed.get().lat())).toList());
      }
    }
    if (pairs.isEmpty()) {
      catalog.findGridMappings().forEach(GridMapping::checkPrimeMeridian);
      throw positions.createMissingFailure();
    }
    return chooseStored(pairs);
  }

  private Choice<Geolocation> chooseStored(List<Geolocation> pairs) {
    List<Geolocation> candidates =
        prefer(pairs, pair -> measurements.stream().anyMatch(variable -> spans(variable, pair)));
    // An override does not exclude the pair of a requested variable.
    candidates =
        prefer(
            candidates,
            pair ->
                !layout.isOverridden(pair.lat().path())
                    || file.getRequested().stream().anyMatch(one -> isOwnPair(one, pair)));
    List<Geolocation> eligible = candidates;
    List<Geolocation> unrivalled =
        eligible.stream()
            .filter(pair -> positions.isDeclared(pair) || isSelectedByVariables())
            .filter(pair -> findRivals(pair, pairs).isEmpty())
            .filter(pair -> eligible.stream().allMatch(other -> isDismissed(other, pair)))
            .toList();
    if (unrivalled.isEmpty()
        || !unrivalled.stream().allMatch(pair -> areEqual(pair, unrivalled.getFirst()))) {
      return createAmbiguity(candidates);
    }
    // These give equal readings. The order only keeps a tile's bytes the same in every run.
    Geolocation pair =
        prefer(prefer(unrivalled, this::isListed), Geolocation::hasPlainNames).getFirst();
    positions.checkGridMapping(pair);
    return NominalAxes.findAbsentPair(pair, measurements, catalog)
        .map(problem -> new Choice<>(List.of(pair), problem))
        .orElseGet(() -> Choice.of(pair));
  }

  /** Returns whether the user has requested variables that no declared pair could locate. */
  private boolean isSelectedByVariables() {
    return !file.getRequested().isEmpty()
        && storedPairs.stream()
            .filter(pair -> positions.isDeclared(pair) && !pair.isScalar())
            .noneMatch(
                pair ->
                    file.getRequested().stream()
                        .anyMatch(
                            variable ->
                                spans(variable, pair)
                                    && variable
                                        .getGroupPath()
                                        .startsWith(pair.lat().getGroupPath())));
  }

  /** Returns whether no other pair is nearer to {@code variable}, or has more of its dimensions. */
  private boolean isOwnPair(SourceVariable variable, Geolocation pair) {
    return spans(variable, pair)
        && storedPairs.stream()
            .filter(other -> spans(variable, other) && !other.equals(pair))
            .allMatch(other -> pair.isNearer(variable, other) || isCoarser(other, pair));
  }

  private Choice<Geolocation> createAmbiguity(List<Geolocation> candidates) {
    String names = Failures.formatList(candidates.stream().map(Geolocation::lat).toList());
    return new Choice<>(
        candidates,
        candidates.size() == 1 && !positions.isDeclared(candidates.getFirst())
            ? "no attribute declares %s as a latitude".formatted(names)
            : "the coordinates are ambiguous: the file does not state which of %s locates its measurements"
                .formatted(names));
  }

  private List<Geolocation> findRivals(Geolocation chosen, List<Geolocation> pairs) {
    return pairs.stream()
        .filter(other -> !layout.isOverridden(other.lat().path()) && !isDismissed(other, chosen))
        .toList();
  }

  private boolean isDismissed(Geolocation other, Geolocation chosen) {
    if (other.equals(chosen)) {
      return true;
    }
    if (isRivalOfAxes(other, chosen)) {
      return false;
    }
    boolean isChosenLinked = measurements.stream().anyMatch(variable -> isLinked(variable, chosen));
    return measurements.stream()
            .filter(variable -> spans(variable, other))
            .allMatch(variable -> isSettled(variable, chosen, other, isChosenLinked))
        || (other.lat().getGroupPath().equals(chosen.lat().getGroupPath())
            && areEqual(chosen, other));
  }

  /**
   * Every grid has coordinate variables, so they are no choice against a declared pair that puts
   * the cells elsewhere. Only a measurement's {@code coordinates} are.
   */
  private boolean isRivalOfAxes(Geolocation other, Geolocation chosen) {
    return getSpace(chosen).isGrid()
        && !other.isExempt()
        && other.lat().dimensions().size() > 1
        && getSpace(chosen).bind(other.lat()).hasAllAxes()
        && getSpace(chosen).bind(other.lat()).getExtraDimensions().isEmpty()
        && positions.isDeclared(other)
        && !listsCoordinate(other.lat(), chosen.lat())
        && measurements.stream()
            .anyMatch(
                variable ->
                    chosen.isAxisOf(variable)
                        && spans(variable, other)
                        && !chosen.isNearer(variable, other)
                        && !listsCoordinate(variable, chosen.lat()))
        && NominalAxes.leavesCells(other, getSpace(chosen), file);
  }

  /** Returns whether {@code other}, which spans {@code variable}, is not its position. */
  private boolean isSettled(
      SourceVariable variable, Geolocation chosen, Geolocation other, boolean isChosenLinked) {
    boolean spansChosen = spans(variable, chosen);
    boolean linksChosen = spansChosen && isLinked(variable, chosen);
    boolean isPlainer = isPlain(chosen) && !other.hasPlainNames();
    boolean isImage = chosen.getRank() > 1 || chosen.isAxisOf(variable);
    // xarray lists a scalar coordinate on every variable, so that link states nothing.
    boolean linksOther =
        isLinked(variable, other)
            && !(other.getRank() == 0 && (isImage || (isPlainer && (linksChosen || !spansChosen))));
    if (!linksOther
        && ((linksChosen && chosen.getRank() > 0)
            || (chosen.isNearer(variable, other) && (other.hasPlainNames() || !chosen.isExempt()))
            || (isChosenLinked
                && spansChosen
                && !other.hasPlainNames()
                && chosen.getRank() > 0
                && isAuxiliary(variable)))) {
      return true;
    }
    boolean linksOnlyOther = linksOther && !linksChosen;
    if (other.isExempt()
        && !chosen.isExempt()
        && (isPlain(chosen) || (isChosenLinked && (!linksOther || other.isPlatformPosition())))
        && (!chosen.isScalar() || other.hasSinglePosition() || (linksChosen && !linksOther))) {
      return !(spansChosen && linksOnlyOther);
    } else if (spansChosen
        && isImage
        && other.getRank() == 1
        && !chosen.sharesDimension(other.lat())
        && !other.hasPlainNames()) {
      // A series of images has a position per pixel, beside a track's position per step.
      return !linksOnlyOther;
    } else if (!isCoarser(other, chosen) || linksOnlyOther) {
      return false;
    } else if (other.isScalar()) {
      return isImage
          || isPlainer
          || (!spansChosen && isChosenLinked && !linksOther && !other.hasPlainNames());
    }
    return spansChosen || isPlainer;
  }

  private boolean isAuxiliary(SourceVariable variable) {
    return VariableRoles.isFlagOrStaticField(variable)
        || catalog.getAll().stream()
            .anyMatch(
                other -> VariableRoles.listReferencedNames(other).contains(variable.getName()));
  }

  private boolean isPlain(Geolocation pair) {
    return pair.hasPlainNames() || isComputed(pair);
  }

  /** Returns whether the grid mapping defines {@code pair}. */
  boolean isComputed(Geolocation pair) {
    return !storedPairs.contains(pair);
  }

  private boolean isListed(Geolocation pair) {
    return catalog.isListedAsCoordinate(pair.lat());
  }

  private boolean isLinked(SourceVariable variable, Geolocation pair) {
    return listsCoordinate(variable, pair.lat())
        || (spans(variable, pair)
            && (pair.isAxisOf(variable) || !catalog.getAll().contains(pair.lat())));
  }

  /** Returns whether {@code variable} has a value at each position of {@code pair}. */
  private boolean spans(SourceVariable variable, Geolocation pair) {
    return getSpace(pair).bind(variable).hasAllAxes()
        && (pair.isScalar()
            || !pair.hasSinglePosition()
            || pair.sharesDimension(variable)
            || pair.getDimensions().stream().allMatch(Dimension::isAnonymous));
  }

  /** Returns whether {@code fine} has each dimension of {@code coarse}, and another. */
  private boolean isCoarser(Geolocation coarse, Geolocation fine) {
    ReadingSpace space = getSpace(fine);
    return coarse.isScalar()
        ? !fine.isScalar()
        : space.bind(coarse.lat()).getExtraDimensions().isEmpty()
            && (!coarse.hasSinglePosition() || fine.sharesDimension(coarse.lat()))
            && (getSpace(coarse).dimensions().size() < space.dimensions().size()
                || (coarse.getRank() < fine.getRank()
                    && fine.getDimensions().containsAll(coarse.getDimensions())));
  }

  private boolean areEqual(Geolocation first, Geolocation second) {
    if (first.equals(second)) {
      return true;
    }
    ReadingSpace space = getSpace(first);
    ReadingValues values = new ReadingValues(file::decode);
    return space.dimensions().equals(getSpace(second).dimensions())
        && Stream.of(List.of(first.lat(), second.lat()), List.of(first.lon(), second.lon()))
            .allMatch(
                coordinates ->
                    values
                        .pair(
                            space,
                            TimeRule.ofValues(coordinates.getFirst()),
                            TimeRule.ofValues(coordinates.getLast()))
                        .allMatch((one, other) -> Float.compare((float) one, (float) other) == 0));
  }

  private ReadingSpace getSpace(Geolocation pair) {
    return spaces.computeIfAbsent(pair, _ -> ReadingSpace.create(pair, catalog));
  }
}
