package io.kelvin.executor;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Flow control: grants bytes of buffer space, all at once and in the order of a {@link FairQueue}.
 * A request larger than the pool runs alone. Confined to the event loop.
 */
final class BufferPool {
  /** The rough cost of receiving, scanning or encoding one byte. */
  private static final double SECONDS_PER_BYTE = 2e-9;

  /** Memory that is charged once, however many granted requests name it. */
  interface SharedBytes {
    long getByteCount();
  }

  private record Request(
      long bytes, Set<? extends SharedBytes> shared, CompletableFuture<Boolean> grant) {}

  private final long capacityBytes;
  private final FairQueue<Request> requests = new FairQueue<>();
  private final Map<SharedBytes, Integer> referenceCounts = new HashMap<>();
  private long usedBytes;
  private boolean isGranting;

  BufferPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  /** Returns whether a request for {@code bytes} would be granted without waiting. */
  boolean hasRoom(long bytes) {
    return requests.isEmpty() && fits(bytes);
  }

  /** Starts {@code action} once it has the bytes, and frees them when its future completes. */
  <T> CompletableFuture<T> runWithBytes(
      QueryFlow flow, long bytes, Supplier<CompletableFuture<T>> action) {
    return runWithBytes(flow, bytes, Set.of(), action);
  }

  /** Also holds {@code shared}, whose elements are compared by {@code equals}. */
  <T> CompletableFuture<T> runWithBytes(
      QueryFlow flow,
      long bytes,
      Set<? extends SharedBytes> shared,
      Supplier<CompletableFuture<T>> action) {
    Request request = new Request(bytes, shared, new CompletableFuture<>());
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
                  grantRequests();
                });
    requests.add(flow, (double) bytes * SECONDS_PER_BYTE, request);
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

  private boolean fits(long bytes) {
    return usedBytes == 0 || usedBytes + bytes <= capacityBytes;
  }

  private void grantRequests() {
    if (isGranting) {
      return;
    }
    isGranting = true;
    try {
      while (!requests.isEmpty() && fits(getUnheldBytes(requests.getNext()))) {
        Request request = requests.removeNext();
        usedBytes += getUnheldBytes(request);
        request.shared().forEach(key -> referenceCounts.merge(key, 1, Integer::sum));
        request.grant().complete(true);
      }
    } finally {
      isGranting = false;
    }
  }
}
