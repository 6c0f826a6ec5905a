package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BlobCopy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Decides when an {@link AdoptionPass} runs. From a restore until collection is enabled, it is for
 * every tile that lacks replicas, and otherwise for those that have none.
 */
final class SegmentAdoption {
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  /** For a pass that has failed, and for files that return while the nodes stay the same. */
  private static final Backoff BACKOFF = new Backoff(1_000, 60_000);

  /** Passes that nothing has caused take at most this fraction of the time. */
  private static final int IDLE_TIME_RATIO = 20;

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;
  private final TileCopier copier;
  private CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
  private List<BlobCopy> passNodes = List.of();
  private BiConsumer<String, Long> undoListener = (_, _) -> {};
  private long fileCount;
  private int failureCount;
  private long nextPassMillis = Long.MIN_VALUE;

  SegmentAdoption(
      LeaderTerm term,
      Membership membership,
      ReplicaSets replicaSets,
      BlobClient blobs,
      TileCopier copier) {
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
    this.copier = copier;
    term.schedulePeriodic(CHECK_INTERVAL_MILLIS, this::checkTiles);
  }

  /** {@code listener} gets the dataset and version of a swap whose tiles are back in its inputs. */
  void setUndoListener(BiConsumer<String, Long> listener) {
    undoListener = listener;
  }

  /** Completes once a pass has ended that began after this call. */
  CompletableFuture<Void> adoptSegments() {
    return pass.handle((_, _) -> null).thenCompose(_ -> pass.isDone() ? startPass() : pass);
  }

  private void checkTiles() {
    if (!pass.isDone() || !isPossible()) {
      return;
    }
    long previousCount = fileCount;
    boolean isRestoring = !term.getCatalog().isCollectionEnabled();
    fileCount =
        isRestoring
            ? selectTiles().countFiles()
            : replicaSets.takeCensus().getTileCount(ReplicaHealth.UNRECOVERABLE);
    if (fileCount > previousCount || !passNodes.equals(listLiveNodes())) {
      nextPassMillis = Long.MIN_VALUE;
    }
    // The catalog has the replicas of its backup until a node's disk has been compared with it.
    boolean isNodeAwaited =
        isRestoring
            && membership.getNodes(Node::isStorage).stream()
                .anyMatch(node -> !node.isLive() && node.getState() != Node.State.DEAD);
    if (fileCount > 0 && !isNodeAwaited && term.getMillis() >= nextPassMillis) {
      startPass();
    }
  }

  private boolean isPossible() {
    Catalog catalog = term.getCatalog();
    return !catalog.isCollectionEnabled() || catalog.getFeatureLevel() >= FeatureLevels.TILE_MOVES;
  }

  private UnderReplicatedTiles selectTiles() {
    return new UnderReplicatedTiles(
        term,
        replicaSets,
        term.getCatalog().isCollectionEnabled() ? 1 : term.getOptions().replicaCount());
  }

  private List<BlobCopy> listLiveNodes() {
    return membership.getNodes(node -> node.isStorage() && node.isLive()).stream()
        .map(Node::toCopy)
        .toList();
  }

  private CompletableFuture<Void> startPass() {
    if (!isPossible()) {
      return CompletableFuture.completedFuture(null);
    }
    passNodes = listLiveNodes();
    long startMillis = term.getMillis();
    AdoptionPass started =
        new AdoptionPass(term, membership, replicaSets, new UnknownFiles(term, blobs), copier);
    pass =
        started
            .moveTiles(selectTiles())
            .whenComplete((_, failure) -> finishPass(started, startMillis, failure != null));
    term.logFailure(pass, "the search for other files of the tiles that lack replicas");
    return pass;
  }

  private void finishPass(AdoptionPass ended, long startMillis, boolean hasFailed) {
    ended.getUndoneVersionsByDataset().forEach(undoListener);
    failureCount = hasFailed ? failureCount + 1 : 0;
    long delayMillis =
        hasFailed
            ? BACKOFF.getDelayMillis(failureCount)
            : Math.max(BACKOFF.maxMillis(), IDLE_TIME_RATIO * (term.getMillis() - startMillis));
    // A move changes the count of files, which can hide a loss during the pass.
    nextPassMillis = term.getMillis() + (ended.hasMovedTiles() ? 0 : delayMillis);
  }
}
