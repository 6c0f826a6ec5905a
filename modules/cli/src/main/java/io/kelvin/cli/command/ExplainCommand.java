package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import java.io.IOException;
import java.util.List;

/** Shows how the cluster would run a query. */
final class ExplainCommand implements Command {
  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(QueryFlags.ALL);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    String queryJson = QueryFlags.readQuery(arguments);
    terminal.printResult(ConnectionFlags.createClient(arguments).explainQuery(queryJson));
    return 0;
  }
}
