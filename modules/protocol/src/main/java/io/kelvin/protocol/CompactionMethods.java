package io.kelvin.protocol;

import io.kelvin.protocol.proto.CompactionTaskId;
import io.kelvin.protocol.proto.CompactionTaskStatus;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import io.kelvin.transport.Method;

/** Methods with which the leader runs the tasks of a compaction on a compute node. */
public final class CompactionMethods {
  public static final Method<StartCompactionTaskRequest, Empty> START_TASK =
      new Method<>(
              500, "start_compaction_task", StartCompactionTaskRequest.parser(), Empty.parser())
          .asBulk();
  public static final Method<CompactionTaskId, CompactionTaskStatus> POLL_TASK =
      new Method<>(
              501, "poll_compaction_task", CompactionTaskId.parser(), CompactionTaskStatus.parser())
          .asBulk();

  /** Cancels a task, or releases its result, earlier than the end of its lease would. */
  public static final Method<CompactionTaskId, Empty> END_TASK =
      new Method<>(502, "end_compaction_task", CompactionTaskId.parser(), Empty.parser());

  /** How long a node holds the poll of a running task. */
  public static final long POLL_HOLD_MILLIS = 1_000;

  /** A node cancels a task that has not been polled for this long. */
  public static final long LEASE_MILLIS = 15_000;

  /**
   * A node on which queries compete for memory retains that of compaction for this long after its
   * last task. It exceeds the time of an election.
   */
  public static final long LOAN_RETENTION_MILLIS = 10_000;

  private CompactionMethods() {}
}
