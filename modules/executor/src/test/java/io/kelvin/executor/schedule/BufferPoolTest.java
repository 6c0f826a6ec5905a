package io.kelvin.executor.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  private final BufferPool pool = new BufferPool(100, 0.75);

  private final List<Long> grantedSizes = new ArrayList<>();

  @Test
  void smallRequestDoesNotPassAnEarlierOneOfItsQuery() {
    CompletableFuture<Boolean> first = requestBytes(60);
    requestBytes(65);
    requestBytes(10);
    assertEquals(List.of(60L), grantedSizes);
    assertFalse(pool.hasCapacity(10));
    first.complete(true);
    assertEquals(List.of(60L, 65L, 10L), grantedSizes);
  }

  @Test
  void requestLargerThanThePoolRunsAlone() {
    CompletableFuture<Boolean> small = requestBytes(1);
    CompletableFuture<Boolean> large = requestBytes(500);
    requestBytes(2);
    small.complete(true);
    assertEquals(List.of(1L, 500L), grantedSizes);
    large.complete(true);
    assertEquals(List.of(1L, 500L, 2L), grantedSizes);
  }

  @Test
  void failedActionsReturnTheirBytes() {
    requestBytes(100).completeExceptionally(new IllegalStateException());
    CompletableFuture<Boolean> thrown =
        pool.runWithBytes(
            0,
            100,
            () -> {
              throw new IllegalStateException();
            });
    assertTrue(thrown.isCompletedExceptionally());
    requestBytes(74);
    assertTrue(pool.hasCapacity(1));
    assertFalse(pool.hasCapacity(2));
  }

  @Test
  void requestsLeaveAQuarterOfTheAvailableBytesToMoreUrgentOnes() {
    requestBytes(9, 50);
    requestBytes(9, 25);
    requestBytes(9, 1);
    requestBytes(5, 10);
    requestBytes(5, 8);
    requestBytes(5, 2);
    requestBytes(1, 7);
    assertEquals(List.of(50L, 25L, 10L, 8L, 7L), grantedSizes);
    assertEquals(25, pool.getAvailableBytes(5));
  }

  @Test
  void sharedBytesAreChargedOnceUntilTheirLastHolderEnds() {
    Set<BufferPool.SharedBytes> shared = Set.of(() -> 60);
    List<CompletableFuture<Boolean>> ends =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    ends.forEach(end -> pool.runWithBytes(0, 5, shared, () -> end));
    assertTrue(pool.hasCapacity(5));
    assertFalse(pool.hasCapacity(6));

    ends.getFirst().complete(true);
    assertFalse(pool.hasCapacity(11));
    ends.getLast().complete(true);
    assertTrue(pool.hasCapacity(100));
  }

  @Test
  void longQueueOfImmediateActionsDoesNotOverflowTheStack() {
    CompletableFuture<Boolean> first = requestBytes(100);
    List<CompletableFuture<Boolean>> results =
        Stream.generate(
                () -> pool.runWithBytes(0, 100, () -> CompletableFuture.completedFuture(true)))
            .limit(50_000)
            .toList();
    first.complete(true);
    assertTrue(results.stream().allMatch(CompletableFuture::resultNow));
  }

  private CompletableFuture<Boolean> requestBytes(long bytes) {
    return requestBytes(0, bytes);
  }

  /** Returns the future that ends the action. */
  private CompletableFuture<Boolean> requestBytes(long deadlineMillis, long bytes) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    pool.runWithBytes(
        deadlineMillis,
        bytes,
        () -> {
          grantedSizes.add(bytes);
          return end;
        });
    return end;
  }
}
