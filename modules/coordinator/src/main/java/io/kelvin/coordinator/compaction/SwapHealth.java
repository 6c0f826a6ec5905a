package io.kelvin.coordinator.compaction;

import io.kelvin.catalog.UnreleasedSwap;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.replication.ReplicaSets;
import io.kelvin.coordinator.term.LeaderTerm;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides, from the replicas of their outputs, which of a dataset's unreleased swaps must be built
 * again. Valid for one step of the event loop.
 */
public final class SwapHealth {
  /** The retired {@code sourceBlobIds} have the same readings as the {@code replacedBlobIds}. */
  record Rebuild(Set<Long> sourceBlobIds, Set<Long> replacedBlobIds) {}

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private final List<UnreleasedSwap> swaps;
  private final Map<Long, UnreleasedSwap> swapsByInput = new HashMap<>();
  private final Map<Long, UnreleasedSwap> swapsByOutput = new HashMap<>();

  public SwapHealth(LeaderTerm term, ReplicaSets replicaSets, String dataset) {
    this.term = term;
    this.replicaSets = replicaSets;
    swaps = term.getCatalog().listUnreleasedSwaps(dataset);
    for (UnreleasedSwap swap : swaps) {
      swap.inputBlobIds().forEach(blobId -> swapsByInput.put(blobId, swap));
      swap.outputBlobIds().forEach(blobId -> swapsByOutput.put(blobId, swap));
    }
  }

  /** Returns the first rebuild that replaces a lost segment, and whose sources are all readable. */
  Optional<Rebuild> findRebuild() {
    return swaps.stream()
        .filter(swap -> hasSegmentBelow(swap, 1))
        .flatMap(swap -> planRebuild(swap).stream())
        .findFirst();
  }

  /** Returns whether a lost segment that cannot be built again keeps inputs from their release. */
  boolean hasUnrecoverableSegment() {
    return swaps.stream().anyMatch(swap -> hasSegmentBelow(swap, 1) && planRebuild(swap).isEmpty());
  }

  /**
   * Includes each later swap that has rewritten an output, and each earlier one that has written a
   * lost input. The files between the included swaps are neither read nor replaced.
   */
  private Optional<Rebuild> planRebuild(UnreleasedSwap first) {
    Set<Long> versions = new TreeSet<>();
    Set<Long> inputIds = new TreeSet<>();
    Set<Long> outputIds = new TreeSet<>();
    Deque<UnreleasedSwap> pending = new ArrayDeque<>(List.of(first));
    while (!pending.isEmpty()) {
      UnreleasedSwap swap = pending.removeFirst();
      if (!versions.add(swap.version())) {
        continue;
      }
      List<Long> lostInputIds =
          swap.inputBlobIds().stream().filter(blobId -> countReplicas(blobId) == 0).toList();
      if (!swap.hasAllInputs() || !swapsByOutput.keySet().containsAll(lostInputIds)) {
        return Optional.empty();
      }
      lostInputIds.stream().map(swapsByOutput::get).forEach(pending::add);
      swap.outputBlobIds().stream()
          .map(swapsByInput::get)
          .filter(Objects::nonNull)
          .forEach(pending::add);
      inputIds.addAll(swap.inputBlobIds());
      outputIds.addAll(swap.outputBlobIds());
    }
    Set<Long> sourceIds = new TreeSet<>(inputIds);
    sourceIds.removeAll(outputIds);
    outputIds.removeAll(inputIds);
    return Optional.of(new Rebuild(sourceIds, outputIds));
  }

  private boolean hasSegmentBelow(UnreleasedSwap swap, int replicaCount) {
    return swap.outputBlobIds().stream()
        .anyMatch(
            blobId -> !swapsByInput.containsKey(blobId) && countReplicas(blobId) < replicaCount);
  }

  private int countReplicas(long blobId) {
    return replicaSets
        .getReplicas(term.getCatalog().findTile(blobId).orElseThrow(), Permission.READ)
        .size();
  }
}
