package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The variables of a NetCDF or HDF5 file, with ragged arrays and tie points expanded. */
final class CfFile {
  private final Container container;
  private final String fileName;
  private final FileConventions conventions;
  private final Overrides overrides;
  private final VariableCatalog catalog;
  private final List<SourceVariable> requested;
  private final List<SourceVariable> texts;

  /** Uses the variables and the packing of {@code options}. */
  CfFile(Container container, String fileName, IngestOptions options) {
    this.container = container;
    this.fileName = fileName;
    conventions = new FileConventions(container.groupAttributes().getFirst().get());
    VariableCatalog stored = new VariableCatalog(container);
    overrides = new Overrides(options, (flag, name) -> stored.resolve(flag, name).path());
    catalog =
        new VariableCatalog(
            RaggedArrays.expand(
                TiePoints.interpolate(container, this::decode),
                resolveVariables(stored, options),
                this::decode));
    requested = resolveVariables(catalog, options);
    texts = TextTimes.createVariables(container);
  }

  private static List<SourceVariable> resolveVariables(
      VariableCatalog catalog, IngestOptions options) {
    return options.variables().stream().map(name -> catalog.resolve("--variables", name)).toList();
  }

  VariableCatalog getCatalog() {
    return catalog;
  }

  Overrides getOverrides() {
    return overrides;
  }

  FileConventions getConventions() {
    return conventions;
  }

  /** Returns the variables of {@code --variables}. */
  List<SourceVariable> getRequested() {
    return requested;
  }

  /** Returns the numeric variables, and those of text as {@link TextTimes}. */
  List<SourceVariable> listVariablesWithText() {
    return Stream.concat(catalog.getAll().stream(), texts.stream()).toList();
  }

  /**
   * Of several variables whose paths end in {@code reference}, returns the nearest to {@code lat}.
   */
  SourceVariable resolveTime(String reference, SourceVariable lat) {
    List<SourceVariable> all = listVariablesWithText();
    List<SourceVariable> matches =
        all.stream().filter(time -> time.path().endsWith("/" + reference)).toList();
    matches = VariableCatalog.prefer(matches, time -> time.path().equals("/" + reference));
    matches = VariableCatalog.preferHighest(matches, lat::countSharedGroups);
    matches =
        VariableCatalog.prefer(matches, time -> time.getGroupPath().equals(lat.getGroupPath()));
    return matches.size() == 1
        ? matches.getFirst()
        : new VariableCatalog(container.withVariables(all)).resolve("--time", reference);
  }

  /** Returns the variables that are neither coordinates nor cell boundaries. */
  List<SourceVariable> findMeasurements() {
    return catalog.findAll(variable -> isMeasurement(variable, catalog));
  }

  static boolean isMeasurement(SourceVariable variable, VariableCatalog catalog) {
    return !PositionVariables.isLatitude(variable)
        && !PositionVariables.isLongitude(variable)
        && !TimeVariables.isTime(variable)
        && !catalog.isBounds(variable)
        && !ProjectedGrid.isCoordinateVariable(variable)
        && (!variable.attributes().contains("grid_mapping_name")
            || variable.attributes().contains("grid_mapping"));
  }

  double[] decode(SourceVariable coordinate) {
    return ColumnReader.create(coordinate, 1, conventions, overrides, true).read().decodeValues();
  }

  /** Returns the start in the attributes or the product name; throws if it is malformed. */
  Optional<FileTime> findStart() {
    return container.groupAttributes().stream()
        .flatMap(attributes -> FileTime.findInAttributes(attributes.get()).stream())
        .findFirst()
        .or(() -> FileTime.findInProductName(fileName));
  }

  /** Returns the attributes of the group that states the start, or else those of the file. */
  Attributes findStartAttributes() {
    return container.groupAttributes().stream()
        .map(Supplier::get)
        .filter(attributes -> FileTime.findInAttributes(attributes).isPresent())
        .findFirst()
        .orElseGet(catalog::getFileAttributes);
  }

  /** Like {@link #findStart}, for a file whose variables state the time. */
  Optional<FileTime> findUsableStart() {
    try {
      return findStart();
    } catch (KelvinException _) {
      return Optional.empty();
    }
  }
}
