package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.MemberIndex;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.ClassifyTiles;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the index of each tile that an earlier release committed without value classes, and commits
 * its statistics. It holds one index at a time. A tile that cannot be read waits for a later pass.
 */
final class LegacyTileClassifier {
  private static final Backoff PASS_BACKOFF = new Backoff(1_000, 300_000);
  private static final int PAGE_TILE_COUNT = 256;
  private static final int TARGET_COMMAND_BYTES = 256 * 1024;

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private final Deque<String> datasets = new ArrayDeque<>();
  private final Deque<TileRecord> page = new ArrayDeque<>();
  private final ClassifyTiles.Builder batch = ClassifyTiles.newBuilder();
  private int batchBytes;
  private long listedVersion;
  private int passCount;

  LegacyTileClassifier(LeaderTerm term, ReplicaSets replicaSets) {
    this.term = term;
    this.replicaSets = replicaSets;
  }

  /** No release commits such tiles any more, so the passes end with the first that finds none. */
  void schedulePass() {
    if (term.getCatalog().findUnclassifiedDatasets().isEmpty()) {
      return;
    }
    term.getLoop()
        .schedule(
            PASS_BACKOFF.getDelayMillis(++passCount),
            () -> {
              datasets.addAll(term.getCatalog().findUnclassifiedDatasets());
              runStep();
            });
  }

  private void runStep() {
    if (term.hasEnded()) {
      return;
    }
    CompletableFuture<?> step = CompletableFuture.completedFuture(null);
    if (batchBytes > 0 && (page.isEmpty() || batchBytes >= TARGET_COMMAND_BYTES)) {
      step = term.submit(Command.newBuilder().setClassifyTiles(batch.build()));
      term.logFailure(step, "classifying the tiles of an earlier release");
      batch.clear();
      batchBytes = 0;
    } else if (!page.isEmpty()) {
      TileRecord tile = page.remove();
      step = readTile(tile).thenAccept(index -> addToBatch(tile, index));
    } else if (!datasets.isEmpty()) {
      listPage();
    } else {
      schedulePass();
      return;
    }
    step.whenComplete((_, _) -> term.getLoop().execute(this::runStep));
  }

  private void listPage() {
    List<TileRecord> tiles =
        term.getCatalog().listLiveTiles(datasets.getFirst(), listedVersion, PAGE_TILE_COUNT);
    tiles.stream()
        .filter(tile -> term.getCatalog().isUnclassified(tile.getBlobId()))
        .forEach(page::add);
    listedVersion = tiles.isEmpty() ? 0 : tiles.getLast().getVersion();
    if (tiles.isEmpty()) {
      datasets.remove();
    }
  }

  /** After a restore, an adoption can have put the tile in segments. */
  private CompletableFuture<TileIndex> readTile(TileRecord tile) {
    List<TileRecord> files = term.getCatalog().listFilesOf(tile);
    if (files.size() == 1 && !files.getFirst().getIsSegment()) {
      return readIndex(files.getFirst());
    }
    MemberIndex member = new MemberIndex(tile.getVersion());
    CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
    for (TileRecord segment : files) {
      reading = reading.thenCompose(_ -> readIndex(segment)).thenAccept(member::addSegment);
    }
    return reading.thenApply(_ -> member.createIndex());
  }

  /** Reads the first replica that has an intact index. */
  private CompletableFuture<TileIndex> readIndex(TileRecord file) {
    CompletableFuture<TileIndex> index =
        CompletableFuture.failedFuture(
            new KelvinException(
                ErrorCode.DATA_UNAVAILABLE, file.getTileId() + " has no live replica"));
    for (Node node : replicaSets.getReplicas(file, Node::isLive)) {
      index =
          index.exceptionallyCompose(
              _ ->
                  new SegmentReader(term)
                      .readIndex(file.getBlobId(), node.getInfo(), file.getIndexLength()));
    }
    return index;
  }

  private void addToBatch(TileRecord tile, TileIndex index) {
    ClassifyTiles.Entry.Builder entry =
        ClassifyTiles.Entry.newBuilder().setBlobId(tile.getBlobId());
    // A segment orders the columns of all its members alike.
    List<String> names = term.getCatalog().listVariableNames(tile.getBlobId());
    index.getSummary().variables().stream()
        .filter(stats -> names.contains(stats.name()))
        .sorted(Comparator.comparingInt(stats -> names.indexOf(stats.name())))
        .forEach(stats -> entry.addVariables(StatsMessages.toMessage(stats)));
    ClassifyTiles.Entry built = entry.build();
    batch.addTiles(built);
    batchBytes += built.getSerializedSize();
  }
}
