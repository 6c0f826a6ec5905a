package io.kelvin.executor.schedule;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Flow control: grants bytes of buffer space, all at once and by earliest deadline. A request
 * larger than the pool runs alone. Confined to the event loop.
 */
public final class BufferPool {
  /** Memory that is charged once, however many granted requests name it. */
  public interface SharedBytes {
    long getByteCount();
  }

  private record Request(
      long deadlineMillis,
      long sequence,
      long bytes,
      Set<? extends SharedBytes> shared,
      CompletableFuture<Boolean> grant) {}

  private final long capacityBytes;
  private final double usableShare;
  private final Queue<Request> requests =
      new PriorityQueue<>(
          Comparator.comparingLong(Request::deadlineMillis).thenComparingLong(Request::sequence));
  private final Set<Request> holders = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<SharedBytes, Integer> referenceCounts = new HashMap<>();
  private long nextSequence;
  private long usedBytes;
  private boolean isGranting;

  public BufferPool(long capacityBytes) {
    this(capacityBytes, 1);
  }

  /**
   * Creates a pool whose holders can keep their bytes for seconds. The requests up to any deadline
   * take only {@code usableShare} of what later ones do not hold, so that a more urgent one finds
   * bytes.
   */
  public BufferPool(long capacityBytes, double usableShare) {
    this.usableShare = usableShare;
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getFreeBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  /** Returns the bytes that no request with a deadline after {@code deadlineMillis} holds. */
  public long getAvailableBytes(long deadlineMillis) {
    long bytes = capacityBytes;
    for (Request holder : holders) {
      bytes -= holder.deadlineMillis() > deadlineMillis ? holder.bytes() : 0;
    }
    return bytes;
  }

  /** Returns whether a request for {@code bytes} would be granted without waiting. */
  public boolean hasCapacity(long bytes) {
    return requests.isEmpty() && fits(Long.MAX_VALUE, bytes);
  }

  /** Starts {@code action} once it has the bytes, and frees them when its future completes. */
  public <T> CompletableFuture<T> runWithBytes(
      long deadlineMillis, long bytes, Supplier<CompletableFuture<T>> action) {
    return runWithBytes(deadlineMillis, bytes, Set.of(), action);
  }

  /** Also holds {@code shared}, whose elements are compared by {@code equals}. */
  public <T> CompletableFuture<T> runWithBytes(
      long deadlineMillis,
      long bytes,
      Set<? extends SharedBytes> shared,
      Supplier<CompletableFuture<T>> action) {
    Request request =
        new Request(deadlineMillis, nextSequence++, bytes, shared, new CompletableFuture<>());
    CompletableFuture<T> result =
        request
            .grant()
            .thenCompose(granted -> action.get())
            .whenComplete(
                (value, failure) -> {
                  shared.forEach(
                      key ->
                          referenceCounts.computeIfPresent(
                              key, (_, count) -> count == 1 ? null : count - 1));
                  usedBytes -= getUnheldBytes(request);
                  holders.remove(request);
                  grantRequests();
                });
    requests.add(request);
    grantRequests();
    return result;
  }

  /** Returns the request's own bytes, and the shared ones that no granted request holds. */
  private long getUnheldBytes(Request request) {
    long bytes = request.bytes();
    for (SharedBytes key : request.shared()) {
      bytes += referenceCounts.containsKey(key) ? 0 : key.getByteCount();
    }
    return bytes;
  }

  private boolean fits(long deadlineMillis, long bytes) {
    if (usedBytes + bytes > capacityBytes) {
      return usedBytes == 0;
    }
    long availableBytes = getAvailableBytes(deadlineMillis);
    long earlierBytes = usedBytes - (capacityBytes - availableBytes);
    return earlierBytes == 0
        || (double) (earlierBytes + bytes) <= usableShare * (double) availableBytes;
  }

  private void grantRequests() {
    if (isGranting) {
      return;
    }
    isGranting = true;
    try {
      while (!requests.isEmpty()
          && fits(requests.element().deadlineMillis(), getUnheldBytes(requests.element()))) {
        Request request = requests.remove();
        usedBytes += getUnheldBytes(request);
        request.shared().forEach(key -> referenceCounts.merge(key, 1, Integer::sum));
        holders.add(request);
        request.grant().complete(true);
      }
    } finally {
      isGranting = false;
    }
  }
}
