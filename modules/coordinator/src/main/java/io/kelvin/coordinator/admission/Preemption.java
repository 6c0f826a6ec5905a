package io.kelvin.coordinator.admission;

import io.kelvin.coordinator.admission.Admission.RunningQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Chooses the running queries that give up their memory for another user's query. They are the
 * latest of the users who hold most, so that little work is lost. A user's earliest query is never
 * chosen, so every query finishes. See journal/fair-shares.md.
 */
final class Preemption {
  private static final class Holder {
    /** In order of their grants. */
    final List<Long> queryIds = new ArrayList<>();

    long heldBytes;
  }

  private Preemption() {}

  /**
   * Returns the queries without which {@code fits} holds in {@code pool}, or none if that would
   * take more than a fair share. Leaves {@code pool} as it was.
   *
   * @param requestedBytes what {@code user} asks for, over all nodes
   */
  static List<Long> chooseVictims(
      Map<Long, RunningQuery> runningQueries,
      ReservationTable reservations,
      MemoryPool pool,
      String user,
      long requestedBytes,
      BooleanSupplier fits) {
    if (runningQueries.values().stream().allMatch(query -> query.user().equals(user))) {
      return List.of();
    }
    Map<String, Holder> holders = new LinkedHashMap<>();
    runningQueries.forEach(
        (queryId, query) -> {
          Holder holder = holders.computeIfAbsent(query.user(), _ -> new Holder());
          holder.queryIds.add(queryId);
          holder.heldBytes += reservations.getTotalBytes(queryId);
        });
    // The victim keeps at least as much as the user gets, or it would take the memory back. A
    // user's only query cannot be taken back.
    Holder own = holders.remove(user);
    long minKeptBytes = own == null ? 0 : own.heldBytes + requestedBytes;

    List<Long> victimIds = new ArrayList<>();
    boolean hasRoom = false;
    while (!hasRoom) {
      Holder victim =
          holders.values().stream()
              .filter(holder -> holder.queryIds.size() > 1)
              .max(Comparator.comparingLong(holder -> holder.heldBytes))
              .orElse(null);
      if (victim == null) {
        break;
      }
      long queryId = victim.queryIds.removeLast();
      victim.heldBytes -= reservations.getTotalBytes(queryId);
      if (victim.heldBytes < minKeptBytes) {
        break;
      }
      victimIds.add(queryId);
      pool.addFreeBytes(nodeId -> Math.max(0, reservations.getHeldBytes(nodeId, queryId)));
      hasRoom = fits.getAsBoolean();
    }
    for (long queryId : victimIds) {
      pool.addFreeBytes(nodeId -> -Math.max(0, reservations.getHeldBytes(nodeId, queryId)));
    }
    return hasRoom ? victimIds : List.of();
  }
}
