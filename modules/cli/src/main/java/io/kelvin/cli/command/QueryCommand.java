package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.ShutdownHook;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.query.OutputFormat;
import io.kelvin.cli.query.QueryRunner;
import io.kelvin.client.QuerySubmission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs a query and writes its result to the local disk, or only submits it. */
final class QueryCommand implements Command {
  private static final Flag KEEP_RESULT =
      new Flag("keep-result", "Leave the result on the cluster until it expires");
  private static final Flag TIMEOUT_SECONDS =
      new Flag(
          "timeout-seconds", "N", "Fail the query if it has not ended N s after its acceptance");
  private static final Flag DETACH =
      new Flag("detach", "Only submit the query, and print its id for `kelvin queries download`");

  @Override
  public List<Flag> getFlags() {
    List<Flag> flags = new ArrayList<>(OutputFlags.ALL);
    flags.add(KEEP_RESULT);
    flags.add(DETACH);
    flags.add(TIMEOUT_SECONDS);
    flags.addAll(QueryFlags.ALL);
    return ConnectionFlags.appendTo(flags);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    String queryJson = QueryFlags.readQuery(arguments);
    int timeoutSeconds = arguments.getInt(TIMEOUT_SECONDS, 0, 0, Integer.MAX_VALUE);
    if (arguments.has(DETACH)) {
      submitQuery(arguments, queryJson, timeoutSeconds, terminal);
    } else {
      OutputFormat format = OutputFlags.parseFormat(arguments);
      QueryRunner runner =
          OutputFlags.createRunner(arguments, arguments.has(KEEP_RESULT), terminal);
      terminal.printResult(runner.runQuery(queryJson, format, timeoutSeconds));
    }
    return 0;
  }

  private static void submitQuery(
      Arguments arguments, String queryJson, int timeoutSeconds, Terminal terminal)
      throws IOException {
    for (Flag flag : OutputFlags.ALL) {
      if (arguments.has(flag)) {
        throw Arguments.createError(
            "%s writes no output; give %s to `kelvin queries download`".formatted(DETACH, flag));
      }
    }
    QuerySubmission submission =
        ConnectionFlags.createClient(arguments).prepareSubmission(queryJson, timeoutSeconds);
    String queryId;
    try (var _ = new ShutdownHook(submission::tryCancel, terminal)) {
      queryId = submission.submitQuery().getId();
    }
    terminal.printResult(Map.of("query_id", queryId), () -> queryId);
  }
}
