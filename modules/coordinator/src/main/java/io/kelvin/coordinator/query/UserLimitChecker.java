package io.kelvin.coordinator.query;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.UserLimits;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Enforces the limits of users, and the timeouts of queries. A limit of 0 is no limit. */
final class UserLimitChecker {
  static final long INTERVAL_MILLIS = 250;

  private final LeaderTerm term;
  private final Collection<ActiveQuery> queries;
  private final BiConsumer<ActiveQuery, KelvinException> failureHandler;

  /**
   * @param queries a live view of the queries that have not ended
   */
  UserLimitChecker(
      LeaderTerm term,
      Collection<ActiveQuery> queries,
      BiConsumer<ActiveQuery, KelvinException> failureHandler) {
    this.term = term;
    this.queries = queries;
    this.failureHandler = failureHandler;
  }

  /** Fails with REFUSED if {@code user}, who has {@code queryCount} queries, may have no more. */
  void checkQueryCount(String user, long queryCount) {
    int maxCount = getLimits(user).getMaxQueries();
    if (maxCount > 0 && queryCount >= maxCount) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "user %s has %d queries queued or running, and max_queries is %d; submit again when some have ended"
              .formatted(user, queryCount, maxCount));
    }
  }

  int getMaxRunningCount(String user) {
    int maxCount = getLimits(user).getMaxRunningQueries();
    return maxCount > 0 ? maxCount : Integer.MAX_VALUE;
  }

  /** A recomputation has no timeout, since its query has succeeded. */
  void failOverdueQueries() {
    for (ActiveQuery query : List.copyOf(queries)) {
      if (!query.isRecomputation) {
        String user = query.spec.getUser();
        failIfOverdue(query, query.timeoutSeconds, "its timeout_seconds");
        failIfOverdue(query, getLimits(user).getMaxQuerySeconds(), "its user's max_query_seconds");
      }
    }
  }

  private void failIfOverdue(ActiveQuery query, int maxSeconds, String limitName) {
    if (maxSeconds > 0 && query.getAgeMillis(term) > 1_000L * maxSeconds) {
      failureHandler.accept(
          query,
          new KelvinException(
              ErrorCode.REFUSED,
              "the query did not end within %s of %d, and had progress %.2f"
                  .formatted(limitName, maxSeconds, query.progress)));
    }
  }

  /** Returns the user's own limits, and the cluster's defaults where those are absent. */
  private UserLimits getLimits(String user) {
    UserLimits defaults = term.getOptions().defaultUserLimits();
    return term.getCatalog()
        .findUser(user)
        .map(record -> defaults.toBuilder().mergeFrom(record.getLimits()).build())
        .orElse(defaults);
  }
}
