package io.kelvin.coordinator.query;

import io.kelvin.coordinator.admission.Admission;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges the queues in which queries wait, each of which counts from 1, into one order. A query
 * passes them from the last stage to the first; each compute node has its own queue for plans.
 */
final class QueueOrder {
  private enum Stage {
    ACCUMULATORS,
    SLICE_RECORDS,
    PLAN,
    IDENTICAL_QUERY,
    SUSPENDED
  }

  private record Entry(long queryId, Stage stage, int position) {}

  private final Map<Long, Integer> positionsByQueryId = new HashMap<>();

  /**
   * @param queries in order of acceptance, which breaks ties
   */
  QueueOrder(
      Collection<ActiveQuery> queries,
      LongFunction<Admission.@Nullable QueueStatus> admissionStatuses) {
    List<Entry> entries =
        queries.stream()
            .filter(query -> !query.isRecomputation)
            .<Entry>mapMulti(
                (query, consumer) -> {
                  Entry entry = findEntry(query, admissionStatuses.apply(query.getId()));
                  if (entry != null) {
                    consumer.accept(entry);
                  }
                })
            .sorted(Comparator.comparing(Entry::stage).thenComparingInt(Entry::position))
            .toList();
    entries.forEach(
        entry -> positionsByQueryId.put(entry.queryId(), positionsByQueryId.size() + 1));
  }

  boolean containsQuery(long queryId) {
    return positionsByQueryId.containsKey(queryId);
  }

  /** Returns 1 for the head, and the position after the last for a query that did not wait. */
  int getPosition(long queryId) {
    return positionsByQueryId.getOrDefault(queryId, positionsByQueryId.size() + 1);
  }

  private static @Nullable Entry findEntry(
      ActiveQuery query, Admission.@Nullable QueueStatus admissionStatus) {
    if (query.crashes.isSuspended()) {
      return new Entry(query.getId(), Stage.SUSPENDED, 0);
    }
    if (query.awaitsIdenticalQuery) {
      return new Entry(query.getId(), Stage.IDENTICAL_QUERY, 0);
    }
    if (query.planQueuePosition > 0) {
      return new Entry(query.getId(), Stage.PLAN, query.planQueuePosition);
    }
    if (query.sliceQueueStatus != null) {
      return new Entry(query.getId(), Stage.SLICE_RECORDS, 0);
    }
    return admissionStatus == null
        ? null
        : new Entry(query.getId(), Stage.ACCUMULATORS, admissionStatus.position());
  }
}
