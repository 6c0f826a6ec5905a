package io.kelvin.executor.read;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.SendQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A first-in, first-out disk that takes one read per request, and refuses what waits too long. */
final class FakeDisk {
  private record Read(int byteCount, CompletableFuture<Void> end) {}

  /** With 0, all bytes are in the page cache. */
  int readMillis;

  boolean isHung;
  int readCount;

  private final FakeLoop clock;
  private final Queue<Read> waitingReads = new ArrayDeque<>();
  private long waitingBytes;
  private boolean isBusy;
  private long readStartMillis;

  FakeDisk(FakeLoop clock) {
    this.clock = clock;
  }

  CompletableFuture<Void> loadBytes(int byteCount) {
    if (readMillis == 0) {
      return CompletableFuture.completedFuture(null);
    }
    Read read = new Read(byteCount, new CompletableFuture<>());
    waitingReads.add(read);
    waitingBytes += byteCount;
    clock.schedule(
        SendQueue.MAX_WAIT_MILLIS,
        () -> {
          if (waitingReads.remove(read)) {
            waitingBytes -= byteCount;
            read.end().completeExceptionally(new KelvinException(ErrorCode.REFUSED, "timeout"));
          }
        });
    startRead();
    return read.end();
  }

  /** Returns whether the read with the result {@code load} was waiting. It then never ends. */
  @SuppressWarnings("ReferenceEquality")
  boolean removeRead(CompletableFuture<?> load) {
    for (Read read : waitingReads) {
      if (read.end() == load) {
        waitingBytes -= read.byteCount();
        return waitingReads.remove(read);
      }
    }
    return false;
  }

  ReadBlobsResponse.Builder describeLoad() {
    return ReadBlobsResponse.newBuilder()
        .setDiskWaitingBytes(waitingBytes)
        .setDiskBacklogMillis((waitingReads.size() + (isBusy ? 1 : 0)) * readMillis)
        .setDiskMeanBacklogMillis(waitingReads.size() * readMillis)
        .setDiskReadMicros(1000 * readMillis)
        .setDiskStallMillis(isBusy ? (int) (clock.getMillis() - readStartMillis) : 0);
  }

  private void startRead() {
    if (!isBusy && !waitingReads.isEmpty()) {
      isBusy = true;
      readStartMillis = clock.getMillis();
      scheduleEnd(waitingReads.remove());
    }
  }

  private void scheduleEnd(Read read) {
    clock.schedule(
        readMillis,
        () -> {
          if (isHung) {
            scheduleEnd(read);
            return;
          }
          isBusy = false;
          readCount++;
          waitingBytes -= read.byteCount();
          read.end().complete(null);
          startRead();
        });
  }
}
