package io.kelvin.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Gives each connection to the host with the fewest running transfers, and to equal hosts in turn.
 * In listed order all connections would go to one node, and in strict turns they would gather at
 * the slowest. Thread-safe.
 */
final class TransferQueue {
  private final SequencedMap<String, Queue<Runnable>> transfersByHost = new LinkedHashMap<>();
  private final Map<String, Integer> runningCounts = new HashMap<>();

  private record Transfer(String host, Runnable action) {}

  synchronized void addTransfer(String host, Runnable transfer) {
    transfersByHost.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(transfer);
  }

  /** Removes and runs the oldest transfer of the least busy host. The queue must not be empty. */
  void runTransfer() {
    Transfer transfer = takeTransfer();
    try {
      transfer.action().run();
    } finally {
      addRunningCount(transfer.host(), -1);
    }
  }

  private synchronized Transfer takeTransfer() {
    var chosen = transfersByHost.firstEntry();
    for (Map.Entry<String, Queue<Runnable>> entry : transfersByHost.entrySet()) {
      int minCount = runningCounts.getOrDefault(chosen.getKey(), 0);
      if (minCount == 0) {
        break;
      }
      chosen = runningCounts.getOrDefault(entry.getKey(), 0) < minCount ? entry : chosen;
    }
    String host = chosen.getKey();
    Queue<Runnable> transfers = chosen.getValue();
    Runnable action = transfers.remove();
    if (transfers.isEmpty()) {
      transfersByHost.remove(host);
    } else {
      transfersByHost.putLast(host, transfers);
    }
    addRunningCount(host, 1);
    return new Transfer(host, action);
  }

  private synchronized void addRunningCount(String host, int change) {
    runningCounts.put(host, runningCounts.getOrDefault(host, 0) + change);
  }
}
