package io.kelvin.coordinator.admission;

import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.Reservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The accumulator memory that queries hold on each node: soft state, corrected by heartbeats. */
final class ReservationTable {
  /** A grant that no heartbeat has shown lapses after this long. */
  static final long LAPSE_MILLIS = 5_000;

  private static final long NEXT_HEARTBEAT = Long.MIN_VALUE;

  /**
   * @param lapseAtMillis the time after which a heartbeat without this entry removes it
   */
  private record Entry(long bytes, long lapseAtMillis) {}

  private final SortedMap<String, Map<Long, Entry>> entriesByNode = new TreeMap<>();

  private final Map<String, PlanUsage> planUsageByNode = new HashMap<>();

  void setPlanUsage(String nodeId, PlanUsage usage) {
    planUsageByNode.put(nodeId, usage);
  }

  PlanUsage getPlanUsage(String nodeId) {
    return planUsageByNode.getOrDefault(nodeId, PlanUsage.getDefaultInstance());
  }

  void addGrant(String nodeId, long queryId, long bytes, long nowMillis) {
    getOrCreateEntries(nodeId).put(queryId, new Entry(bytes, nowMillis + LAPSE_MILLIS));
  }

  /** Applies a heartbeat's reservations of queries that have not ended. */
  void applyHeartbeat(String nodeId, List<Reservation> reservations, long nowMillis) {
    Map<Long, Entry> entries = getOrCreateEntries(nodeId);
    entries.values().removeIf(entry -> entry.lapseAtMillis() < nowMillis);
    for (Reservation reservation : reservations) {
      entries.put(reservation.getQueryId(), new Entry(reservation.getBytes(), NEXT_HEARTBEAT));
    }
  }

  void removeNode(String nodeId) {
    entriesByNode.remove(nodeId);
    planUsageByNode.remove(nodeId);
  }

  void removeQuery(long queryId) {
    entriesByNode.values().forEach(entries -> entries.remove(queryId));
  }

  /** Makes each of the query's entries end with the next heartbeat of its node. */
  void expireQuery(long queryId) {
    for (Map<Long, Entry> entries : entriesByNode.values()) {
      entries.computeIfPresent(queryId, (_, entry) -> new Entry(entry.bytes(), NEXT_HEARTBEAT));
    }
  }

  /** Returns the bytes that the query holds on the node, or -1 if it has no reservation there. */
  long getHeldBytes(String nodeId, long queryId) {
    Entry entry = entriesByNode.getOrDefault(nodeId, Map.of()).get(queryId);
    return entry == null ? -1 : entry.bytes();
  }

  /** Returns the bytes that the query holds on all nodes. */
  long getTotalBytes(long queryId) {
    return entriesByNode.keySet().stream()
        .mapToLong(nodeId -> Math.max(0, getHeldBytes(nodeId, queryId)))
        .sum();
  }

  boolean hasQuery(long queryId) {
    return entriesByNode.values().stream().anyMatch(entries -> entries.containsKey(queryId));
  }

  long getReservedBytes(String nodeId) {
    long bytes = 0;
    for (Entry entry : entriesByNode.getOrDefault(nodeId, Map.of()).values()) {
      bytes += entry.bytes();
    }
    return bytes;
  }

  int getQueryCount(String nodeId) {
    return entriesByNode.getOrDefault(nodeId, Map.of()).size();
  }

  private Map<Long, Entry> getOrCreateEntries(String nodeId) {
    return entriesByNode.computeIfAbsent(nodeId, _ -> new HashMap<>());
  }
}
