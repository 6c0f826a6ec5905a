package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.ClassifyTiles;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.Payload;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the index of each tile that an earlier release committed without value classes, and commits
 * its statistics. It holds one index at a time. A tile that cannot be read waits for a later pass.
 */
final class LegacyTileClassifier {
  private static final Backoff PASS_BACKOFF = new Backoff(1_000, 300_000);
  private static final long READ_TIMEOUT_MILLIS = 10_000;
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
      step = readTile(tile, new ArrayDeque<>(replicaSets.getReplicas(tile, Node::isLive)));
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

  /**
   * Adds {@code tile} to the batch, from the first of {@code replicas} that has an intact index.
   */
  private CompletableFuture<Void> readTile(TileRecord tile, Deque<Node> replicas) {
    if (replicas.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    BlobId blob = BlobMessages.createTileId(tile.getBlobId());
    ReadBlobsRequest request =
        ReadBlobsRequest.newBuilder()
            .setKind(blob.getKind())
            .addIds(tile.getBlobId())
            .addOffsets(BlobHeader.OFFSET)
            .addLengths(BlobHeader.LENGTH + tile.getIndexLength())
            .build();
    return term.readPayload(
            replicas.remove().getAddress(), BlobMethods.READ_BLOBS, request, READ_TIMEOUT_MILLIS)
        .thenAccept(payload -> addToBatch(tile, blob, payload))
        .exceptionallyCompose(_ -> readTile(tile, replicas));
  }

  private void addToBatch(TileRecord tile, BlobId blob, Payload payload) {
    try (payload) {
      ClassifyTiles.Entry.Builder entry =
          ClassifyTiles.Entry.newBuilder().setBlobId(tile.getBlobId());
      TileIndex.parseValidated(BlobHeader.getVerifiedContent(blob, payload.getBuffer()))
          .getSummary()
          .variables()
          .forEach(stats -> entry.addVariables(StatsMessages.toMessage(stats)));
      ClassifyTiles.Entry built = entry.build();
      batch.addTiles(built);
      batchBytes += built.getSerializedSize();
    }
  }
}
