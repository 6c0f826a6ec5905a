package io.kelvin.cli;

import io.kelvin.cli.command.CommandType;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.TextFormat;
import java.util.Arrays;
import java.util.List;

/** The help texts. */
final class Help {
  private Help() {}

  static String formatOverview() {
    List<List<String>> rows =
        Arrays.stream(CommandType.values())
            .map(type -> List.of("  " + type.getName(), type.getSummary()))
            .toList();
    return """
        Kelvin: exact range-plus-aggregation queries over satellite tiles.

        Usage: kelvin COMMAND [OPTIONS]

        %s

        'kelvin COMMAND --help' lists the options of a command.
        Exit status: 0 success, 2 invalid input, 3 refused, 1 any other failure.\
        """
        .formatted(TextFormat.alignColumns(rows));
  }

  static String formatCommand(CommandType type, List<Flag> flags) {
    List<List<String>> rows =
        flags.stream()
            .map(flag -> List.of("  " + flag + " " + flag.valueName(), flag.description()))
            .toList();
    return "Usage: %s\n\n%s.\n\n%s"
        .formatted(type.getUsage(), type.getSummary(), TextFormat.alignColumns(rows));
  }

  static String describeUnknownCommand(List<String> words) {
    List<String> siblings =
        Arrays.stream(CommandType.values())
            .map(CommandType::getName)
            .filter(name -> name.startsWith(words.getFirst() + " "))
            .toList();
    return siblings.isEmpty()
        ? "unknown command '" + words.getFirst() + "'; 'kelvin --help' lists the commands"
        : "expected one of: " + String.join(", ", siblings);
  }
}
