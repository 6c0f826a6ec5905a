package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.ingest.FileLabel;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Statements;
import io.kelvin.ingest.layout.TimeExpression;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens files by a command's flags and its dataset's layouts. Thread-safe.
 *
 * @param flags what the flags state
 * @param layoutFile what {@code --layout} states; the flags take precedence
 * @param statements what the file's source states
 * @param datasetLayouts null if the command has no dataset
 * @param savesLayouts whether the command has {@code --save-layout}
 * @param storesFootprints whether the command has {@code --footprints}
 * @param commandWords the start of the command that a refusal prints
 */
public record FileOpener(
    Layout flags,
    Layout layoutFile,
    Statements statements,
    @Nullable DatasetLayouts datasetLayouts,
    boolean savesLayouts,
    boolean storesFootprints,
    List<String> commandWords) {
  /** Each removes one kind of flag that a saved layout can state. */
  private static final List<UnaryOperator<IngestOptions>> FLAG_REMOVALS =
      List.of(
          options -> options.withPosition(null, null),
          options -> hasInstant(options) ? options : options.withTime(null),
          options -> options.withVariables(List.of()),
          options ->
              new IngestOptions(
                  options.lat(),
                  options.lon(),
                  options.time(),
                  options.variables(),
                  Map.of(),
                  Map.of(),
                  options.scales(),
                  options.assumesComplete()),
          options -> options.withScales(Map.of()));

  public TileSource openFile(Path file) {
    return addFootprintsIfRequested(TileReader.open(file, createRequest()));
  }

  TileSource openFile(Path file, FileLabel label) {
    return addFootprintsIfRequested(TileReader.open(file, label, createRequest()));
  }

  private TileSource addFootprintsIfRequested(TileSource source) {
    return storesFootprints ? source.addFootprints() : source;
  }

  /** Returns the opener of one file, whose name gives {@code nameTime} as a flag would. */
  FileOpener withSource(@Nullable String nameTime, Statements sourceStatements) {
    return new FileOpener(
        nameTime == null ? flags : flags.withOptions(flags.options().withTime(nameTime)),
        layoutFile,
        sourceStatements,
        datasetLayouts,
        savesLayouts,
        storesFootprints,
        commandWords);
  }

  LayoutRequest createRequest() {
    return new LayoutRequest(
        flags, layoutFile, getSavedLayouts(), statements, savesLayouts, commandWords);
  }

  /** Returns everything but the file's bytes that decides how it is read, as JSON values. */
  List<Object> describeLayers() {
    return List.of(
        flags.toJson(),
        layoutFile.toJson(),
        getSavedLayouts().stream().map(Layout::toJson).toList(),
        "%s %s %s %s %s"
            .formatted(
                statements.origin(),
                statements.time(),
                statements.bands(),
                statements.unmatchedBands(),
                statements.lookupFailure() != null),
        savesLayouts,
        storesFootprints);
  }

  /** Saves the layout of {@code source}, which has been read, if the command asks for that. */
  void saveLayoutIfRequested(TileSource source, Terminal terminal) {
    if (savesLayouts && datasetLayouts != null) {
      datasetLayouts.saveLayout(source.getLayoutToSave(), terminal);
    }
  }

  /**
   * See {@link TileInput#listOptionsTexts}. The command that adopts a layout has the flags of a
   * refused command and further ones, and each of the two must accept the other's tile. So a saved
   * flag is no part of a new tile's identity, and any subset of the flags may be part of a stored
   * tile's.
   */
  List<String> listOptionsTexts(boolean isGeoTiff) {
    String time = statements.findTime(isGeoTiff ? Layout.GEOTIFF : Layout.NETCDF);
    IngestOptions all = createHashedOptions(time, isGeoTiff ? statements.bands() : List.of());
    IngestOptions none = createHashedOptions(time, List.of());
    // A tile may have been stored without a statement that its file repeats, and has the same
    // bytes.
    return Stream.of(all, none, all.withScales(none.scales()), none.withScales(all.scales()))
        .flatMap(options -> listVariants(options).stream())
        .flatMap(
            options -> InstantSpellings.listVariants(options, Objects.equals(options.time(), time)))
        .map(IngestOptions::toString)
        .distinct()
        .toList();
  }

  /**
   * Returns the flags, with each kind of statement that they and the layout file lack altogether.
   * The content hashes of stored tiles fix this form. It has no effect on how a file is read.
   */
  private IngestOptions createHashedOptions(@Nullable String time, List<Statements.Band> bands) {
    Map<String, List<Double>> fillValues = new HashMap<>();
    Map<String, IngestOptions.Scale> scales = new HashMap<>();
    for (int index = 0; index < bands.size(); index++) {
      Statements.Band band = bands.get(index);
      String key = bands.size() == 1 ? IngestOptions.ALL_VARIABLES : "band_" + (index + 1);
      if (!band.fillValues().isEmpty()) {
        fillValues.put(key, band.fillValues());
      }
      if (band.scale() != null || band.offset() != null) {
        scales.put(
            key,
            new IngestOptions.Scale(
                Objects.requireNonNullElse(band.scale(), 1.0),
                Objects.requireNonNullElse(band.offset(), 0.0)));
      }
    }
    IngestOptions own = flags.options();
    IngestOptions stated = flags.withDefaults(layoutFile).options();
    return new IngestOptions(
        own.lat(),
        own.lon(),
        stated.time() == null ? time : own.time(),
        own.variables(),
        stated.fillValues().isEmpty() ? fillValues : own.fillValues(),
        own.validRanges(),
        stated.scales().isEmpty() ? scales : own.scales(),
        own.assumesComplete());
  }

  private List<IngestOptions> listVariants(IngestOptions options) {
    List<IngestOptions> subsets = new ArrayList<>(List.of(options));
    for (UnaryOperator<IngestOptions> removal : FLAG_REMOVALS) {
      subsets.addAll(subsets.stream().map(removal).toList());
    }
    if (savesLayouts) {
      return subsets.reversed();
    }
    return getSavedLayouts().isEmpty() ? List.of(options) : List.of(options, subsets.getLast());
  }

  private List<Layout> getSavedLayouts() {
    return datasetLayouts == null ? List.of() : datasetLayouts.getLayouts();
  }

  private static boolean hasInstant(IngestOptions options) {
    return options.time() != null && TimeExpression.parse(options.time()).hasInstant();
  }
}
