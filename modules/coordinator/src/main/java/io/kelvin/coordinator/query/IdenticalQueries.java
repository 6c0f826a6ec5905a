package io.kelvin.coordinator.query;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AwaitIdenticalQueryRequest;
import io.kelvin.protocol.proto.AwaitIdenticalQueryResponse;
import io.kelvin.protocol.proto.QueryPhase;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a query wait for an earlier identical one, from whose kept state it then starts. The two
 * share nothing else, so the earlier one's failure or cancellation only ends the wait. So does a
 * change of leader. Queries are compared by their fingerprints, whose collision would cost only a
 * wait.
 */
public final class IdenticalQueries {
  private static final long HOLD_MILLIS = 1_000;

  private final LeaderTerm term;
  private final QueryTable table;

  IdenticalQueries(LeaderTerm term, QueryTable table) {
    this.term = term;
    this.table = table;
  }

  /** Looks for an identical query when {@code query} is accepted. */
  void addQuery(ActiveQuery query) {
    if (term.getCatalog().getFeatureLevel() >= FeatureLevels.KEPT_STATES) {
      query.identicalQueryId = findEarlierQueryId(query);
    }
  }

  public CompletableFuture<AwaitIdenticalQueryResponse> awaitQuery(
      AwaitIdenticalQueryRequest request) {
    ActiveQuery query = table.findActiveQuery(request.getQueryId());
    ActiveQuery earlier = query == null ? null : updateWait(query);
    if (query == null || earlier == null) {
      return CompletableFuture.completedFuture(AwaitIdenticalQueryResponse.getDefaultInstance());
    }
    return table
        .awaitChange(earlier, false, HOLD_MILLIS)
        .thenApply(
            _ ->
                AwaitIdenticalQueryResponse.newBuilder()
                    .setIsWaiting(updateWait(query) != null)
                    .build());
  }

  /** Returns the query for which {@code query} is to wait now, or null. */
  private @Nullable ActiveQuery updateWait(ActiveQuery query) {
    // After a failure the waiting queries all start, because they would fail one after another.
    if (term.getCatalog()
        .findQuery(query.identicalQueryId)
        .filter(record -> record.getPhase() == QueryPhase.QUERY_PHASE_CANCELLED)
        .isPresent()) {
      query.identicalQueryId = findEarlierQueryId(query);
    }
    ActiveQuery earlier = table.findActiveQuery(query.identicalQueryId);
    query.awaitsIdenticalQuery =
        earlier != null
            && !earlier.isRecomputation
            // It can be waiting for the memory that this query's text takes.
            && !earlier.isStartDeferred
            && !isQueuedForOtherUser(earlier, query);
    return query.awaitsIdenticalQuery ? earlier : null;
  }

  /** A query must not inherit a position behind another user's queries. */
  private boolean isQueuedForOtherUser(ActiveQuery earlier, ActiveQuery query) {
    return !earlier.spec.getUser().equals(query.spec.getUser())
        && table.findMemoryWait(earlier) != null;
  }

  /** Returns the id of the first identical query that was accepted before {@code query}, or 0. */
  private long findEarlierQueryId(ActiveQuery query) {
    return table.getActiveQueries().stream()
        .takeWhile(other -> other.getId() != query.getId())
        .filter(other -> other.fingerprint == query.fingerprint && !other.isRecomputation)
        .filter(other -> other.spec.getLanguageVersion() == query.spec.getLanguageVersion())
        .mapToLong(ActiveQuery::getId)
        .findFirst()
        .orElse(0);
  }
}
