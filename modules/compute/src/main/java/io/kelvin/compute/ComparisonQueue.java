package io.kelvin.compute;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Shares the memory for comparisons between users. The waiting user who holds the least is served
 * next, and users who hold equal amounts alternate. A request above the capacity is granted when
 * nothing else is held. Thread-safe.
 */
final class ComparisonQueue {
  private record Waiter(long byteCount, CompletableFuture<Void> grant) {}

  private final long capacityBytes;
  private final long reserveBytes;

  /** In the order of the users' last grants. */
  private final Map<Long, Deque<Waiter>> waitersByUser = new LinkedHashMap<>();

  private final Map<Long, Long> heldBytesByUser = new HashMap<>();
  private long heldBytes;

  /**
   * A user who holds nothing may exceed {@code capacityBytes} by {@code reserveBytes}, and so need
   * not wait for the end of another's long comparison.
   */
  ComparisonQueue(long capacityBytes, long reserveBytes) {
    this.capacityBytes = capacityBytes;
    this.reserveBytes = reserveBytes;
  }

  /** The caller holds the bytes if the future succeeds. Cancelling it withdraws the request. */
  CompletableFuture<Void> acquireBytes(long userKey, long byteCount) {
    Waiter waiter = new Waiter(byteCount, new CompletableFuture<>());
    synchronized (this) {
      waitersByUser.computeIfAbsent(userKey, _ -> new ArrayDeque<>()).add(waiter);
    }
    waiter
        .grant()
        .exceptionally(
            _ -> {
              grantWaiters();
              return null;
            });
    grantWaiters();
    return waiter.grant();
  }

  void releaseBytes(long userKey, long byteCount) {
    addHeldBytes(userKey, -byteCount);
    grantWaiters();
  }

  private void grantWaiters() {
    for (Map.Entry<Long, Waiter> entry : takeGrantedWaiters()) {
      if (!entry.getValue().grant().complete(null)) {
        releaseBytes(entry.getKey(), entry.getValue().byteCount());
      }
    }
  }

  private synchronized List<Map.Entry<Long, Waiter>> takeGrantedWaiters() {
    List<Map.Entry<Long, Waiter>> granted = new ArrayList<>();
    while (!waitersByUser.isEmpty()) {
      long userKey =
          waitersByUser.keySet().stream()
              .min(Comparator.comparingLong(key -> heldBytesByUser.getOrDefault(key, 0L)))
              .orElseThrow();
      Deque<Waiter> waiters = waitersByUser.getOrDefault(userKey, new ArrayDeque<>());
      Waiter waiter = waiters.getFirst();
      if (!waiter.grant().isCancelled()) {
        long limitBytes = capacityBytes + (heldBytesByUser.containsKey(userKey) ? 0 : reserveBytes);
        if (heldBytes > 0 && heldBytes + waiter.byteCount() > limitBytes) {
          break;
        }
        addHeldBytes(userKey, waiter.byteCount());
        granted.add(Map.entry(userKey, waiter));
      }
      waiters.removeFirst();
      waitersByUser.remove(userKey);
      if (!waiters.isEmpty()) {
        waitersByUser.put(userKey, waiters);
      }
    }
    return granted;
  }

  private synchronized void addHeldBytes(long userKey, long byteCount) {
    heldBytes += byteCount;
    heldBytesByUser.merge(userKey, byteCount, Long::sum);
    heldBytesByUser.remove(userKey, 0L);
  }
}
