package io.kelvin.coordinator.term;

import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.proto.UserLimits;

/**
 * The policies of the leader.
 *
 * @param maxResultBytes the largest dense result of a query
 * @param maxQueueLength the most queries that are queued or running
 * @param snapshotRetentionMillis how long a superseded snapshot stays queryable
 * @param resultRetentionMillis how long a result stays readable after its query succeeded
 * @param uploadTimeoutMillis how long an upload can go without progress before it is fenced
 * @param maxFeatureLevel the highest feature level that this coordinator lets the cluster rise to
 * @param heapBytes the largest heap of this coordinator
 */
public record LeaderOptions(
    int replicaCount,
    long maxResultBytes,
    int maxQueueLength,
    long snapshotRetentionMillis,
    long resultRetentionMillis,
    long uploadTimeoutMillis,
    AbsenceTimeouts absenceTimeouts,
    int maxFeatureLevel,
    long heapBytes,
    CompactionOptions compaction,
    UserLimits defaultUserLimits) {
  public static final int MIN_REPLICA_COUNT = 2;

  public LeaderOptions {
    if (replicaCount < MIN_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "replicaCount must be at least %d, got %d".formatted(MIN_REPLICA_COUNT, replicaCount));
    }
  }

  public CoordinatorMemory getMemory() {
    return new CoordinatorMemory(heapBytes);
  }
}
