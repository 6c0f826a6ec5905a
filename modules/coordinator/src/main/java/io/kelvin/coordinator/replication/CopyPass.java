package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Scans the catalog, and adds one replica to each selected tile, between all storage nodes at once.
 * It holds only a window of tiles, so a new leader loses no state.
 */
final class CopyPass {
  /** Transfers per node and direction while queries run, and otherwise. */
  static final int BUSY_TRANSFER_COUNT = 2;

  static final int IDLE_TRANSFER_COUNT = 8;

  /** The tiles that are examined for one whose nodes are free, per storage node. */
  private static final int WINDOW_PER_NODE = 16;

  /** Bounds one step: each search for a tile's target examines every candidate. */
  private static final int MAX_EXAMINED_NODE_COUNT = 1 << 16;

  /** A new replica beside {@code replicas} is to go to one of {@code targets}. */
  record CopyRequest(List<Node> replicas, List<Node> targets) {}

  interface Handler {
    /** Returns nothing if {@code tile} needs no copy. {@code candidates} have some free space. */
    Optional<CopyRequest> createRequest(TileRecord tile, List<Node> candidates);

    /** Called once a pass has examined its last tile; copies can still be running. */
    void onPassEnd(long examinedCount, long unplaceableCount);
  }

  private final LeaderTerm term;
  private final Placement placement;
  private final ReplicaSets replicaSets;
  private final TileCopier copier;
  private final Handler handler;
  private final Deque<TileRecord> window = new ArrayDeque<>();
  private Catalog.@Nullable TileCursor cursor;
  private boolean isStepScheduled;
  private long lastCopyMillis = Long.MIN_VALUE;

  /** The numbers of the tiles that the pass has examined, and that fit on no node. */
  private long examinedCount;

  private long unplaceableCount;

  CopyPass(
      LeaderTerm term,
      Placement placement,
      ReplicaSets replicaSets,
      TileCopier copier,
      Handler handler) {
    this.term = term;
    this.placement = placement;
    this.replicaSets = replicaSets;
    this.copier = copier;
    this.handler = handler;
  }

  boolean isRunning() {
    return cursor != null;
  }

  /** Returns the time of the latest successful copy of any pass, or Long.MIN_VALUE. */
  long getLastCopyMillis() {
    return lastCopyMillis;
  }

  /** Replaces the running pass. */
  void start(Predicate<int[]> replicaFilter) {
    stop();
    cursor = term.getCatalog().scanTiles(replicaFilter);
    scheduleStep();
  }

  /** Starts no further copy. */
  void stop() {
    cursor = null;
    window.clear();
    examinedCount = 0;
    unplaceableCount = 0;
  }

  /** Retries the waiting tiles, whose nodes another user of the copier can have released. */
  void scheduleStep() {
    if (!isStepScheduled && cursor != null) {
      isStepScheduled = true;
      term.logFailure(term.yieldLoop().thenRun(this::runStep), "a step of a copying pass");
    }
  }

  private void runStep() {
    isStepScheduled = false;
    Catalog.TileCursor pass = cursor;
    if (pass == null) {
      return;
    }
    List<Node> candidates = placement.getCandidates(0);
    int nodeCount = Math.max(1, candidates.size());
    int windowSize = WINDOW_PER_NODE * nodeCount;
    if (window.size() < windowSize && !pass.isDone()) {
      List<TileRecord> tiles = pass.readNext(windowSize - window.size());
      examinedCount += tiles.size();
      window.addAll(tiles);
    }
    int startSize = window.size();
    boolean isWindowExamined = startCopies(candidates, MAX_EXAMINED_NODE_COUNT / nodeCount + 1);
    if (window.isEmpty() && pass.isDone()) {
      cursor = null;
      handler.onPassEnd(examinedCount, unplaceableCount);
    } else if ((window.size() < windowSize && !pass.isDone())
        || (!isWindowExamined && window.size() < startSize)) {
      scheduleStep();
    }
  }

  /**
   * Moves the tiles that have to wait to the end of the window. Returns false if it has stopped
   * after {@code maxSearchCount} searches for a target.
   */
  private boolean startCopies(List<Node> candidates, int maxSearchCount) {
    int transferCount =
        term.getCatalog().getActiveQueries().isEmpty() ? IDLE_TRANSFER_COUNT : BUSY_TRANSFER_COUNT;
    int searchCount = 0;
    for (int remainingCount = window.size(); remainingCount > 0; remainingCount--) {
      if (searchCount == maxSearchCount) {
        return false;
      }
      TileRecord listed = window.removeFirst();
      boolean isWaiting;
      if (copier.findSource(listed, transferCount) == null) {
        isWaiting = !replicaSets.getReplicas(listed, Node::isLive).isEmpty();
      } else {
        searchCount++;
        isWaiting = !tryCopy(listed.getBlobId(), candidates, transferCount);
      }
      if (isWaiting) {
        window.addLast(listed);
      }
    }
    return true;
  }

  /** Returns false if the tile has to wait for a target's transfers to end. */
  private boolean tryCopy(long blobId, List<Node> candidates, int transferCount) {
    TileRecord tile = term.getCatalog().findTile(blobId).orElse(null);
    if (tile == null || copier.isLocked(blobId)) {
      return true;
    }
    Node source = copier.findSource(tile, transferCount);
    CopyRequest request = handler.createRequest(tile, candidates).orElse(null);
    if (source == null || request == null) {
      return true;
    }
    if (request.targets().isEmpty()) {
      unplaceableCount++;
      return true;
    }
    Node target =
        placement
            .getPolicy()
            .chooseTarget(
                request.targets(),
                request.replicas(),
                node -> copier.getReceiveCount(node) < transferCount);
    if (target != null) {
      copier
          .copyTile(tile, source, target, this::scheduleStep)
          .thenRun(() -> lastCopyMillis = term.getMillis());
    }
    return target != null;
  }
}
