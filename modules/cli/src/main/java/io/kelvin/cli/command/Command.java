package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import java.io.IOException;
import java.util.List;

/** One command of the command line; {@link CommandType} has its name and operands. */
public interface Command {
  List<Flag> getFlags();

  /** Returns the exit status, or throws. */
  int run(Arguments arguments, Terminal terminal) throws IOException;
}
