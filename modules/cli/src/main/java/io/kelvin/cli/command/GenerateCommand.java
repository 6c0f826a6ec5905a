package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.ingest.IngestPipeline;
import io.kelvin.cli.ingest.SyntheticInput;
import io.kelvin.client.TileUploader;
import io.kelvin.synthetic.Box;
import io.kelvin.synthetic.HotSpot;
import io.kelvin.synthetic.Layout;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;

/** Generates and uploads synthetic tiles. */
final class GenerateCommand implements Command {
  private static final Flag TILES = new Flag("tiles", "N", "Tiles, 288 to a day (288)");
  private static final Flag SIZE = new Flag("size", "N", "Rows and columns of a tile (512)");
  private static final Flag LAYOUT =
      new Flag("layout", "NAME", "swath, points, grid or uniform (swath)");
  private static final Flag BBOX = new Flag("bbox", "W,S,E,N", "The area, except for swaths");
  private static final Flag START =
      new Flag("start", "INSTANT", "The first time (2026-01-01T00:00:00Z)");
  private static final Flag SEED = new Flag("seed", "N", "The random seed (1)");
  private static final Flag HOT_SPOT =
      new Flag("hot-spot", "W,S,E,N", "A box that gets further tiles");
  private static final Flag HOT_SPOT_DENSITY =
      new Flag("hot-spot-density", "RATIO", "Its density relative to the rest (30)");
  private static final Flag TILE_RANGE =
      new Flag("tile-range", "FIRST:END", "Only these tile indices; END is exclusive and optional");

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(
        List.of(
            TILES,
            SIZE,
            LAYOUT,
            BBOX,
            START,
            SEED,
            HOT_SPOT,
            HOT_SPOT_DENSITY,
            TILE_RANGE,
            IngestCommand.REPLACE,
            IngestCommand.KEEP_BOTH));
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    SyntheticDataset dataset = parseDataset(arguments);
    String range = arguments.getString(TILE_RANGE, "0:");
    String[] bounds = range.split(":", -1);
    if (bounds.length != 2) {
      throw Arguments.createError(TILE_RANGE + " '" + range + "' is not of the form 0:1000");
    }
    int tileCount = dataset.getTileCount();
    int first = (int) Arguments.parseLong(TILE_RANGE, bounds[0], 0, tileCount);
    int end =
        bounds[1].isEmpty()
            ? tileCount
            : (int) Arguments.parseLong(TILE_RANGE, bounds[1], first, tileCount);
    TileUploader uploader =
        ConnectionFlags.createClient(arguments).createUploader(arguments.getOperand(0));
    return new IngestPipeline(
            uploader,
            arguments.has(IngestCommand.REPLACE),
            arguments.has(IngestCommand.KEEP_BOTH),
            IngestPipeline.DEFAULT_MEMORY_BYTES,
            terminal)
        .ingestTiles(end - first, index -> new SyntheticInput(dataset, first + index));
  }

  private static SyntheticDataset parseDataset(Arguments arguments) {
    if (arguments.has(HOT_SPOT_DENSITY) && !arguments.has(HOT_SPOT)) {
      throw Arguments.createError(HOT_SPOT_DENSITY + " needs " + HOT_SPOT);
    }
    double densityRatio =
        Arguments.parseDouble(HOT_SPOT_DENSITY, arguments.getString(HOT_SPOT_DENSITY, "30"));
    return new SyntheticDataset(
        parseLayout(arguments.getString(LAYOUT, "swath")),
        arguments.getInt(TILES, 288, 1, SyntheticDataset.MAX_TILE_COUNT),
        arguments.getInt(SIZE, 512, 1, SyntheticDataset.MAX_TILE_SIZE),
        arguments.has(START)
            ? parseStart(arguments.getString(START))
            : SyntheticDataset.DEFAULT_START,
        arguments.getLong(SEED, 1, 0, Long.MAX_VALUE),
        arguments.has(BBOX) ? parseBox(arguments, BBOX) : Box.GLOBE,
        arguments.has(HOT_SPOT) ? new HotSpot(parseBox(arguments, HOT_SPOT), densityRatio) : null);
  }

  private static Layout parseLayout(String name) {
    try {
      return Layout.valueOf(name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException failure) {
      throw Arguments.createError(LAYOUT + " '" + name + "' is not swath, points, grid or uniform");
    }
  }

  private static Instant parseStart(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException failure) {
      throw Arguments.createError(START + " '" + text + "' is not like 2026-01-01T00:00:00Z");
    }
  }

  private static Box parseBox(Arguments arguments, Flag flag) {
    double[] edges =
        arguments.getList(flag).stream()
            .mapToDouble(edge -> Arguments.parseDouble(flag, edge))
            .toArray();
    if (edges.length != 4) {
      throw Arguments.createError(flag + " needs 4 numbers, got " + arguments.getList(flag));
    }
    return new Box(edges[0], edges[1], edges[2], edges[3]);
  }
}
