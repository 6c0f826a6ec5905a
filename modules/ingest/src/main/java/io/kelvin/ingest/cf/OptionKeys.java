package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.VariableKeys;
import io.kelvin.ingest.layout.FileTraits;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.TimeExpression;
import io.kelvin.ingest.source.Container;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The {@link VariableKeys} of a NetCDF or HDF5 file. */
final class OptionKeys {
  private OptionKeys() {}

  /**
   * Besides the declared coordinates, those that {@code layouts} or a profile name are coordinates.
   */
  static VariableKeys createKeys(Container container, FileTraits traits, List<Layout> layouts) {
    List<Layout> packedLayouts =
        layouts.stream().filter(layout -> layout.options().hasPacking()).toList();
    if (packedLayouts.size() < 2) {
      return VariableKeys.LITERAL;
    }
    VariableCatalog catalog = new VariableCatalog(container);
    Set<String> coordinatePaths = new HashSet<>();
    catalog
        .findAll(variable -> !CfFile.isMeasurement(variable, catalog))
        .forEach(variable -> coordinatePaths.add(variable.path()));
    List<String> names =
        Stream.concat(
                layouts.stream(), Stream.of(LayoutRequest.findProfileLayout(traits, _ -> true)))
            .flatMap(layout -> listCoordinates(layout.options()))
            .toList();
    return new VariableKeys(
        key -> resolvePath(catalog, key),
        path ->
            coordinatePaths.contains(path)
                || names.stream().anyMatch(name -> path.equals(name) || path.endsWith("/" + name)));
  }

  private static Stream<String> listCoordinates(IngestOptions options) {
    return Stream.concat(
        Stream.of(options.lat(), options.lon()).filter(Objects::nonNull),
        Stream.ofNullable(options.time())
            .flatMap(time -> TimeExpression.parse(time).listPaths().stream()));
  }

  private static String resolvePath(VariableCatalog catalog, String key) {
    try {
      return catalog.resolve("a layout's variable", key).path();
    } catch (KelvinException _) {
      return key; // Reading the file reports the key.
    }
  }
}
