package io.kelvin.coordinator.query;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.ReportProgressRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The leader's soft state of a query that is queued or running, or that recomputes lost slices. */
final class ActiveQuery {
  /**
   * @param millis when the driver was replaced
   * @param isPause whether it had reported, and then its whole node was silent
   */
  record FailedDriver(BlobCopy process, long millis, boolean isPause) {
    String getNodeId() {
      return process.getNodeId();
    }
  }

  /** The record's, with the layout version of {@link #layoutPin} if there is one. */
  QuerySpec spec;

  final SliceLog slices = new SliceLog();

  /** The query has succeeded, and runs again for the slices that it has lost since. */
  final boolean isRecomputation;

  /** The layout of a recomputation, or of a query whose record's layout has ended. */
  LayoutPins.@Nullable Pin layoutPin;

  private final long acceptEpochMillis;
  private final OptionalLong acceptRunningTimeMillis;
  final int timeoutSeconds;

  /** The record's {@code query_fingerprint}, which is 0 if its release had none. */
  final long fingerprint;

  /** An identical query that was accepted earlier, or 0. */
  long identicalQueryId;

  boolean awaitsIdenticalQuery;

  /** Earlier recomputations have not helped, so clients are not told to wait for it. */
  boolean isRecoveryFailing;

  /** The live nodes on which packs of this query were unreadable. */
  List<String> unreadablePackNodeIds = List.of();

  /** The unreachable nodes whose slices {@link SliceRecovery} has recently searched for. */
  final Set<String> lossScanAddresses = new HashSet<>();

  long lossScanMillis;

  int epoch;
  BlobCopy driver;

  /** Whether this leader has had a full report of the epoch, and every report since. */
  boolean hasFullReport;

  long lastReportSequence;

  /** On the failure detector's clock: the last report, or the driver's start. */
  long lastReportMillis;

  /** On the failure detector's clock: when the lack of any compute node began, or -1. */
  long withoutDriverSinceMillis = -1;

  /** The largest memory budget of a node whose driver could not hold the plan, or -1. */
  long insufficientBudgetBytes = -1;

  /** On the failure detector's clock: since when only unavailable nodes hold a slice, or -1. */
  long withoutExecutorSinceMillis = -1;

  /** The processes whose drivers failed since the query's greatest progress, in order. */
  final List<FailedDriver> failedDrivers = new ArrayList<>();

  /** The size of {@link #failedDrivers} when a driver last exceeded its own previous report. */
  int failureCountAtLastAdvance;

  /** On the failure detector's clock: the present driver's start. */
  long driverStartMillis;

  /** On the failure detector's clock: that start, or the last change of {@link #progress}. */
  long lastAdvanceMillis;

  final Map<String, MemoryFailures.Presence> presenceByNode = new HashMap<>();

  /** The nodes that ran out of memory, or had an uncaught error, while the query was on them. */
  final List<String> exhaustedNodeIds = new ArrayList<>();

  final CrashSuspects.History crashes = new CrashSuspects.History();

  /** The commit of the present driver's result, while it is in flight. */
  @Nullable CompletableFuture<Void> finishCommit;

  boolean isCheckpointing;
  double greatestProgress;

  /** The epoch of the last report that had a plan, and hence a value for {@link #progress}. */
  private int progressEpoch;

  /** Since when the nodes chosen for the driver have been unreachable, or -1 after a report. */
  long unreachableSinceMillis = -1;

  /** The present driver has not reported since a suspension, which may have stopped it. */
  boolean mayBeStopped;

  /**
   * {@link DriverTextBudget} has no room yet for the present driver, which has not been started.
   */
  boolean isStartDeferred;

  /** A command that changes the epoch is in flight. */
  boolean isReplacingDriver;

  /** The error with which the query is to end once that command has completed. */
  @Nullable KelvinException pendingError;

  /** A command that ends the query is in flight. */
  boolean isEnding;

  boolean hasEnded;
  boolean hasBeenGranted;

  /** The slices for which {@link SliceBudget} has reserved heap. */
  int reservedSliceCount;

  /** Set while the query waits for that reservation. */
  Admission.@Nullable QueueStatus sliceQueueStatus;

  int planQueuePosition;
  double progress;
  String waitReason = "";
  String strategy = "";
  String statsJson = "";
  String planJson = "";
  long checkpointedSequence;

  /** Completed, and removed, at the next change of the slices or when the query ends. */
  private final List<CompletableFuture<@Nullable Void>> sliceWatchers = new ArrayList<>();

  private final List<CompletableFuture<@Nullable Void>> endWatchers = new ArrayList<>();

  ActiveQuery(QueryRecord record, long reportMillis) {
    this(record, reportMillis, null);
  }

