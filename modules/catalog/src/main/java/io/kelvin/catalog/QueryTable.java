package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.AssignDriver;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RecordQueryIncidents;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StageSlices;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The query records, and the snapshots that they pin. A record is open while its query is active or
 * has a result, and then joins a history of bounded size.
 */
final class QueryTable {
  private static final long EPOCH_ORIGIN_MILLIS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
  private static final int MAX_CLOCK_EPOCH = 3 << 29;
  private static final int MIN_SKIPPED_EPOCH_COUNT = 256;
  private static final int MAX_RANDOM_EPOCH_COUNT = 1 << 20;
  private static final int TEXT_CHUNK_BYTES = 16 << 10;

  private record IdempotencyKey(String user, String key) {}

  private final Map<Long, QueryRecord> queries = new LinkedHashMap<>();
  private final Map<Long, QueryRecord> activeQueries = new LinkedHashMap<>();
  private final Map<IdempotencyKey, Long> queryIdsByKey = new HashMap<>();
  private final Map<String, Long> openBytesByUser = new HashMap<>();
  private final QueryHistory completeHistory = new QueryHistory();
  private final QueryHistory summaryHistory = new QueryHistory();
  private final KeptStateIndex keptStates = new KeptStateIndex();
  private long recordedSliceCount;

  KeptStateIndex getKeptStates() {
    return keptStates;
  }

  long getRecordedSliceCount() {
    return recordedSliceCount;
  }

  Map<String, Long> getOpenBytesByUser() {
    return Map.copyOf(openBytesByUser);
  }

  List<QueryRecord> getQueries() {
    return List.copyOf(queries.values());
  }

  List<QueryRecord> getActiveQueries() {
    return List.copyOf(activeQueries.values());
  }

  Optional<QueryRecord> findQuery(long queryId) {
    return Optional.ofNullable(queries.get(queryId));
  }

  Optional<QueryRecord> findQuery(String user, String idempotencyKey) {
    return Optional.ofNullable(queryIdsByKey.get(new IdempotencyKey(user, idempotencyKey)))
        .flatMap(this::findQuery);
  }

  /** Accepts a query; {@code createSpec} runs only if it is new. */
  QueryRecord acceptQuery(
      AcceptQuery command,
      Function<AcceptQuery, QuerySpec> createSpec,
      long timeMillis,
      OptionalLong runningTimeMillis) {
    Optional<QueryRecord> known =
        findQuery(command.getQueryId())
            .or(() -> findQuery(command.getUser(), command.getIdempotencyKey()));
    if (known.isPresent()) {
      return known.get();
    }
    QueryRecord.Builder query =
        QueryRecord.newBuilder()
            .setSpec(createSpec.apply(command))
            .setPhase(QueryPhase.QUERY_PHASE_ACTIVE)
            .setIdempotencyKey(command.getIdempotencyKey())
            .setTimeoutSeconds(command.getTimeoutSeconds())
            .setAcceptTimeMillis(timeMillis);
    runningTimeMillis.ifPresent(query::setAcceptRunningTimeMillis);
    if (command.getMaxHistoryBytes() > 0) {
      trimHistory(command.getMaxHistoryBytes());
    }
    if (command.hasQueryFingerprint()) {
      query.setQueryFingerprint(command.getQueryFingerprint());
    }
    if (command.hasDriver()) {
      query.setEpoch(1).setDriver(command.getDriver());
    }
    return putQuery(query.build());
  }

  QueryRecord assignDriver(AssignDriver command) {
    return assignDriver(command, QueryTable::isActive);
  }

  QueryRecord assignRecomputation(AssignDriver command) {
    return assignDriver(command, QueryTable::hasResult);
  }

  QueryRecord finishRecomputation(CheckpointQuery command) {
    QueryRecord query = getQuery(command.getQueryId());
    checkEpoch(query, command.getEpoch(), hasResult(query));
    List<SliceResult> slices =
        appendToStaged(query, command.getStagedSliceCount(), command.getSlicesList());
    return putSlices(query.toBuilder().clearStagedSlices().build(), command.getShape(), slices);
  }

