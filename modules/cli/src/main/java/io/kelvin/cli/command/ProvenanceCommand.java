package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Lists the tiles behind an output, one line each, without holding them all. */
final class ProvenanceCommand implements Command {
  private static final Flag SNAPSHOT_VERSION =
      new Flag("snapshot-version", "N", "The snapshot of a query that is given as a .json file");

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of(SNAPSHOT_VERSION));
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    ResultOrigin origin = ResultOrigin.readOrigin(Path.of(arguments.getOperand(0)));
    Long version = origin.snapshotVersion();
    if (arguments.has(SNAPSHOT_VERSION)) {
      if (version != null) {
        throw Arguments.createError(
            "%s does not apply to an output, which states its own: %d"
                .formatted(SNAPSHOT_VERSION, version));
      }
      version = arguments.getLong(SNAPSHOT_VERSION, 0, 0, Long.MAX_VALUE);
    }
    ConnectionFlags.createClient(arguments)
        .getSnapshots()
        .forEachSourceTile(
            origin.queryJson(),
            version,
            origin.clusterId(),
            tile -> terminal.printResult(tile, () -> formatTile(tile)));
    return 0;
  }

  private static String formatTile(Map<String, Object> tile) {
    return "%s  version %s  %s  %s"
        .formatted(
            tile.get("tile_id"),
            tile.get("version"),
            tile.get("content_hash"),
            tile.getOrDefault("source", ""))
        .strip();
  }
}
