package io.kelvin.storage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Tracks the progress of reads of whole files, to tell a hung one from a long one. Thread-safe. */
final class RunningReads {
  private final Set<Read> reads = ConcurrentHashMap.newKeySet();

  Read startRead() {
    Read read = new Read();
    reads.add(read);
    return read;
  }

  /** Blocks until each running read has advanced or ended. */
  void awaitProgress() {
    List<CompletableFuture<Void>> steps = reads.stream().map(read -> read.step).toList();
    steps.forEach(CompletableFuture::join);
  }

  /** The read of one file by one thread. */
  final class Read implements AutoCloseable {
    private volatile CompletableFuture<Void> step = new CompletableFuture<>();

    void recordProgress() {
      CompletableFuture<Void> finished = step;
      step = new CompletableFuture<>();
      finished.complete(null);
    }

    @Override
    public void close() {
      reads.remove(this);
      step.complete(null);
    }
  }
}