  void stageSlices(StageSlices command) {
    QueryRecord query = getQuery(command.getQueryId());
    checkEpoch(query, command.getEpoch(), isActive(query) || hasResult(query));
    List<SliceResult> slices =
        appendToStaged(query, command.getFirstIndex(), command.getSlicesList());
    putQuery(query.toBuilder().clearStagedSlices().addAllStagedSlices(slices).build());
  }

  /** An epoch has one result, so its staged slices are the same whichever leader staged them. */
  private static List<SliceResult> appendToStaged(
      QueryRecord query, int stagedCount, List<SliceResult> further) {
    if (stagedCount > query.getStagedSlicesCount()) {
      throw Rejections.create(
          ErrorCode.UNAVAILABLE,
          "query %016x has %d staged slices, expected at least %d",
          query.getSpec().getQueryId(),
          query.getStagedSlicesCount(),
          stagedCount);
    }
    List<SliceResult> slices = new ArrayList<>(query.getStagedSlicesList().subList(0, stagedCount));
    slices.addAll(further);
    return slices;
  }

  private QueryRecord assignDriver(AssignDriver command, Predicate<QueryRecord> isPhaseAllowed) {
    QueryRecord query = getQuery(command.getQueryId());
    if (!isPhaseAllowed.test(query) || command.getEpoch() <= query.getEpoch()) {
      return query;
    }
    int epoch = Math.max(command.getEpoch(), query.getMinNextEpoch());
    return putQuery(
        query.toBuilder()
            .setEpoch(epoch)
            .setDriver(command.getDriver())
            .clearStagedSlices()
            .build());
  }

  /**
   * Makes each query's next driver skip the epochs that running compute nodes may have seen since
   * the backup. The time orders the restores of one backup. If it is wrong, {@code entropy} still
   * keeps their epochs apart.
   */
  void skipEpochs(long timeMillis, long entropy) {
    long clockEpoch = (timeMillis - EPOCH_ORIGIN_MILLIS) / 1000;
    for (QueryRecord query : getQueries()) {
      if (isOpen(query)) {
        int floor = Math.max(query.getEpoch(), query.getMinNextEpoch()) + MIN_SKIPPED_EPOCH_COUNT;
        int epoch =
            clockEpoch > floor && clockEpoch < MAX_CLOCK_EPOCH
                ? (int) clockEpoch
                : floor + Math.floorMod(entropy, MAX_RANDOM_EPOCH_COUNT);
        putQuery(query.toBuilder().setMinNextEpoch(epoch).build());
      }
    }
  }

  /** Compute nodes discard their kept states when they join another generation. */
  void forgetKeptStates() {
    for (QueryRecord query : getQueries()) {
      if (query.hasKeptState()) {
        putQuery(query.toBuilder().clearKeptState().build());
      }
    }
  }

  QueryRecord checkpointQuery(CheckpointQuery command) {
    QueryRecord query = getQuery(command.getQueryId());
    boolean isSamePlan = command.getShape().getPlanHash() == query.getShape().getPlanHash();
    checkEpoch(query, command.getEpoch(), isActive(query) || (hasResult(query) && isSamePlan));
    Map<Integer, SliceResult> slices = new TreeMap<>();
    if (isSamePlan) {
      query.getSlicesList().forEach(slice -> slices.put(slice.getSlice(), slice));
    }
    command.getSlicesList().forEach(slice -> slices.put(slice.getSlice(), slice));
    if (command.getPlannedSliceCount() > 0) {
      query = query.toBuilder().setPlannedSliceCount(command.getPlannedSliceCount()).build();
    }
    return putSlices(query, command.getShape(), slices.values());
  }

  void recordIncidents(RecordQueryIncidents command) {
    QueryRecord query = getQuery(command.getQueryId());
    if (isActive(query)) {
      putQuery(query.toBuilder().setIncidents(command.getIncidents()).build());
    }
  }

