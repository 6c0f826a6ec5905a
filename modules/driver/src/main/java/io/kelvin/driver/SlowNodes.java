package io.kelvin.driver;

import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.ScanComparison;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.protocol.proto.WorkStats;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Marks the participants that are far slower than the others. Such a node gets tasks only while
 * many are unfinished, and gets no slices to hold or finish. It is evicted once waiting for it has
 * cost as much as redoing its partials, or sooner if the leader has found it slow. See
 * journal/slow-nodes.md.
 */
final class SlowNodes {
  /** A node is sent a comparison for this much scan time, so a short query sends none. */
  private static final long MIN_COMPARED_NANOS = 100_000_000;

  /** The same for a running scan, whose time can be divided among dozens of queries. */
  private static final long MIN_LONG_SCAN_NANOS = 10_000_000;

  /** The chunks of a running scan can cost this many times the mean, without being evidence. */
  private static final double LONG_SCAN_TOLERANCE = 1.5;

  private static final int MIN_MEASURED_TASK_COUNT = 6;
  private static final double WEIGHT_DECAY_PER_TASK = 0.9;

  /** Assumed for a node whose link to storage is slow, which its scan times do not show. */
  private static final double DEGRADED_SLOWDOWN = 8;

  private static final long MIN_BLOCKING_MILLIS = 2_000;

  /** The measurements of one participant. */
  private static final class Load {
    double recentNanos;
    double recentReadingCount;
    double recentTaskCount;
    long uncomparedNanos;
    int uncomparedTaskCount;
    long uncomparedReadingCount;
    long longScanNanos;
    long longScanReadingCount;
    double reportedSlowdown;
    boolean hasSlowdownExpired;

    /** The time for which the query has waited for slow nodes only, while this one was slow. */
    long blockingMillis;

    /** The leader had found it slow before it joined, so the query has no better node. */
    boolean isLastResort;

    /** The time since the leader found it slow. */
    long slowMillis;
  }

  private final QueryScope scope;
  private final Members members;
  private final SessionManager sessions;
  private final CoverageTable coverageTable;
  private final boolean isEnabled;
  private final Map<Participant, Load> loads = new LinkedHashMap<>();
  private long measuredTaskCount;

  /** 0 until enough tasks have ended, on at least two nodes. */
  private double medianNanosPerReading;

  SlowNodes(
      QueryScope scope,
      Members members,
      Query query,
      SessionManager sessions,
      CoverageTable coverageTable) {
    this.scope = scope;
    this.members = members;
    this.sessions = sessions;
    this.coverageTable = coverageTable;
    // The queue of a slow node is emptied by stealing.
    isEnabled = query.isEnabled(Optimization.WORK_STEALING);
  }

  void recordWork(Participant runner, WorkStats work) {
    if (work.getReadingsScanned() > 0 && work.getScanNanos() > 0) {
      Load load = getLoad(runner);
      load.recentNanos = WEIGHT_DECAY_PER_TASK * load.recentNanos + (double) work.getScanNanos();
      load.recentReadingCount =
          WEIGHT_DECAY_PER_TASK * load.recentReadingCount + (double) work.getReadingsScanned();
      load.recentTaskCount = WEIGHT_DECAY_PER_TASK * load.recentTaskCount + 1;
      measuredTaskCount++;
      load.uncomparedTaskCount++;
      load.uncomparedNanos += work.getScanNanos();
      load.uncomparedReadingCount += work.getReadingsScanned();
    }
  }

  void addParticipant(Participant participant, OpenQueryResponse response) {
    getLoad(participant).isLastResort = members.isSlow(participant.node.getNodeId());
    recordSlowdown(participant, response.getSlowdown(), response.getHasSlowdownExpired());
  }

  /** Takes these fields of the participant's latest response. */
  private void recordSlowdown(
      Participant participant, double slowdown, boolean hasSlowdownExpired) {
    getLoad(participant).reportedSlowdown = slowdown;
    getLoad(participant).hasSlowdownExpired = hasSlowdownExpired;
  }

