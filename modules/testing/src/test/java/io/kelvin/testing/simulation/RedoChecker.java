package io.kelvin.testing.simulation;

import com.google.protobuf.MessageLite;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeProcess;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.CloseQueryRequest;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReportProgressResponse;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks, from the messages alone, that recovery redoes only what is missing: no driver runs a
 * (task, slice) pair that a live holder is known to contain, or that a slice pack on a live node
 * does. A preempted query has given up its partials, and the reports that were in flight.
 */
final class RedoChecker implements FakeNetwork.Observer {
  private record Pair(long planHash, int task, int slice) {}

  /** Where a pair is, and since when a driver has known that. */
  private record Location(SimulatedNode holder, FakeProcess process, long sinceMillis) {}

  private record AttemptKey(long queryId, long attemptId) {}

  private record SliceKey(long planHash, int slice) {}

  private record PartialKey(long queryId, long partialId) {}

  private final SimulatedCluster cluster;
  private final Map<AttemptKey, Long> planHashesBySession = new HashMap<>();
  private final Map<AttemptKey, RunTask> attempts = new HashMap<>();
  private final Map<Pair, Location> locations = new HashMap<>();
  private final Set<PartialKey> releasedPartials = new HashSet<>();
  private final Map<SliceKey, List<Location>> packs = new HashMap<>();

  private final Map<SliceKey, Long> emptySliceMillis = new HashMap<>();
  private final Set<Long> preemptedQueryIds = new HashSet<>();
  private final Set<AttemptKey> yieldedSessions = new HashSet<>();

  RedoChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onRequest(FakeNetwork.Call call) {
    if (call.request() instanceof OpenQueryRequest open) {
      preemptedQueryIds.remove(open.getSpec().getQueryId());
      planHashesBySession.put(
          new AttemptKey(open.getSpec().getQueryId(), open.getSessionId()),
          open.getShape().getPlanHash());
    } else if (call.request() instanceof StartDriverRequest start) {
      forgetUnreportedSlices(start);
    } else if (call.request() instanceof CloseQueryRequest close) {
      forgetMergedPartials(close, cluster.getNode(call.to()));
    } else if (call.request() instanceof SyncRequest sync && isActive(sync.getQueryId())) {
      for (ExecutorCommand command : sync.getCommandsList()) {
        RunTask task = command.getRunTask();
        if (command.hasRunTask()
            && attempts.putIfAbsent(new AttemptKey(sync.getQueryId(), task.getAttemptId()), task)
                == null) {
          task.getBindingsList()
              .forEach(
                  binding ->
                      checkMissing(
                          new Pair(getPlanHash(sync), task.getTask(), binding.getSlice())));
        } else if (command.hasReleasePartial()) {
          int slice = command.getReleasePartial().getSlice();
          releasedPartials.add(
              new PartialKey(sync.getQueryId(), command.getReleasePartial().getPartialId()));
          locations
              .keySet()
              .removeIf(pair -> pair.planHash() == getPlanHash(sync) && pair.slice() == slice);
        }
      }
    }
  }

  @Override
  public void onResponse(FakeNetwork.Call call, MessageLite response) {
    if (call.request() instanceof CopyBlobRequest copy) {
      List<Location> copies =
          packs.get(new SliceKey(copy.getBlob().getId(), copy.getBlob().getPart()));
      // A copy that arrives after its source has died can be too late.
      if (copies != null && copies.stream().anyMatch(this::isKnownAndLive)) {
        copies.add(locateNode(cluster.getNode(call.to())));
      }
    }
    if (call.request() instanceof ReportProgressRequest report
        && ((ReportProgressResponse) response).getMustYield()) {
      preemptedQueryIds.add(report.getQueryId());
    }
    if (!(call.request() instanceof SyncRequest sync)
        || yieldedSessions.contains(new AttemptKey(sync.getQueryId(), sync.getSessionId()))) {
      return;
    }
    for (AttemptReport report : ((SyncResponse) response).getReportsList()) {
      if (report.hasResult()) {
        recordPack(getPlanHash(sync), report.getResult());
      }
      RunTask task =
          attempts.getOrDefault(
              new AttemptKey(sync.getQueryId(), report.getAttemptId()),
              RunTask.getDefaultInstance());
      for (PartialRef binding : task.getBindingsList()) {
        // A duplicate attempt can report after its partial has been merged and released.
        if (report.getAppliedSlicesList().contains(binding.getSlice())
            && !releasedPartials.contains(
                new PartialKey(sync.getQueryId(), binding.getPartialId()))) {
          SimulatedNode holder =
              cluster.getNode(binding.getAddress().isEmpty() ? call.to() : binding.getAddress());
          locations.putIfAbsent(
              new Pair(getPlanHash(sync), task.getTask(), binding.getSlice()), locateNode(holder));
        }
      }
    }
  }