  QueryRecord finishQuery(FinishQueryRequest command, long timeMillis, long runningTimeMillis) {
    QueryRecord query = getQuery(command.getQueryId());
    checkEpoch(query, command.getEpoch(), query.getPhase() != QueryPhase.QUERY_PHASE_CANCELLED);
    if (!isActive(query)) {
      return query;
    }
    QueryRecord.Builder finished =
        query.toBuilder()
            .setEndTimeMillis(timeMillis)
            .setEndRunningTimeMillis(runningTimeMillis)
            .setStrategy(command.getStrategy())
            .setStatsJson(command.getStatsJson())
            .setPlanJson(command.getPlanJson())
            .clearIncidents()
            .clearStagedSlices()
            .clearSlices();
    if (command.hasShape()) {
      finished.setShape(command.getShape());
    }
    if (command.getErrorCode().isEmpty()) {
      if (command.hasKeptState()) {
        finished.setKeptState(command.getKeptState());
      }
      finished
          .setPhase(QueryPhase.QUERY_PHASE_SUCCEEDED)
          .addAllSlices(
              appendToStaged(query, command.getStagedSliceCount(), command.getSlicesList()));
    } else {
      finished
          .setPhase(QueryPhase.QUERY_PHASE_FAILED)
          .setErrorCode(command.getErrorCode())
          .setErrorMessage(command.getErrorMessage());
    }
    return putQuery(finished.build());
  }

  QueryRecord cancelQuery(long queryId, long timeMillis, long runningTimeMillis) {
    QueryRecord query = getQuery(queryId);
    if (isActive(query)) {
      return putQuery(
          query.toBuilder()
              .setPhase(QueryPhase.QUERY_PHASE_CANCELLED)
              .clearIncidents()
              .clearStagedSlices()
              .setEndTimeMillis(timeMillis)
              .setEndRunningTimeMillis(runningTimeMillis)
              .clearSlices()
              .build());
    }
    return hasResult(query) ? releaseResult(query) : query;
  }

  /** Releases old results and forgets old records; returns the released queries as they were. */
  List<QueryRecord> expireQueries(Expire command, ToLongFunction<QueryRecord> getAgeMillis) {
    List<QueryRecord> expired = new ArrayList<>();
    for (QueryRecord query : getQueries()) {
      long ageMillis = getAgeMillis.applyAsLong(query);
      if (hasResult(query)) {
        if (ageMillis >= command.getResultRetentionMillis()) {
          expired.add(query);
          releaseResult(query);
        }
      } else if (!isActive(query) && ageMillis >= command.getRecordRetentionMillis()) {
        forgetQuery(query);
      }
    }
    return expired;
  }

