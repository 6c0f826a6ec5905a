package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.ingest.DatasetLayouts;
import io.kelvin.cli.ingest.FileOpener;
import io.kelvin.cli.ingest.GroupedNames;
import io.kelvin.cli.ingest.IngestPipeline;
import io.kelvin.cli.ingest.InputFiles;
import io.kelvin.cli.ingest.Source;
import io.kelvin.cli.ingest.SourceLoader;
import io.kelvin.cli.ingest.SourceOptions;
import io.kelvin.cli.ingest.StagingRoot;
import io.kelvin.client.KelvinClient;
import io.kelvin.client.TileUploader;
import io.kelvin.sources.SourceStores;
import io.kelvin.sources.Urls;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads, encodes and uploads files. */
final class IngestCommand implements Command {
  static final Flag REPLACE =
      new Flag("replace", "Replace a tile with the same id, or the same positions and times");
  static final Flag KEEP_BOTH =
      new Flag("keep-both", "Keep a tile with the same positions and times, and count both");
  private static final Flag UNITS =
      new Flag("units", "VARIABLE=UNITS", "Relabel a variable, without converting it; repeats");
  private static final Flag ASSUME_SAME_GROUPS =
      new Flag(
          "assume-same-groups", "Equal variable names denote the same group as in stored tiles");
  private static final Flag TILE_ID =
      new Flag("tile-id", "ID", "The tile id of a single file (its name)");
  private static final Flag SAVE_LAYOUT =
      new Flag(
          "save-layout", "Save the layout that the flags state, for the dataset's later files");
  private static final List<Flag> TILE_FLAGS =
      List.of(REPLACE, KEEP_BOTH, TILE_ID, UNITS, ASSUME_SAME_GROUPS);

  @Override
  public List<Flag> getFlags() {
    List<Flag> flags = new ArrayList<>(TILE_FLAGS);
    flags.addAll(FileFlags.ALL);
    flags.add(SAVE_LAYOUT);
    flags.addAll(SourceFlags.ALL);
    return ConnectionFlags.appendTo(flags);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    checkSceneFlags(arguments);
    Map<String, String> units = parseUnits(arguments);
    KelvinClient client = ConnectionFlags.createClient(arguments);
    List<String> operands = arguments.getOperands();
    String dataset = operands.getFirst();
    FileOpener opener =
        FileFlags.createOpener(
            arguments,
            dataset,
            new DatasetLayouts(client, dataset),
            arguments.has(SAVE_LAYOUT),
            TILE_FLAGS);
    List<String> locations = readLocations(operands.subList(1, operands.size()));
    List<String> urls = locations.stream().filter(Urls::hasScheme).toList();
    List<Path> paths =
        locations.stream().filter(text -> !Urls.hasScheme(text)).map(Path::of).toList();
    String tileId = arguments.getOptional(TILE_ID);
    if (tileId != null
        && (SourceFlags.hasLists(arguments) || (!urls.isEmpty() && locations.size() > 1))) {
      throw Arguments.createError(TILE_ID + " needs a single file");
    }
    if (locations.isEmpty() && !SourceFlags.hasLists(arguments)) {
      throw Arguments.createError(
          "there is nothing to ingest; give a path, a URL, --manifest or --stac");
    }
    List<Source> localSources =
        paths.isEmpty()
            ? List.of()
            : InputFiles.listSources(
                paths, tileId, arguments.has(SourceFlags.TIME_FROM_NAME), terminal);
    GroupedNames names =
        arguments.has(ASSUME_SAME_GROUPS)
            ? GroupedNames.ignoreDataset()
            : GroupedNames.forDataset(client, dataset);
    TileUploader uploader = client.createUploader(dataset);
    try (var stores = new SourceStores(System.getenv());
        var staging = new StagingRoot(SourceFlags.getStagingParent(arguments), terminal)) {
      SourceOptions options = SourceFlags.createOptions(arguments, opener, names, units, staging);
      var pipeline =
          new IngestPipeline(
              uploader,
              arguments.has(REPLACE),
              arguments.has(KEEP_BOTH),
              SourceFlags.getMemoryBytes(arguments),
              terminal);
      var loader = new SourceLoader(pipeline, uploader, stores, options, terminal);
      loader.loadSources(localSources);
      urls.forEach(url -> loader.loadUrl(url, tileId));
      SourceFlags.loadLists(arguments, loader);
      return loader.finish();
    }
  }

  private static void checkSceneFlags(Arguments arguments) {
    if (!arguments.has(SourceFlags.SCENES)) {
      return;
    }
    if (arguments.getList(SourceFlags.SCENES).isEmpty()) {
      throw Arguments.createError(SourceFlags.SCENES + " needs at least one band");
    }
    List<Flag> excludedFlags = new ArrayList<>(FileFlags.ALL);
    excludedFlags.removeAll(FileFlags.SCENE_FLAGS);
    excludedFlags.addAll(List.of(TILE_ID, UNITS, SAVE_LAYOUT));
    for (Flag flag : excludedFlags) {
      if (arguments.has(flag)) {
        throw Arguments.createError(
            "%s cannot be combined with %s, whose product states the ids, bands and scaling"
                .formatted(flag, SourceFlags.SCENES));
      }
    }
  }

  private static Map<String, String> parseUnits(Arguments arguments) {
    Map<String, String> units = new TreeMap<>();
    for (String text : arguments.getAll(UNITS)) {
      String[] parts = text.split("=", 2);
      if (parts.length != 2 || parts[0].isEmpty()) {
        throw Arguments.createError(UNITS + " '" + text + "' is not of the form sst=K");
      }
      if (units.put(parts[0], parts[1]) != null) {
        throw Arguments.createError(UNITS + " names '" + parts[0] + "' twice");
      }
    }
    return units;
  }

  /** The sole operand "-" stands for a list on standard input, which has no limit on its length. */
  private static List<String> readLocations(List<String> operands) throws IOException {
    List<String> names = operands;
    if (operands.equals(List.of("-"))) {
      Charset pathCharset = Charset.forName(System.getProperty("sun.jnu.encoding"));
      names = List.of(new String(System.in.readAllBytes(), pathCharset).split("\0", -1));
      names = names.getLast().isEmpty() ? names.subList(0, names.size() - 1) : names;
    }
    return names;
  }
}
