package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.console.TextFormat;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Lists the queries that the cluster remembers. */
final class QueriesListCommand implements Command {
  private static final List<String> COLUMNS =
      List.of("query_id", "user", "accepted_at", "state", "progress", "strategy", "reason");

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of());
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Map<String, Object> reply = ConnectionFlags.createClient(arguments).listQueries();
    terminal.printResult(
        reply, () -> TextFormat.formatTable(Json.getList(reply, "queries"), COLUMNS));
    return 0;
  }
}
