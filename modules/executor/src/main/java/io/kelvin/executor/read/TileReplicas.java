package io.kelvin.executor.read;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Where one job can read a tile. */
final class TileReplicas {
  final long blobId;

  /** The replicas that have not failed to give this job bytes. */
  final List<Replica> usableReplicas;

  /** The replicas that this job has asked to verify the tile. */
  final Set<Replica> reportedReplicas = new HashSet<>();

  /** Whether a replica has responded without intact bytes. */
  boolean hasDamagedReplica;

  TileReplicas(long blobId, List<Replica> replicas) {
    this.blobId = blobId;
    usableReplicas = replicas;
  }
}
