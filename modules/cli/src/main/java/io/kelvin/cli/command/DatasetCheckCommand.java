package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Lists the live tiles of a dataset that are duplicates of earlier ones, one line each. */
final class DatasetCheckCommand implements Command {
  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of());
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    AtomicLong duplicateCount = new AtomicLong();
    ConnectionFlags.createClient(arguments)
        .forEachDuplicate(
            arguments.getOperand(0),
            duplicate -> {
              duplicateCount.incrementAndGet();
              terminal.printResult(duplicate, () -> formatDuplicate(duplicate));
            });
    terminal.printNote(
        duplicateCount.get() == 0
            ? "No tile is a duplicate"
            : "Duplicates: %d. Queries count their readings until `kelvin dataset delete-tile` deletes them. If a tile has readings of its own too, replace it with a cropped file instead"
                .formatted(duplicateCount.get()));
    return 0;
  }

  private static String formatDuplicate(Map<String, Object> duplicate) {
    return "%s: the earlier tile %s %s; both have the variable %s"
        .formatted(
            Json.write(duplicate.get("tile_id")),
            Json.write(duplicate.get("earlier_tile_id")),
            duplicate.get("description"),
            duplicate.get("variable"));
  }
}
