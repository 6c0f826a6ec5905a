package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends a query whose failures go on for too long, with an error that names the nodes. */
final class FailureLimits {
  /** How long one task or slice may keep failing before the query does. */
  private static final long FAILURE_TIMEOUT_MILLIS = 30_000;

  private static final int MAX_DISK_FAULT_COUNT = 5;
  private static final int MAX_NAMED_NODE_COUNT = 20;

  /** Bounds the time to an error if tiles on live nodes are unreadable for every reader. */
  private static final int MAX_DISCOUNTED_EVICTION_COUNT = 5;

  /**
   * @param readerId the node whose reads alone can explain every failure, or null
   */
  private record Streak(long startMillis, int count, @Nullable String readerId) {}

  private final QueryScope scope;
  private final Members members;
  private final int maxEvictionsWithoutProgress;
  private final Map<String, Streak> streaks = new HashMap<>();
  private final Set<String> restartedSubjects = new HashSet<>();
  private final Map<String, Integer> readerEvictionCounts = new HashMap<>();
  private final Map<String, Long> evictedIncarnationsByNode = new HashMap<>();
  private final TreeSet<String> nodesLostWithoutProgress = new TreeSet<>();
  private final Map<Participant, Long> firstStoreFailureMillis = new HashMap<>();
  private final Set<String> evictedOwnerIds = new HashSet<>();
  private int evictionsWithoutProgress;

  FailureLimits(QueryScope scope, Members members, int nodeCount) {
    this.scope = scope;
    this.members = members;
    maxEvictionsWithoutProgress = 4 + 3 * nodeCount;
  }

  /** Returns the error in the report, or null if it has none. */
  static @Nullable KelvinException findError(AttemptReport report) {
    return report.getErrorCode().isEmpty()
        ? null
        : new KelvinException(
            ErrorCode.fromWireName(report.getErrorCode()), report.getErrorMessage());
  }

  /** Records that {@code subject}, a task or a slice, has succeeded. */
  void recordProgress(String subject) {
    forgetFailures(subject);
    evictionsWithoutProgress = 0;
    nodesLostWithoutProgress.clear();
  }

  /** Starts a new period if the attempt would end the query; true at most once per subject. */
  boolean tryRestartPeriod(String subject, Attempt attempt) {
    Streak streak = streaks.get(subject);
    return streak != null
        && attempt.startMillis() - streak.startMillis() > FAILURE_TIMEOUT_MILLIS
        && restartedSubjects.add(subject)
        && streaks.remove(subject, streak);
  }

  /** Evicts the report's failed nodes if the attempt would end the query, once per subject. */
  void evictUnreachableNodes(
      SessionManager sessions,
      String subject,
      Attempt attempt,
      AttemptReport report,
      String reasonPrefix) {
    if (tryRestartPeriod(subject, attempt)) {
      for (String address : report.getFailedAddressesList()) {
        Participant holder = sessions.findByAddress(address);
        if (holder != null) {
          scope.execute(() -> sessions.evict(holder, reasonPrefix + subject));
        }
      }
    }
  }

  void recordStoredPack(Participant owner) {
    firstStoreFailureMillis.remove(owner);
    evictedOwnerIds.remove(owner.node.getNodeId());
  }

  /**
   * Evicts an owner whose slow attempts keep failing to store any pack. The limit per slice is too
   * late for that, because a retry queues behind one timeout for each of the owner's other slices.
   * Throws if the node has been evicted for this before, and no other one is usable.
   */
  void evictStalledOwner(
      SessionManager sessions, Participant owner, Attempt attempt, AttemptReport report) {
    long nowMillis = scope.getMillis();
    if (nowMillis - attempt.startMillis() <= FAILURE_TIMEOUT_MILLIS
        || !report.getFailedAddressesList().contains(owner.node.getAddress())
        || nowMillis - firstStoreFailureMillis.computeIfAbsent(owner, _ -> nowMillis)
            <= FAILURE_TIMEOUT_MILLIS) {
      return;
    }
    scope.execute(
        () -> {
          if (sessions.getParticipants().contains(owner)) {
            String nodeId = owner.node.getNodeId();
            if (!evictedOwnerIds.add(nodeId) && !sessions.hasUsableNode(nodeId)) {
              throw createUnreachableError(report);
            }
            sessions.recordDiskFault(owner.node);
            sessions.evict(owner, "it cannot store slice packs");
          }
        });
  }

  /** Counts the subject as failing since {@code millis}, if it has failed and that is earlier. */
  void backdateFailures(String subject, long millis) {
    streaks.computeIfPresent(
        subject,
        (_, streak) ->
            new Streak(Math.min(millis, streak.startMillis()), streak.count(), streak.readerId()));
  }