  ActiveQuery(QueryRecord record, long reportMillis, LayoutPins.@Nullable Pin layoutPin) {
    this.layoutPin = layoutPin;
    spec =
        layoutPin == null
            ? record.getSpec()
            : record.getSpec().toBuilder().setLayoutVersion(layoutPin.getLayoutVersion()).build();
    lastAdvanceMillis = reportMillis;
    isRecomputation = record.getPhase() == QueryPhase.QUERY_PHASE_SUCCEEDED;
    acceptEpochMillis = record.getAcceptTimeMillis();
    acceptRunningTimeMillis =
        record.hasAcceptRunningTimeMillis()
            ? OptionalLong.of(record.getAcceptRunningTimeMillis())
            : OptionalLong.empty();
    timeoutSeconds = record.getTimeoutSeconds();
    fingerprint = record.getQueryFingerprint();
    epoch = record.getEpoch();
    driver = record.getDriver();
    lastReportMillis = reportMillis;
    driverStartMillis = reportMillis;
    hasBeenGranted = record.hasShape();
    reservedSliceCount = record.getPlannedSliceCount();
    slices.setShape(record.getShape());
    slices.putSlices(record.getSlicesList());
    checkpointedSequence = slices.getLastSequence();
  }

  /** Returns whether tiles have moved to other files, so that its layout cannot be listed. */
  boolean hasEndedLayout(Catalog catalog) {
    return catalog.getFeatureLevel() >= FeatureLevels.SEGMENTS
        && spec.getLayoutVersion() < catalog.getOldestLayoutVersion(QuerySpecs.getDataset(spec));
  }

  /** Takes effect for the next driver, whose plan then differs from the earlier ones. */
  void pinPresentLayout(LayoutPins pins) {
    if (layoutPin != null) {
      layoutPin.close();
    }
    layoutPin = pins.pinLayout(QuerySpecs.getDataset(spec));
    spec = spec.toBuilder().setLayoutVersion(layoutPin.getLayoutVersion()).build();
  }

  /** Only a record from before feature level 6 depends on the coordinators' wall clocks. */
  long getAgeMillis(LeaderTerm term) {
    return acceptRunningTimeMillis.isPresent()
        ? term.getRunningTimeMillis() - acceptRunningTimeMillis.getAsLong()
        : term.getLoop().getEpochMillis() - acceptEpochMillis;
  }

  long getId() {
    return spec.getQueryId();
  }

  String getIdText() {
    return QueryIds.format(getId());
  }

  /** Returns whether the present driver's last report had a plan. */
  boolean hasPlan() {
    return progressEpoch == epoch;
  }

  boolean isRecomputing() {
    return !isRecoveryFailing && (isRecomputation || !slices.getLostSlices().isEmpty());
  }

  void recordPresence(String nodeId, long nowMillis) {
    presenceByNode.merge(
        nodeId,
        new MemoryFailures.Presence(nowMillis, nowMillis),
        (earlier, _) -> new MemoryFailures.Presence(earlier.firstMillis(), nowMillis));
  }

  void applyReport(ReportProgressRequest report, long nowMillis) {
    planQueuePosition = report.getPlanQueuePosition();
    unreachableSinceMillis = -1;
    mayBeStopped = false;
    long previousSequence = slices.getLastSequence();
    if (report.hasShape()) {
      slices.setShape(report.getShape());
      awaitsIdenticalQuery = false;
    }
    if (hasBeenGranted && report.getPlannedSliceCount() > 0) {
      reservedSliceCount = report.getPlannedSliceCount();
    }
    slices.putSlices(report.getFinishedSlicesList());
    if (report.getSequence() >= lastReportSequence) {
      hasFullReport =
          report.getIsFullReport()
              || (hasFullReport && report.getSequence() <= lastReportSequence + 1);
      lastReportSequence = report.getSequence();
    }
    double previousProgress = progress;
    progress = Double.isFinite(report.getProgress()) ? Math.clamp(report.getProgress(), 0, 1) : 0;
    if (progress > greatestProgress) {
      greatestProgress = progress;
      crashes.recordProgress(nowMillis);
      clearFailedDrivers();
    } else if (progressEpoch == epoch && progress > previousProgress) {
      // A new driver repeats the work that was lost, so it advances below greatestProgress.
      failureCountAtLastAdvance = failedDrivers.size();
    }
    progressEpoch = report.hasShape() ? epoch : 0;
    waitReason = report.getWaitReason();
    strategy = report.getStrategy().isEmpty() ? strategy : report.getStrategy();
    statsJson = report.getStatsJson().isEmpty() ? statsJson : report.getStatsJson();
    planJson = report.getPlanJson().isEmpty() ? planJson : report.getPlanJson();
    if (slices.getLastSequence() != previousSequence) {
      if (report.getFinishedSlicesCount() > 0) {
        crashes.recordFinishedSlice();
        clearFailedDrivers();
      }
      wakeWatchers(sliceWatchers);
    }
  }

  void clearFailedDrivers() {
    failedDrivers.clear();
    failureCountAtLastAdvance = 0;
  }

  /** Returns a future for the end of the query, or with {@code includesSlices} any new slice. */
  CompletableFuture<@Nullable Void> watch(boolean includesSlices) {
    List<CompletableFuture<@Nullable Void>> watchers = includesSlices ? sliceWatchers : endWatchers;
    watchers.removeIf(CompletableFuture::isDone);
    CompletableFuture<@Nullable Void> watcher = new CompletableFuture<>();
    watchers.add(watcher);
    return watcher;
  }

  void wakeAllWatchers() {
    wakeWatchers(sliceWatchers);
    wakeWatchers(endWatchers);
  }

  private static void wakeWatchers(List<CompletableFuture<@Nullable Void>> watchers) {
    List<CompletableFuture<@Nullable Void>> woken = List.copyOf(watchers);
    watchers.clear();
    woken.forEach(watcher -> watcher.complete(null));
  }
}
