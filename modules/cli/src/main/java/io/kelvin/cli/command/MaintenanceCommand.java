package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Announces that a node will be away, or that it is back. */
final class MaintenanceCommand implements Command {
  private static final Flag FOR = new Flag("for", "DURATION", "How long, such as 90s, 30m or 2h");
  private static final Flag END = new Flag("end", "End the maintenance now");

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of(FOR, END));
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    if (arguments.has(FOR) == arguments.has(END)) {
      throw Arguments.createError("give either " + FOR + " or " + END);
    }
    long seconds = arguments.has(END) ? 0 : parseSeconds(arguments.getString(FOR));
    terminal.printResult(
        ConnectionFlags.createClient(arguments)
            .getAdmin()
            .setMaintenance(arguments.getOperand(0), seconds));
    return 0;
  }

  private static long parseSeconds(String text) {
    String upperText = text.toUpperCase(Locale.ROOT);
    if (!upperText.matches("(?=.*[1-9])(\\d{1,9}D|(\\d{1,9}H)?(\\d{1,9}M)?(\\d{1,9}S)?)")) {
      throw Arguments.createError(
          FOR + " '" + text + "' is not a positive duration such as 90s, 30m, 1h30m or 2d");
    }
    return Duration.parse((upperText.endsWith("D") ? "P" : "PT") + upperText).toSeconds();
  }
}