  void forgetFailures(String subject) {
    streaks.remove(subject);
  }

  /**
   * Returns how often the subject has failed in a row. Throws {@code error} if the attempt started
   * after the timeout; its end would not do, since one attempt can take that long.
   */
  int recordFailure(String subject, Attempt attempt, Supplier<KelvinException> error) {
    return recordFailure(subject, attempt, null, error);
  }

  /** {@code readerId} is the node whose reads can explain this failure, or null. */
  int recordFailure(
      String subject, Attempt attempt, @Nullable String readerId, Supplier<KelvinException> error) {
    Streak streak = streaks.getOrDefault(subject, new Streak(scope.getMillis(), 0, readerId));
    if (attempt.startMillis() - streak.startMillis() > FAILURE_TIMEOUT_MILLIS) {
      throw error.get();
    }
    String commonReaderId = Objects.equals(readerId, streak.readerId()) ? readerId : null;
    streaks.put(subject, new Streak(streak.startMillis(), streak.count() + 1, commonReaderId));
    return streak.count() + 1;
  }

  /** Returns whether the attempt would end the query, although only {@code readerId} has failed. */
  boolean isExpiredForOneReader(String subject, Attempt attempt, String readerId) {
    Streak streak = streaks.get(subject);
    return streak != null
        && attempt.startMillis() - streak.startMillis() > FAILURE_TIMEOUT_MILLIS
        && readerId.equals(streak.readerId());
  }

  /** Evicts a node that cannot read tiles, and forgets the failures that no other node has had. */
  void evictReader(SessionManager sessions, Participant reader, String reason) {
    if (!sessions.getParticipants().contains(reader)) {
      return;
    }
    String nodeId = reader.node.getNodeId();
    if (readerEvictionCounts.merge(nodeId, 1, Integer::sum) <= MAX_DISCOUNTED_EVICTION_COUNT) {
      streaks.values().removeIf(streak -> nodeId.equals(streak.readerId()));
    }
    sessions.recordReadFault(reader.node);
    sessions.evict(reader, reason);
  }

  /**
   * Throws if the same processes keep being evicted while no work completes. The first eviction of
   * an incarnation is not counted, because only a second one shows that its process did not crash.
   */
  void recordEviction(NodeInfo node, String reason) {
    String nodeId = node.getNodeId();
    Long incarnation = node.getIncarnation();
    boolean isRepeated = incarnation.equals(evictedIncarnationsByNode.put(nodeId, incarnation));
    nodesLostWithoutProgress.add(nodeId);
    if (isRepeated && ++evictionsWithoutProgress > maxEvictionsWithoutProgress) {
      throw new KelvinException(
          ErrorCode.INSUFFICIENT_NODES,
          "no work completes on compute nodes %s; %s failed last: %s"
              .formatted(nodesLostWithoutProgress, nodeId, reason));
    }
  }

  /**
   * A node that cannot write or read its spill files has broken partials, which another node can
   * redo. Throws any other error, and this one if the node has had it too often.
   */
  void evictFailedHolders(
      SessionManager sessions, Participant runner, AttemptReport report, KelvinException error) {
    if (error.getCode() != ErrorCode.DISK_FULL && error.getCode() != ErrorCode.CORRUPT_DATA) {
      throw error;
    }
    List<Participant> holders =
        report.getFailedAddressesCount() == 0
            ? List.of(runner)
            : report.getFailedAddressesList().stream()
                .map(sessions::findByAddress)
                .filter(Objects::nonNull)
                .toList();
    for (Participant holder : holders) {
      scope.execute(
          () -> {
            if (sessions.getParticipants().contains(holder)) {
              if (sessions.recordDiskFault(holder.node) > MAX_DISK_FAULT_COUNT) {
                throw new KelvinException(
                    error.getCode(), holder.node.getNodeId() + ": " + error.getMessage());
              }
              sessions.evict(holder, error.getMessage());
            }
          });
    }
  }

  /**
   * Names the nodes that the report lists as failed or, if there are none, those that are not live.
   */
  KelvinException createUnreachableError(AttemptReport report) {
    List<String> addresses = report.getFailedAddressesList();
    List<String> nodeIds =
        members.getAll().stream()
            .filter(
                member ->
                    addresses.isEmpty()
                        ? !member.getIsLive()
                        : addresses.contains(member.getInfo().getAddress()))
            .map(member -> member.getInfo().getNodeId())
            .limit(MAX_NAMED_NODE_COUNT)
            .toList();
    return new KelvinException(
        ErrorCode.INSUFFICIENT_NODES,
        "nodes %s have been unreachable for over %d ms, and no others can take their part"
            .formatted(nodeIds, FAILURE_TIMEOUT_MILLIS));
  }
}
