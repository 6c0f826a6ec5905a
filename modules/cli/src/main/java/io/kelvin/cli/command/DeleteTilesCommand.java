package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Deletes the tiles that its operands and flags select. */
final class DeleteTilesCommand implements Command {
  private static final Flag YES =
      new Flag("yes", "Delete; without it the command only counts the tiles");
  private static final Flag DRY_RUN = new Flag("dry-run", "List the tiles, and delete nothing");
  private static final Flag ID_PATTERN =
      new Flag("id-pattern", "GLOB", "Tiles whose whole id matches, with * and ?");
  private static final Flag TIME =
      new Flag("time", "START,END", "Tiles wholly within this time range");
  private static final Flag BBOX = new Flag("bbox", "W,S,E,N", "Tiles wholly within this box");

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of(ID_PATTERN, TIME, BBOX, YES, DRY_RUN));
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    String dataset = arguments.getOperand(0);
    Map<String, Object> filter = createFilter(arguments);
    boolean listsTiles = arguments.has(DRY_RUN);
    boolean isDryRun = listsTiles || !arguments.has(YES);
    Map<String, Object> totals =
        ConnectionFlags.createClient(arguments)
            .getAdmin()
            .deleteTiles(
                dataset,
                filter,
                isDryRun,
                tileId -> {
                  if (listsTiles) {
                    terminal.printResult(Map.of("tile_id", tileId), () -> tileId);
                  }
                });
    long remainingCount = Json.getLong(totals, "remaining_tile_count");
    if (isDryRun) {
      String summary =
          "this would delete %s of the %d tiles of dataset %s (%s)"
              .formatted(
                  totals.get("tile_count"),
                  remainingCount,
                  Json.describe(dataset),
                  ByteSize.format(Json.getLong(totals, "stored_bytes")));
      if (!listsTiles) {
        throw Arguments.createError(
            "%s, which cannot be undone; add %s to delete them, or %s to list them"
                .formatted(summary, YES, DRY_RUN));
      }
      terminal.printNote(summary);
    } else {
      terminal.printResult(totals);
    }
    return 0;
  }

  private static Map<String, Object> createFilter(Arguments arguments) {
    List<String> tileIds = arguments.getOperands().subList(1, arguments.getOperands().size());
    Map<String, Object> filter =
        Json.createObject(
            "tile_ids", tileIds.isEmpty() ? null : tileIds,
            "id_pattern", arguments.getOptional(ID_PATTERN),
            "time", arguments.has(TIME) ? arguments.getList(TIME) : null);
    if (arguments.has(BBOX)) {
      filter.put(
          "bbox",
          arguments.getList(BBOX).stream().map(edge -> Arguments.parseDouble(BBOX, edge)).toList());
    }
    if (filter.isEmpty()) {
      throw Arguments.createError(
          "give tile ids, %s, %s or %s; `kelvin dataset delete` deletes a dataset"
              .formatted(ID_PATTERN, TIME, BBOX));
    }
    return filter;
  }
}
