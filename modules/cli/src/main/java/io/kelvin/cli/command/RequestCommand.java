package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.KelvinClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A command that makes one call of the client, and prints the reply. */
record RequestCommand(List<Flag> commandFlags, Request request) implements Command {
  @FunctionalInterface
  interface Request {
    Map<String, Object> send(KelvinClient client, Arguments arguments) throws IOException;
  }

  static Command of(Request request, Flag... commandFlags) {
    return new RequestCommand(List.of(commandFlags), request);
  }

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(commandFlags);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    terminal.printResult(request.send(ConnectionFlags.createClient(arguments), arguments));
    return 0;
  }
}
