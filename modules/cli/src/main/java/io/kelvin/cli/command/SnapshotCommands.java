package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.client.KelvinClient;
import java.util.List;
import java.util.Map;

/** The commands on pinned snapshots. */
final class SnapshotCommands {
  static final Flag VERSION =
      new Flag(
          "version", "N", "A retained version, such as a result's snapshot_version (the latest)");
  static final List<String> COLUMNS = List.of("dataset", "name", "version", "user", "pinned_at");

  private SnapshotCommands() {}

  static Map<String, Object> pinSnapshot(KelvinClient client, Arguments arguments) {
    Long version = arguments.has(VERSION) ? arguments.getLong(VERSION, 0, 0, Long.MAX_VALUE) : null;
    return client
        .getSnapshots()
        .pinSnapshot(arguments.getOperand(0), arguments.getOperand(1), version);
  }

  static Map<String, Object> unpinSnapshot(KelvinClient client, Arguments arguments) {
    return client.getSnapshots().unpinSnapshot(arguments.getOperand(0), arguments.getOperand(1));
  }

  static Map<String, Object> listSnapshots(KelvinClient client, Arguments arguments) {
    return client
        .getSnapshots()
        .listSnapshots(arguments.getOperands().isEmpty() ? null : arguments.getOperand(0));
  }
}
