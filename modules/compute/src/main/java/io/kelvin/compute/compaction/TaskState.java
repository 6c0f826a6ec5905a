package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.CompactionTaskStatus;
import java.util.concurrent.atomic.AtomicLong;

/** The progress and the cancellation of one task, and what made it fail. Thread-safe. */
final class TaskState {
  private final AtomicLong stepCount = new AtomicLong();
  private final AtomicLong finishedBytes = new AtomicLong();
  private final CompactionTaskResult.Builder faults = CompactionTaskResult.newBuilder();
  private volatile boolean isCancelled;

  /** Counts a unit of work, or throws CANCELLED. */
  void recordStep() {
    checkNotCancelled();
    stepCount.incrementAndGet();
  }

  void checkNotCancelled() {
    if (isCancelled) {
      throw new KelvinException(ErrorCode.CANCELLED, "the compaction task has been cancelled");
    }
  }

  void cancel() {
    isCancelled = true;
  }

  void addFinishedBytes(long byteCount) {
    finishedBytes.addAndGet(byteCount);
  }

  synchronized void recordUnreadableInput(long blobId) {
    faults.addUnreadableBlobIds(blobId);
  }

  synchronized void recordFailedTarget(String address) {
    faults.addFailedTargetAddresses(address);
  }

  /** Returns the result of a task that has failed with {@code error}. */
  synchronized CompactionTaskResult createFailedResult(KelvinException error) {
    return faults
        .setErrorCode(error.getCode().getWireName())
        .setErrorMessage(String.valueOf(error.getMessage()))
        .build();
  }

  CompactionTaskStatus.Builder createStatus() {
    return CompactionTaskStatus.newBuilder()
        .setStepCount(stepCount.get())
        .setFinishedBytes(finishedBytes.get());
  }
}