  /** Returns the lowest pinned snapshot version, or {@code Long.MAX_VALUE} if there is none. */
  long getOldestPinnedVersion() {
    return queries.values().stream()
        .filter(QueryTable::isOpen)
        .mapToLong(query -> query.getSpec().getSnapshotVersion())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  QueryRecord putQuery(QueryRecord query) {
    long queryId = query.getSpec().getQueryId();
    if (!queries.containsKey(queryId)) {
      query = query.toBuilder().setSpec(compactQueryJson(query.getSpec())).build();
    }
    QueryRecord previous = queries.put(queryId, query);
    if (previous != null) {
      subtractUsage(previous);
    }
    addUsage(query);
    if (isActive(query)) {
      activeQueries.put(queryId, query);
    } else {
      activeQueries.remove(queryId);
    }
    if (!query.getIdempotencyKey().isEmpty()) {
      queryIdsByKey.put(getIdempotencyKey(query), queryId);
    }
    return query;
  }

  /**
   * Returns an equal spec whose text takes the heap that {@link QueryHistory#estimateHeapBytes}
   * counts. A String can take twice that, and G1 rounds a large array up to whole regions. Read the
   * text with {@link io.kelvin.protocol.QuerySpecs#decodeQueryJson}, which preserves this form.
   */
  private static QuerySpec compactQueryJson(QuerySpec spec) {
    ByteBuffer text = spec.getQueryJsonBytes().asReadOnlyByteBuffer();
    List<ByteString> chunks = new ArrayList<>();
    while (text.hasRemaining()) {
      chunks.add(ByteString.copyFrom(text, Math.min(text.remaining(), TEXT_CHUNK_BYTES)));
    }
    return spec.toBuilder().setQueryJsonBytes(ByteString.copyFrom(chunks)).build();
  }

  private QueryRecord putSlices(QueryRecord query, PlanShape shape, Iterable<SliceResult> slices) {
    return putQuery(query.toBuilder().setShape(shape).clearSlices().addAllSlices(slices).build());
  }

  private QueryRecord releaseResult(QueryRecord query) {
    return putQuery(
        query.toBuilder().setIsReleased(true).clearStagedSlices().clearSlices().build());
  }

  /** Complete records get a quarter of {@code maxBytes}, so large ones displace few summaries. */
  private void trimHistory(long maxBytes) {
    while (completeHistory.getHeapBytes() > maxBytes / 4) {
      QueryRecord.Builder summary = completeHistory.getOldestRecord().toBuilder();
      summary.setSpec(summary.getSpec().toBuilder().clearQueryJson().clearVariables());
      putQuery(summary.clearShape().clearPlanJson().build());
    }
    while (summaryHistory.getHeapBytes() > maxBytes - maxBytes / 4) {
      forgetQuery(summaryHistory.getOldestRecord());
    }
  }

  private void forgetQuery(QueryRecord query) {
    queries.remove(query.getSpec().getQueryId());
    queryIdsByKey.remove(getIdempotencyKey(query));
    subtractUsage(query);
  }

  private void addUsage(QueryRecord query) {
    keptStates.addRecord(query);
    if (isOpen(query)) {
      recordedSliceCount += query.getSlicesCount();
      addOpenBytes(query, QueryHistory.estimateHeapBytes(query));
    } else {
      getHistory(query).addRecord(query);
    }
  }

  private void subtractUsage(QueryRecord query) {
    keptStates.removeRecord(query);
    if (isOpen(query)) {
      recordedSliceCount -= query.getSlicesCount();
      addOpenBytes(query, -QueryHistory.estimateHeapBytes(query));
    } else {
      getHistory(query).removeRecord(query);
    }
  }

  private void addOpenBytes(QueryRecord query, long byteCount) {
    openBytesByUser.merge(query.getSpec().getUser(), byteCount, Long::sum);
    openBytesByUser.remove(query.getSpec().getUser(), 0L);
  }

  private QueryHistory getHistory(QueryRecord query) {
    return query.getSpec().getQueryJsonBytes().isEmpty() ? summaryHistory : completeHistory;
  }

  private QueryRecord getQuery(long queryId) {
    return findQuery(queryId)
        .orElseThrow(
            () -> Rejections.create(ErrorCode.NOT_FOUND, "query %016x does not exist", queryId));
  }

  private static void checkEpoch(QueryRecord query, int epoch, boolean isPhaseAllowed) {
    if (epoch != query.getEpoch() || !isPhaseAllowed) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "epoch %d cannot change query %016x, which is at epoch %d in phase %s",
          epoch,
          query.getSpec().getQueryId(),
          query.getEpoch(),
          query.getPhase());
    }
  }

  private static IdempotencyKey getIdempotencyKey(QueryRecord query) {
    return new IdempotencyKey(query.getSpec().getUser(), query.getIdempotencyKey());
  }

  private static boolean isOpen(QueryRecord query) {
    return isActive(query) || hasResult(query);
  }

  private static boolean isActive(QueryRecord query) {
    return query.getPhase() == QueryPhase.QUERY_PHASE_ACTIVE;
  }

  private static boolean hasResult(QueryRecord query) {
    return query.getPhase() == QueryPhase.QUERY_PHASE_SUCCEEDED && !query.getIsReleased();
  }
}