  void recordLoad(Participant participant, SyncResponse response) {
    recordSlowdown(participant, response.getSlowdown(), response.getHasSlowdownExpired());
    Load load = getLoad(participant);
    long nanos = response.getLongScanNanos() - load.longScanNanos;
    if (nanos >= MIN_LONG_SCAN_NANOS && medianNanosPerReading > 0) {
      double readingCount =
          (double) (response.getLongScanReadingCount() - load.longScanReadingCount);
      sendComparison(
          participant,
          nanos,
          0,
          (long) (LONG_SCAN_TOLERANCE * medianNanosPerReading * readingCount));
    }
    if (nanos >= MIN_LONG_SCAN_NANOS) {
      load.longScanNanos = response.getLongScanNanos();
      load.longScanReadingCount = response.getLongScanReadingCount();
    }
  }

  void removeParticipant(Participant participant) {
    loads.remove(participant);
    updateSlowdowns();
  }

  /**
   * Sets {@link Participant#slowdown} and {@link Participant#avoidsSlices}. At least half of the
   * participants are left to do the work. Only tasks are measured, so a node whose slowdown has
   * expired gets tasks before it gets slices.
   */
  void updateSlowdowns() {
    List<Participant> participants = sessions.getParticipants();
    long fastCount =
        participants.stream()
            .filter(node -> findSlowdown(node) == 0 && node.unreadableTasks.isEmpty())
            .count();
    long measuredFastCount =
        participants.stream()
            .filter(node -> findSlowdown(node) == 0 && !getLoad(node).hasSlowdownExpired)
            .count();
    for (Participant participant : participants) {
      double slowdown =
          isEnabled && 2 * fastCount >= participants.size() ? findSlowdown(participant) : 0;
      if (slowdown > 0 && !participant.isSlow()) {
        scope.logInfo(
            "avoiding %s: it is %d times slower than other nodes"
                .formatted(participant.node.getNodeId(), Math.round(slowdown)));
      }
      participant.slowdown = slowdown;
      participant.avoidsSlices =
          slowdown > 0
              || (isEnabled
                  && 2 * measuredFastCount >= participants.size()
                  && getLoad(participant).hasSlowdownExpired);
    }
  }

  /** Runs once per tick, {@code elapsedMillis} after the previous one. */
  void checkParticipants(long elapsedMillis) {
    updateSlowdowns();
    List<Load> measured = loads.values().stream().filter(load -> load.recentTaskCount > 0).toList();
    double nanosPerReading =
        findMedian(measured, load -> load.recentNanos / load.recentReadingCount);
    if (measured.size() > 1 && measuredTaskCount >= MIN_MEASURED_TASK_COUNT) {
      medianNanosPerReading = nanosPerReading;
      double nanosPerTask = findMedian(measured, load -> load.recentNanos / load.recentTaskCount);
      loads.forEach((node, load) -> compareEndedTasks(node, load, nanosPerReading, nanosPerTask));
    }
    for (Participant participant : List.copyOf(sessions.getParticipants())) {
      leaveIfSlow(participant, elapsedMillis, nanosPerReading);
    }
    if (isWaitingOnlyForSlowNodes()) {
      for (Participant participant : List.copyOf(sessions.getParticipants())) {
        if (participant.isSlow()
            && !(participant.attempts.isEmpty() && participant.partials.isEmpty())) {
          evictIfCheaper(participant, elapsedMillis, nanosPerReading);
        }
      }
    }
  }

