package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.ingest.DatasetLayouts;
import io.kelvin.cli.ingest.FileOpener;
import io.kelvin.cli.ingest.VectorModule;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.TileSource;
import io.kelvin.sources.LocalFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Shows the layout that ingest would read files by, and what it would take from them. */
final class InspectCommand implements Command {
  private static final Flag DATASET =
      new Flag("dataset", "NAME", "Apply the layouts that this dataset has saved");

  @Override
  public List<Flag> getFlags() {
    List<Flag> flags = new ArrayList<>(FileFlags.ALL);
    flags.add(DATASET);
    return ConnectionFlags.appendTo(flags);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    String dataset = arguments.getString(DATASET, "DATASET");
    DatasetLayouts layouts =
        arguments.has(DATASET)
            ? new DatasetLayouts(ConnectionFlags.createClient(arguments), dataset)
            : null;
    FileOpener opener = FileFlags.createOpener(arguments, dataset, layouts, false, List.of());
    VectorModule.loadModule();
    int exitStatus = 0;
    for (String operand : arguments.getOperands()) {
      Path file = Path.of(operand);
      try (TileSource source = opener.openFile(file)) {
        terminal.printResult(toJson(file, source));
      } catch (KelvinException failure) {
        terminal.printError(failure, new LocalFile(file).getName());
        exitStatus = failure.getCode().getExitStatus();
      }
    }
    return exitStatus;
  }

  private static Map<String, Object> toJson(Path file, TileSource source) {
    FileDescription description = source.getDescription();
    return Json.createObject(
        "tile_id", new LocalFile(file).getName(),
        "format", description.format(),
        "layout", description.layout(),
        "shape", description.shape(),
        "reading_count", description.readingCount(),
        "estimated_heap_bytes", description.estimatedHeapBytes(),
        "lat", description.latitude(),
        "lon", description.longitude(),
        "time", description.time(),
        "applied_layout", source.getLayout().toJson(),
        "layout_sources", source.getLayoutSources(),
        "warnings", description.warnings(),
        "variables", description.variables().stream().map(InspectCommand::toJson).toList(),
        "skipped",
            description.skipped().stream()
                .map(entry -> Json.createObject("path", entry.path(), "reason", entry.reason()))
                .toList());
  }

  private static Map<String, Object> toJson(FileDescription.Variable variable) {
    return Json.createObject(
        "name", variable.name(),
        "data_type", variable.dataType(),
        "units", variable.units(),
        "path", variable.path());
  }
}
