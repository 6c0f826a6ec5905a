package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.query.OutputFormat;
import io.kelvin.cli.query.QueryRunner;
import io.kelvin.client.KelvinClient;
import java.io.IOException;
import java.util.List;

/** The flags that say where and how a result is written. */
final class OutputFlags {
  /** Loopback has no latency to hide, and each further connection costs CPU time. */
  private static final int LOCAL_CONNECTION_COUNT = 4;

  private static final Flag OUTPUT =
      new Flag("output", "PATH", "The result: .zarr, .nc, .tif or .png (required)");
  private static final Flag ARRAY =
      new Flag("array", "NAME", "The only array to write to a .nc, .tif or .png");
  private static final Flag CONNECTIONS =
      new Flag(
          "connections",
          "N",
          "Parallel downloads ("
              + QueryRunner.DEFAULT_CONNECTION_COUNT
              + "; "
              + LOCAL_CONNECTION_COUNT
              + " from a local cluster)");

  static final List<Flag> ALL = List.of(OUTPUT, ARRAY, CONNECTIONS);

  private OutputFlags() {}

  static OutputFormat parseFormat(Arguments arguments) {
    return new OutputFormat(arguments.getPath(OUTPUT), arguments.getOptional(ARRAY));
  }

  static QueryRunner createRunner(Arguments arguments, boolean keepResult, Terminal terminal)
      throws IOException {
    int defaultCount =
        ConnectionFlags.isRemote(arguments)
            ? QueryRunner.DEFAULT_CONNECTION_COUNT
            : LOCAL_CONNECTION_COUNT;
    int connectionCount = arguments.getInt(CONNECTIONS, defaultCount, 1, 256);
    KelvinClient client = ConnectionFlags.createClient(arguments);
    return new QueryRunner(client, connectionCount, keepResult, terminal);
  }
}
