package io.kelvin.cli.ingest;

import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.format.EncodedTile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Prints the outcome of each tile, the progress and the totals. Thread-safe. */
final class IngestReport {
  private static final int MAX_WARNING_COUNT_PER_KIND = 10;
  private static final long WAIT_NOTE_INTERVAL_NANOS = 15_000_000_000L;

  /** The warnings whose texts differ only in their numbers. */
  private static final class WarningKind {
    final Set<String> printedTexts = new LinkedHashSet<>();
    int suppressedCount;
  }

  private final Terminal terminal;
  private final long startNanos = System.nanoTime();
  private final Map<String, WarningKind> warningKinds = new LinkedHashMap<>();
  private final Map<String, Long> removedByRangeCounts = new TreeMap<>();
  private long nextWaitNoteNanos = startNanos;
  private int tileCount;
  private int acknowledgedCount;
  private int unchangedCount;
  private int failedCount;
  private long readingCount;
  private long invalidCoordinateCount;
  private long sharedReadingCount;
  private long byteCount;
  private int exitStatus;

  IngestReport(Terminal terminal) {
    this.terminal = terminal;
  }

  synchronized void addExpectedTiles(int count) {
    tileCount += count;
  }

  synchronized void addUnchangedTile(Map<String, Object> tile) {
    unchangedCount++;
    if (terminal.isJson()) {
      Map<String, Object> line = new LinkedHashMap<>(tile);
      line.keySet().retainAll(List.of("tile_id", "version", "reading_count", "replicas"));
      line.put("skipped", true);
      terminal.printResult(line);
    }
    showProgress();
  }

  synchronized void addAcknowledgement(Map<String, Object> acknowledgement, EncodedTile tile) {
    acknowledgedCount++;
    readingCount += tile.readingCount();
    invalidCoordinateCount += tile.invalidCoordinateCount();
    byteCount += tile.bytes().length;
    tile.removedByRangeCounts()
        .forEach((name, count) -> removedByRangeCounts.merge(name, count, Long::sum));
    if (terminal.isJson()) {
      Map<String, Object> line = new LinkedHashMap<>(acknowledgement);
      line.put("invalid_coordinate_count", tile.invalidCoordinateCount());
      line.put("removed_by_range_counts", tile.removedByRangeCounts());
      terminal.printResult(line);
    } else if (acknowledgement.get("superseded_tile_ids") instanceof List<?> tileIds) {
      terminal.printNote(acknowledgement.get("tile_id") + " supersedes " + tileIds);
    }
    if (acknowledgement.containsKey("overlaps")) {
      addOverlaps(
          Json.getString(acknowledgement, "tile_id"), Json.getList(acknowledgement, "overlaps"));
    }
    showProgress();
  }

  private void addOverlaps(String tileId, List<?> overlaps) {
    for (Object element : overlaps) {
      Map<String, Object> overlap = Json.asObject(element, "an overlap");
      long count = Json.getLong(overlap, "reading_count");
      sharedReadingCount += count;
      addWarning(
          tileId,
          "overlaps",
          "the live tile %s has about %d of its readings too, at the same positions and times; queries count both"
              .formatted(Json.describe(overlap.get("tile_id")), count));
    }
  }

  synchronized void addWaitReason(String tileId, String reason) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWaitNoteNanos >= 0) {
      nextWaitNoteNanos = nowNanos + WAIT_NOTE_INTERVAL_NANOS;
      terminal.printNote("waiting: " + tileId + ": " + reason);
    }
  }

  synchronized void addFailure(String tileId, KelvinException failure) {
    failedCount++;
    // Status 1 has priority, since it may call for a retry; then 3, then 2.
    int status = failure.getCode().getExitStatus();
    exitStatus = status == 1 || exitStatus == 1 ? 1 : Math.max(exitStatus, status);
    boolean namesTile = terminal.isJson() || failure.getMessage().contains(tileId);
    terminal.printError(
        namesTile
            ? failure
            : new KelvinException(failure.getCode(), tileId + ": " + failure.getMessage()),
        tileId);
    showProgress();
  }

  /** Prints a warning for the first tile that has it, since files of one product share theirs. */
  synchronized void addWarning(String tileId, String warning) {
    addWarning(tileId, warning.replaceAll("[\\d.]+", "0"), warning);
  }

  private void addWarning(String tileId, String kindKey, String warning) {
    WarningKind kind = warningKinds.computeIfAbsent(kindKey, _ -> new WarningKind());
    if (kind.printedTexts.size() < MAX_WARNING_COUNT_PER_KIND && kind.printedTexts.add(warning)) {
      terminal.printNote("warning: " + tileId + ": " + warning);
    } else {
      kind.suppressedCount++;
    }
  }

  /** Prints the totals, and returns the exit status. */
  synchronized int finish() {
    for (WarningKind kind : warningKinds.values()) {
      if (kind.suppressedCount > 0) {
        terminal.printNote(
            "warning: %d more like this: %s"
                .formatted(kind.suppressedCount, kind.printedTexts.iterator().next()));
      }
    }
    if (!terminal.isJson()) {
      terminal.printResult(Map.of(), this::formatTotals);
    }
    return exitStatus;
  }

  private String formatTotals() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Ingested %,d of %,d tile(s): %,d readings, %s per replica, in %.1f s",
            acknowledgedCount,
            tileCount,
            readingCount,
            ByteSize.format(byteCount),
            (System.nanoTime() - startNanos) / 1e9));
    if (unchangedCount > 0) {
      lines.add(String.format(Locale.ROOT, "Skipped %,d unchanged tile(s)", unchangedCount));
    }
    if (invalidCoordinateCount > 0) {
      lines.add(invalidCoordinateCount + " reading(s) have no valid lat, lon or time");
    }
    if (sharedReadingCount > 0) {
      lines.add("About " + sharedReadingCount + " reading(s) are in an overlapping tile too");
    }
    removedByRangeCounts.forEach(
        (name, count) ->
            lines.add(count + " value(s) of " + name + " are outside its valid range"));
    return String.join("\n", lines);
  }

  private void showProgress() {
    int finishedCount = acknowledgedCount + unchangedCount + failedCount;
    terminal.showProgress(
        (double) finishedCount / tileCount,
        () -> finishedCount + " of " + tileCount + " tiles, " + ByteSize.format(byteCount));
  }
}
