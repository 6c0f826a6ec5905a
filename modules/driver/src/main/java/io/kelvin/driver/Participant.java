package io.kelvin.driver;

import io.kelvin.protocol.proto.NodeInfo;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** One session of a compute node in a query. A node that is evicted and returns is a new one. */
final class Participant {
  final NodeInfo node;
  final int group;
  final long denseBytes;
  final ExecutorChannel channel;

  /** Changed only by {@link TaskDispatcher}. */
  final WorkList workList = new WorkList();

  /** The commands that it has yet to report on. {@link Execution} removes them. */
  final Map<Long, Attempt> attempts = new LinkedHashMap<>();

  /**
   * The tasks whose tiles it could not read since its last successful task. Changed only by {@link
   * TaskOutcomes}.
   */
  final Set<Integer> unreadableTasks = new HashSet<>();

  /** The memory for slices that is not in use. Changed only by {@link CoverageTable}. */
  long freeBytes;

  /** Its latest partial of each open slice. Changed only by {@link CoverageTable}. */
  final IdentityHashMap<SliceState, Partial> partials = new IdentityHashMap<>();

  /** The slices that it has been told to finish. Changed only by {@link SliceCompletion}. */
  int ownedSliceCount;

  /** Its time per task as a multiple of the others', or 0. Changed only by {@link SlowNodes}. */
  double slowdown;

  /** It is slow, or was when last measured. Changed only by {@link SlowNodes}. */
  boolean avoidsSlices;

  Participant(NodeInfo node, int group, ExecutorChannel channel, long denseBytes) {
    this.node = node;
    this.group = group;
    this.channel = channel;
    this.denseBytes = denseBytes;
    freeBytes = denseBytes;
  }

  boolean isSlow() {
    return slowdown > 0;
  }
}
