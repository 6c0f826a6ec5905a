package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compacts the tiles that a dataset has now, and waits until that has ended. */
final class DatasetCompactCommand implements Command {
  /** A wait that fewer statuses report is part of normal operation. */
  private static final int REPORTED_REPEAT_COUNT = 4;

  private long totalBytes = 1;
  private @Nullable Object lastReason;
  private int repeatCount;

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of());
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Map<String, Object> outcome =
        ConnectionFlags.createClient(arguments)
            .getAdmin()
            .compactDataset(arguments.getOperand(0), status -> showStatus(terminal, status));
    terminal.printResult(
        outcome,
        () ->
            "%s is compacted. Segments: %s. Tiles outside segments: %s"
                .formatted(
                    outcome.get("dataset"),
                    outcome.get("segment_count"),
                    outcome.get("uncompacted_tile_count")));
    return 0;
  }

  private void showStatus(Terminal terminal, Map<String, Object> status) {
    Object reason = status.get("waiting_reason");
    repeatCount = Objects.equals(reason, lastReason) ? repeatCount + 1 : 0;
    lastReason = reason;
    if (reason != null && repeatCount == REPORTED_REPEAT_COUNT) {
      terminal.printNote("Waiting: " + reason);
    }
    long remainingBytes = Json.getLong(status, "remaining_bytes");
    totalBytes = Math.max(totalBytes, remainingBytes);
    terminal.showProgress(
        1 - (double) remainingBytes / totalBytes,
        () -> ByteSize.format(totalBytes - remainingBytes) + " of " + ByteSize.format(totalBytes));
  }
}
