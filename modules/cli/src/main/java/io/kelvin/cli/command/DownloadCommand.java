package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.query.OutputFormat;
import io.kelvin.cli.query.QueryRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes the result of an earlier query to the local disk, and resumes after an interruption. */
final class DownloadCommand implements Command {
  private static final Flag RELEASE =
      new Flag("release", "Release the result on the cluster once the output exists");

  @Override
  public List<Flag> getFlags() {
    List<Flag> flags = new ArrayList<>(OutputFlags.ALL);
    flags.add(RELEASE);
    return ConnectionFlags.appendTo(flags);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    OutputFormat format = OutputFlags.parseFormat(arguments);
    QueryRunner runner = OutputFlags.createRunner(arguments, !arguments.has(RELEASE), terminal);
    terminal.printResult(runner.downloadResult(arguments.getOperand(0), format));
    return 0;
  }
}
