package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.console.TextFormat;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Prints a reply, or as text the chosen columns of its array {@code key}. */
record ListCommand(
    Function<KelvinClient, Map<String, Object>> request, String key, List<String> columns)
    implements Command {
  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of());
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Map<String, Object> reply = request.apply(ConnectionFlags.createClient(arguments));
    terminal.printResult(reply, () -> TextFormat.formatTable(Json.getList(reply, key), columns));
    return 0;
  }
}
