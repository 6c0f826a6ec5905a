package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferQueueTest {
  private final TransferQueue queue = new TransferQueue();
  private final List<String> finishedTransfers = new ArrayList<>();

  @Test
  void alternatesHostsAndKeepsTheOrderOfEach() {
    addTransfers("a1", "a2", "a3", "b1", "c1", "c2");
    assertEquals(List.of("a1", "b1", "c1", "a2", "c2", "a3"), runTransfers(6));
  }

  @Test
  void servesALaterHostBeforeTheBacklogOfAnother() {
    addTransfers("b1", "a1", "a2", "a3");
    assertEquals(List.of("b1"), runTransfers(1));
    addTransfers("b2", "b3");
    assertEquals(List.of("a1", "b2", "a2", "b3", "a3"), runTransfers(5));
  }

  @Test
  void skipsAHostWhoseTransferIsStillRunning() {
    List<String> concurrentTransfers = new ArrayList<>();
    queue.addTransfer("a", () -> concurrentTransfers.addAll(runTransfers(3)));
    addTransfers("a2", "b1", "b2");
    queue.runTransfer();
    assertEquals(List.of("b1", "b2", "a2"), concurrentTransfers);
  }

  /** The first letter of each of {@code transfers} is its host. */
  private void addTransfers(String... transfers) {
    for (String transfer : transfers) {
      queue.addTransfer(transfer.substring(0, 1), () -> finishedTransfers.add(transfer));
    }
  }

  private List<String> runTransfers(int count) {
    finishedTransfers.clear();
    for (int index = 0; index < count; index++) {
      queue.runTransfer();
    }
    return List.copyOf(finishedTransfers);
  }
}
