package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.ingest.FileLabel;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.TimeExpression;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Opens files by a command's flags and its dataset's layouts. Thread-safe.
 *
 * @param flags what the flags state
 * @param layoutFile what {@code --layout} states; the flags take precedence
 * @param datasetLayouts null if the command has no dataset
 * @param savesLayouts whether the command has {@code --save-layout}
 * @param storesFootprints whether the command has {@code --footprints}
 * @param commandWords the start of the command that a refusal prints
 */
public record FileOpener(
    Layout flags,
    Layout layoutFile,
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

  /** Returns this opener with each of {@code defaults} that no flag and no layout file states. */
  FileOpener withDefaultFlags(IngestOptions defaults) {
    IngestOptions stated = layoutFile.options();
    IngestOptions omitted =
        defaults
            .selectOmittedPacking(stated, _ -> true)
            .withTime(stated.time() == null ? defaults.time() : null);
    Layout merged = flags.withOptions(flags.options().withDefaults(omitted));
    return new FileOpener(
        merged, layoutFile, datasetLayouts, savesLayouts, storesFootprints, commandWords);
  }

  LayoutRequest createRequest() {
    return new LayoutRequest(flags.withDefaults(layoutFile), getSavedLayouts(), commandWords);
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
  List<String> listOptionsTexts() {
    List<IngestOptions> subsets = new ArrayList<>(List.of(flags.options()));
    for (UnaryOperator<IngestOptions> removal : FLAG_REMOVALS) {
      subsets.addAll(subsets.stream().map(removal).toList());
    }
    List<IngestOptions> variants;
    if (savesLayouts) {
      variants = subsets.reversed();
    } else if (getSavedLayouts().isEmpty()) {
      variants = List.of(flags.options());
    } else {
      variants = List.of(flags.options(), subsets.getLast());
    }
    return variants.stream().map(IngestOptions::toString).distinct().toList();
  }

  private List<Layout> getSavedLayouts() {
    return datasetLayouts == null ? List.of() : datasetLayouts.getLayouts();
  }

  private static boolean hasInstant(IngestOptions options) {
    return options.time() != null && TimeExpression.parse(options.time()).hasInstant();
  }
}