  /**
   * Closing a session replaces the pending releases of its merged partials. Those of unfinished
   * slices stay recorded, so that a driver that discards them and redoes their pairs still fails.
   */
  private void forgetMergedPartials(CloseQueryRequest close, SimulatedNode holder) {
    AttemptKey session = new AttemptKey(close.getQueryId(), close.getSessionId());
    long planHash = planHashesBySession.get(session);
    boolean isYielded = preemptedQueryIds.contains(close.getQueryId());
    if (isYielded) {
      yieldedSessions.add(session);
    }
    locations
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().planHash() == planHash
                    && entry.getValue().holder().equals(holder)
                    && (isYielded
                        || packs.containsKey(new SliceKey(planHash, entry.getKey().slice()))));
  }

  /** A slice that its driver had yet to report is lost with that driver. */
  private void forgetUnreportedSlices(StartDriverRequest start) {
    long planHash = start.getShape().getPlanHash();
    if (start.getEpoch() > 1) {
      packs.keySet().removeIf(key -> key.planHash() == planHash);
      emptySliceMillis.keySet().removeIf(key -> key.planHash() == planHash);
      start.getFinishedSlicesList().forEach(slice -> recordPack(planHash, slice));
    }
  }

  /** The holders of a cancelled query free its partials before its driver stops. */
  private boolean isActive(long queryId) {
    return cluster.catalog.findQuery(queryId).orElseThrow().getPhase()
        == QueryPhase.QUERY_PHASE_ACTIVE;
  }

  private long getPlanHash(SyncRequest sync) {
    return planHashesBySession.get(new AttemptKey(sync.getQueryId(), sync.getSessionId()));
  }

  private void recordPack(long planHash, SliceResult slice) {
    List<Location> copies =
        packs.computeIfAbsent(new SliceKey(planHash, slice.getSlice()), _ -> new ArrayList<>());
    slice
        .getCopiesList()
        .forEach(copy -> copies.add(locateNode(cluster.getNode(copy.getNodeId()))));
    if (slice.getLength() == 0) {
      emptySliceMillis.putIfAbsent(
          new SliceKey(planHash, slice.getSlice()), cluster.clock.getMillis());
    }
  }

  private Location locateNode(SimulatedNode node) {
    return new Location(node, node.process, cluster.clock.getMillis());
  }

  private boolean isKnownAndLive(Location location) {
    return location.process().isRunning() && location.sinceMillis() < cluster.clock.getMillis();
  }

  private void checkMissing(Pair pair) {
    long nowMillis = cluster.clock.getMillis();
    Location location = locations.get(pair);
    if (location != null && isKnownAndLive(location)) {
      cluster.reportFailure(pair + " is redone, although " + location.holder() + " has it");
    }
    SliceKey slice = new SliceKey(pair.planHash(), pair.slice());
    if (emptySliceMillis.getOrDefault(slice, nowMillis) < nowMillis
        || packs.getOrDefault(slice, List.of()).stream().anyMatch(this::isKnownAndLive)) {
      cluster.reportFailure(pair + " is redone, although its slice is finished");
    }
  }
}
