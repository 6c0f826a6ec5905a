package io.kelvin.executor;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Decides which task starts next, by stride scheduling. Users get equal shares. Among one user's
 * queries the shorter get larger shares, and every share is positive, so none starves. Confined to
 * the event loop.
 */
final class TaskScheduler {
  private static final double MIN_CORE_SECONDS = 0.01;

  private record Job(double cost, Supplier<CompletableFuture<?>> start) {}

  /** A competitor for the node. The one with the least virtual time goes next. */
  static class Flow {
    double virtualTime;
  }

  private static final class UserFlow extends Flow {
    final List<QueryFlow> queries = new ArrayList<>();
  }

  /** The waiting tasks of one query. */
  static final class QueryFlow extends Flow {
    private final String user;
    private final double stride;
    private final Queue<Job> jobs = new ArrayDeque<>();

    QueryFlow(String user, double predictedCoreSeconds) {
      this.user = user;
      stride = Math.sqrt(Math.max(MIN_CORE_SECONDS, predictedCoreSeconds));
    }
  }

  private final Map<String, UserFlow> users = new LinkedHashMap<>();
  private int freeSlotCount;
  private boolean isStarting;

  TaskScheduler(int slotCount) {
    freeSlotCount = slotCount;
  }

  /** Calls {@code start} when a slot is free, and frees the slot when its future completes. */
  void submit(QueryFlow query, double cost, Supplier<CompletableFuture<?>> start) {
    if (query.jobs.isEmpty()) {
      UserFlow user = users.get(query.user);
      if (user == null) {
        user = new UserFlow();
        catchUp(user, users.values());
        users.put(query.user, user);
      }
      catchUp(query, user.queries);
      user.queries.add(query);
    }
    query.jobs.add(new Job(cost, start));
    startJobs();
  }

  /** Drops the query's waiting tasks. */
  void cancel(QueryFlow query) {
    query.jobs.clear();
    removeIfIdle(query);
  }

  private void startJobs() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (freeSlotCount > 0 && !users.isEmpty()) {
      UserFlow user = findNext(users.values());
      QueryFlow query = findNext(user.queries);
      Job job = query.jobs.remove();
      user.virtualTime += job.cost();
      query.virtualTime += job.cost() * query.stride;
      removeIfIdle(query);
      freeSlotCount--;
      job.start()
          .get()
          .whenComplete(
              (value, failure) -> {
                freeSlotCount++;
                startJobs();
              });
    }
    isStarting = false;
  }

  private void removeIfIdle(QueryFlow query) {
    UserFlow user = users.get(query.user);
    if (user != null && query.jobs.isEmpty()) {
      user.queries.remove(query);
      if (user.queries.isEmpty()) {
        users.remove(query.user);
      }
    }
  }

  /** A flow that returns from idleness has neither credit nor debt. */
  private static void catchUp(Flow flow, Collection<? extends Flow> active) {
    flow.virtualTime = active.isEmpty() ? 0 : findNext(active).virtualTime;
  }

  private static <F extends Flow> F findNext(Collection<F> flows) {
    return Collections.min(flows, Comparator.comparingDouble(flow -> flow.virtualTime));
  }
}
