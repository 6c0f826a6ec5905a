package io.kelvin.driver;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The tasks of one participant. */
final class WorkList {
  /** The tasks that the driver has yet to send, which another node can still take. */
  final Deque<Integer> queuedTasks = new ArrayDeque<>();

  int sentTaskCount;

  /** The number of other queries on the node. */
  int otherQueryCount;

  /**
   * The key from which the node's tasks are queued, wrapping around, so that they meet those of a
   * running scan.
   */
  long firstKey;

  /** What the node last reported in the fields of these names in {@code SyncResponse}. */
  int waitingTaskCount;

  int recallableTaskCount;

  /** When the node's last report of waiting for a disk is outdated. */
  long diskWaitEndMillis = Long.MIN_VALUE;

  /** The node that gets the tasks that this one gives back. */
  @Nullable Participant thief;
}
