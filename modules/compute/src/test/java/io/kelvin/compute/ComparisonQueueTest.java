package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ComparisonQueueTest {
  private final List<Long> grantedUsers = new ArrayList<>();

  @Test
  void usersAlternateWhoeverQueuedFirst() {
    ComparisonQueue queue = new ComparisonQueue(1, 0);
    for (long userKey : new long[] {1, 1, 1, 1, 2, 2, 3}) {
      queue.acquireBytes(userKey, 1).thenRun(() -> grantedUsers.add(userKey));
    }
    for (int index = 0; index < grantedUsers.size(); index++) {
      queue.releaseBytes(grantedUsers.get(index), 1);
    }
    assertEquals(List.of(1L, 1L, 2L, 3L, 1L, 2L, 1L), grantedUsers);
  }

  @Test
  void secondUserStartsAtOnceAndThenGetsHalf() {
    ComparisonQueue queue = new ComparisonQueue(4, 1);
    for (long userKey : new long[] {1, 1, 1, 1, 1, 1, 2, 2, 2}) {
      queue.acquireBytes(userKey, 1).thenRun(() -> grantedUsers.add(userKey));
    }
    assertEquals(List.of(1L, 1L, 1L, 1L, 2L), grantedUsers);
    for (int index = 0; index < 3; index++) {
      queue.releaseBytes(1, 1);
    }
    assertEquals(List.of(1L, 1L, 1L, 1L, 2L, 2L, 1L), grantedUsers);
  }

  @Test
  void cancelledRequestBlocksNoLaterOne() {
    ComparisonQueue queue = new ComparisonQueue(4, 0);
    assertTrue(queue.acquireBytes(1, 2).isDone());
    CompletableFuture<Void> large = queue.acquireBytes(1, 100);
    CompletableFuture<Void> small = queue.acquireBytes(1, 2);
    assertFalse(small.isDone());
    large.cancel(false);
    assertTrue(small.isDone());
  }
}
