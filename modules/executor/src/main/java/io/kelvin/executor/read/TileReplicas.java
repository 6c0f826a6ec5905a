package io.kelvin.executor.read;

import io.kelvin.protocol.RegionTree;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Where one job can read a tile. */
final class TileReplicas {
  /** Shorter stripes end more runs with a short read, and longer ones load the disks unevenly. */
  private static final int UNITS_PER_STRIPE = 24;

  private static final long GOLDEN_RATIO_STEP = 0x9E37_79B9_7F4A_7C15L;

  /** Differences of backlog well below this hardly affect the choice of a disk. */
  private static final double BASE_BACKLOG_MILLIS = 1_000;

  final long blobId;

  /** The replicas that have not failed to give this job bytes. */
  final List<Replica> usableReplicas;

  /** The same on every node, so that the tile's reads meet in one disk queue and page cache. */
  final @Nullable Replica preferredReplica;

  /** The replicas that this job has asked to verify the tile. */
  final Set<Replica> reportedReplicas = new HashSet<>();

  /** Whether a replica has responded without intact bytes. */
  boolean hasDamagedReplica;

  TileReplicas(long blobId, List<Replica> replicas) {
    this.blobId = blobId;
    usableReplicas = replicas;
    preferredReplica =
        replicas.stream().max(Comparator.comparingLong(this::computeRank)).orElse(null);
  }

  /**
   * Returns the one of {@code candidates} from which all nodes read the {@link ReadUnits unit}, so
   * that their requests meet in one disk's queue. Successive stripes are spread evenly, a disk's
   * share falls with the square of its backlog, and a small change of that moves few stripes.
   */
  Replica chooseDisk(List<Replica> candidates, int unitNumber, long nowMillis) {
    ToDoubleFunction<Replica> getWeight =
        replica -> {
          double millis = BASE_BACKLOG_MILLIS + replica.estimateMeanDiskBacklogMillis(nowMillis);
          return 1 / (millis * millis);
        };
    long phase = RegionTree.computeHash(blobId) + unitNumber / UNITS_PER_STRIPE * GOLDEN_RATIO_STEP;
    double position =
        (double) (phase >>> 11) / (1L << 53) * candidates.stream().mapToDouble(getWeight).sum();
    List<Replica> ranked =
        candidates.stream().sorted(Comparator.comparingLong(this::computeRank)).toList();
    for (Replica replica : ranked) {
      position -= getWeight.applyAsDouble(replica);
      if (position < 0) {
        return replica;
      }
    }
    return ranked.getLast();
  }

  private long computeRank(Replica replica) {
    return RegionTree.computeHash(RegionTree.computeHash(blobId) + replica.address.hashCode());
  }
}
