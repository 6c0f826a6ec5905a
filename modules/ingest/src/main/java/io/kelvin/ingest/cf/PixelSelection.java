package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.prefer;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The projection coordinates of pixels that were selected from a grid: {@code x} or {@code y} is a
 * scalar, or both have the same dimensions.
 */
record PixelSelection(SourceVariable x, SourceVariable y) {
  /** Marks a point of the whole image, such as GOES's {@code x_image}, which is its centre. */
  private static final Pattern IMAGE_POINT_WORD = Pattern.compile("image|origin|corner|min|max");

  static Optional<PixelSelection> find(VariableCatalog catalog) {
    List<SourceVariable> xs = findCoordinates(catalog, "x");
    List<SourceVariable> ys = findCoordinates(catalog, "y");
    if (xs.size() != 1 || ys.size() != 1) {
      return Optional.empty();
    }
    SourceVariable x = xs.getFirst();
    SourceVariable y = ys.getFirst();
    boolean isSelection =
        x.dimensions().isEmpty() || y.dimensions().isEmpty() || isPointwise(catalog, x, y);
    return isSelection && catalog.findGridMappings().stream().anyMatch(GridMapping::isProjected)
        ? Optional.of(new PixelSelection(x, y))
        : Optional.empty();
  }

  /** Returns whether equal indices of {@code x} and {@code y} pair up, unlike in a square grid. */
  static boolean isPointwise(VariableCatalog catalog, SourceVariable x, SourceVariable y) {
    return x.dimensions().equals(y.dimensions())
        && x.dimensions().stream().noneMatch(Dimension::isAnonymous)
        && x.dimensions().stream()
            .noneMatch(
                dimension ->
                    catalog.getAll().stream()
                        .anyMatch(
                            variable ->
                                Collections.frequency(variable.dimensions(), dimension) > 1));
  }

  /** Returns whether {@code pair} holds the positions of the pixels, instead of the satellite's. */
  boolean isLocatedBy(Geolocation pair, VariableCatalog catalog) {
    ReadingSpace space = ReadingSpace.create(pair, catalog);
    return !pair.isPlatformPosition()
        && !pair.lat().equals(pair.lon())
        && space.bind(x).getExtraDimensions().isEmpty()
        && space.bind(y).getExtraDimensions().isEmpty()
        && (pair.hasPlainNames()
            || catalog.isListedAsCoordinate(pair.lat())
            || pair.lat().equals(y)
            || pair.sharesDimension(x)
            || pair.sharesDimension(y));
  }

  /** Returns whether one of {@code variables} has the dimensions of the pixels. */
  boolean hasAnyVariable(List<SourceVariable> variables) {
    return variables.stream()
        .anyMatch(
            variable ->
                variable.dimensions().containsAll(x.dimensions())
                    && variable.dimensions().containsAll(y.dimensions()));
  }

  /** Finds the candidates for the coordinate {@code name}, which is x or y. */
  private static List<SourceVariable> findCoordinates(VariableCatalog catalog, String name) {
    List<SourceVariable> candidates =
        catalog.findAll(
            variable ->
                (ProjectedGrid.hasStandardName(variable, name)
                        || ProjectedGrid.hasAxisName(variable, name))
                    && !catalog.isBounds(variable)
                    && VariableCatalog.splitWords(variable.getName()).stream()
                        .noneMatch(IMAGE_POINT_WORD.asMatchPredicate()));
    candidates = prefer(candidates, ProjectedGrid::isCoordinateVariable);
    candidates = prefer(candidates, variable -> variable.getName().equalsIgnoreCase(name));
    return prefer(candidates, variable -> ProjectedGrid.hasStandardName(variable, name));
  }
}
