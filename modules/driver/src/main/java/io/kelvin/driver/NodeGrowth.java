package io.kelvin.driver;

import io.kelvin.planner.Planner;
import io.kelvin.protocol.proto.Member;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Adds nodes to a query that will run for seconds more: nodes that have joined since it was planned
 * for the whole cluster, and nodes that are far less busy than its own. They get their tasks by
 * stealing. Each step at most doubles the node count. See journal/slow-nodes.md.
 */
final class NodeGrowth {
  private static final long STEP_MILLIS = 1_000;

  /** A new node costs a session, a cold cache and partials to merge. */
  private static final long MIN_REMAINING_MILLIS = 3_000;

  private static final int MIN_TASKS_PER_ADDED_NODE = 2;

  /** A node is free if the participants run more than this multiple of its queries. */
  private static final int MIN_LOAD_RATIO = 2;

  private final QueryScope scope;
  private final Planner planner;
  private final SessionManager sessions;
  private final LongPredicate tryReservePlanBytes;
  private long stepStartMillis = Long.MAX_VALUE;
  private double stepStartProgress;

  /** {@code tryReservePlanBytes} raises the memory of the driver's plan to its argument. */
  NodeGrowth(
      QueryScope scope,
      Planner planner,
      SessionManager sessions,
      LongPredicate tryReservePlanBytes) {
    this.scope = scope;
    this.planner = planner;
    this.sessions = sessions;
    this.tryReservePlanBytes = tryReservePlanBytes;
  }

  /** Runs once per tick. {@code queuedTaskCount} excludes the tasks that nodes have been sent. */
  void addNodesIfDue(double progress, int queuedTaskCount) {
    long nowMillis = scope.getMillis();
    List<Participant> participants = sessions.getParticipants();
    if (stepStartMillis > nowMillis || participants.isEmpty()) {
      startStep(progress);
    } else if (nowMillis - stepStartMillis >= STEP_MILLIS) {
      double progressPerMilli =
          (progress - stepStartProgress) / (double) (nowMillis - stepStartMillis);
      startStep(progress);
      if (progressPerMilli * MIN_REMAINING_MILLIS < 1 - progress && !isWaitingForDisks()) {
        int unstartedCount =
            queuedTaskCount
                + participants.stream().mapToInt(node -> node.workList.recallableTaskCount).sum();
        addNodes(Math.min(participants.size(), unstartedCount / MIN_TASKS_PER_ADDED_NODE));
      }
    }
  }

  private void startStep(double progress) {
    stepStartMillis = scope.getMillis();
    stepStartProgress = progress;
  }

  private boolean isWaitingForDisks() {
    List<Participant> participants = sessions.getParticipants();
    return 2
            * participants.stream()
                .filter(node -> node.workList.diskWaitEndMillis > scope.getMillis())
                .count()
        > participants.size();
  }

  private void addNodes(int maxCount) {
    List<Participant> participants = sessions.getParticipants();
    double meanQueryCount =
        participants.stream()
            .mapToInt(node -> 1 + node.workList.otherQueryCount)
            .average()
            .orElseThrow();
    List<Member> nodes =
        sessions
            .streamUnusedNodes()
            .filter(
                member ->
                    planner.usesEveryNode()
                        || MIN_LOAD_RATIO * member.getQueryCount() < meanQueryCount)
            .sorted(Comparator.comparingInt(Member::getQueryCount))
            .limit(maxCount)
            .toList();
    if (!nodes.isEmpty()
        && tryReservePlanBytes.test(
            planner.estimateDriverBytes(participants.size() + nodes.size()))) {
      sessions.addNodes(nodes);
    }
  }
}