  /** Returns the lower median, so that the faster of two nodes is the reference; 0 for none. */
  private static double findMedian(List<Load> measured, ToDoubleFunction<Load> value) {
    double[] values = measured.stream().mapToDouble(value).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  private static void compareEndedTasks(
      Participant node, Load load, double nanosPerReading, double nanosPerTask) {
    if (load.uncomparedNanos < MIN_COMPARED_NANOS) {
      return;
    }
    long nanosByReadings = (long) (nanosPerReading * (double) load.uncomparedReadingCount);
    long nanosByTasks = (long) (nanosPerTask * load.uncomparedTaskCount);
    sendComparison(
        node,
        load.uncomparedNanos,
        Math.min(nanosByReadings, nanosByTasks),
        Math.max(nanosByReadings, nanosByTasks));
    load.uncomparedNanos = 0;
    load.uncomparedReadingCount = 0;
    load.uncomparedTaskCount = 0;
  }

  private static void sendComparison(
      Participant node, long actualNanos, long minExpectedNanos, long maxExpectedNanos) {
    node.channel.deferCommand(
        ExecutorCommand.newBuilder()
            .setScanComparison(
                ScanComparison.newBuilder()
                    .setActualNanos(actualNanos)
                    .setMinExpectedNanos(minExpectedNanos)
                    .setMaxExpectedNanos(maxExpectedNanos))
            .build());
  }

  private boolean isWaitingOnlyForSlowNodes() {
    List<Participant> participants = sessions.getParticipants();
    return participants.stream().anyMatch(Participant::isSlow)
        && participants.stream().anyMatch(node -> !node.attempts.isEmpty())
        && participants.stream()
            .filter(node -> !node.isSlow())
            .allMatch(SlowNodes::isWaitingForSlowNodes);
  }

  /** A node finishes slices in order, so the later ones wait behind the first. */
  private static boolean isWaitingForSlowNodes(Participant node) {
    Collection<Attempt> attempts = node.attempts.values();
    return Stream.concat(
            attempts.stream().filter(Attempt.OfTask.class::isInstance),
            attempts.stream().filter(Attempt.OfSlice.class::isInstance).limit(1))
        .allMatch(SlowNodes::needsSlowNode);
  }

  private static boolean needsSlowNode(Attempt attempt) {
    List<Partial> partials =
        switch (attempt) {
          case Attempt.OfTask ofTask -> ofTask.bindings();
          case Attempt.OfSlice ofSlice -> ofSlice.slice().partials;
        };
    return partials.stream().anyMatch(partial -> partial.holder.isSlow());
  }

  private void evictIfCheaper(Participant slowNode, long elapsedMillis, double nanosPerReading) {
    Load load = getLoad(slowNode);
    load.blockingMillis += elapsedMillis;
    double redoMillis = estimateRedoMillis(slowNode, nanosPerReading);
    if ((double) load.blockingMillis > Math.max(MIN_BLOCKING_MILLIS, redoMillis)) {
      sessions.evictSlowNode(
          slowNode,
          "it is slow, and the query has waited %d ms for it".formatted(load.blockingMillis));
    }
  }

  /**
   * Evicts a node that the leader has found slow, unless it ends its part in the time of a redo.
   * The query does not first wait for it, so the redo overlaps the remaining work.
   */
  private void leaveIfSlow(Participant participant, long elapsedMillis, double nanosPerReading) {
    if (isEnabled && members.isSlow(participant.node.getNodeId()) && !coverageTable.isFinished()) {
      Load load = getLoad(participant);
      load.slowMillis += elapsedMillis;
      if (!load.isLastResort
          && (double) load.slowMillis > estimateRedoMillis(participant, nanosPerReading)) {
        sessions.evictSlowNode(participant, "the leader has found it slow");
      }
    }
  }

  /** Without another fast participant, a replacement of the same size redoes the work. */
  private double estimateRedoMillis(Participant slowNode, double nanosPerReading) {
    double fastCoreCount =
        sessions.getParticipants().stream()
            .filter(node -> node != slowNode && !node.isSlow())
            .mapToDouble(node -> node.node.getCoreCount() / (1.0 + node.workList.otherQueryCount))
            .sum();
    return coverageTable.countHeldReadings(slowNode)
        * nanosPerReading
        / 1e6
        / (fastCoreCount > 0 ? fastCoreCount : slowNode.node.getCoreCount());
  }

  private double findSlowdown(Participant participant) {
    Member member = members.findById(participant.node.getNodeId());
    return Math.max(
        getLoad(participant).reportedSlowdown,
        member != null && member.getIsDegraded() ? DEGRADED_SLOWDOWN : 0);
  }

  private Load getLoad(Participant participant) {
    return loads.computeIfAbsent(participant, _ -> new Load());
  }
}
