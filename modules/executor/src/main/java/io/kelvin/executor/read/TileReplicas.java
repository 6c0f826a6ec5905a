package io.kelvin.executor.read;

import io.kelvin.protocol.RegionTree;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where one job can read a tile. */
final class TileReplicas {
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

  private long computeRank(Replica replica) {
    return RegionTree.computeHash(RegionTree.computeHash(blobId) + replica.address.hashCode());
  }
}
