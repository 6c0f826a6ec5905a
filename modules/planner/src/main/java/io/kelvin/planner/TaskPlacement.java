package io.kelvin.planner;

import io.kelvin.protocol.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Places each task on the node of its region. What exceeds a node's limit, or belongs to an absent
 * node, spills over to further nodes in the region's fixed order of preference. Immutable.
 */
public final class TaskPlacement {
  private final RegionAssignment assignment;
  private final double maxNodeShare;
  private final double minReadingsPerCore;

  /**
   * A node of the mean size takes {@code maxNodeShare} of the readings, or {@code
   * minReadingsPerCore} if that is more.
   */
  TaskPlacement(RegionAssignment assignment, double maxNodeShare, double minReadingsPerCore) {
    this.assignment = assignment;
    this.maxNodeShare = maxNodeShare;
    this.minReadingsPerCore = minReadingsPerCore;
  }

  /** Returns, for each task, an index in {@code nodes}, which must not be empty. */
  public int[] placeTasks(List<Task> tasks, List<Member> nodes) {
    int[] nodeNumbers = nodes.stream().mapToInt(Member::getNodeNumber).toArray();
    Map<Integer, Integer> indicesByNumber = new HashMap<>();
    for (int node = 0; node < nodeNumbers.length; node++) {
      indicesByNumber.put(nodeNumbers[node], node);
    }
    double[] freeCounts = computeLimits(tasks, nodes);
    int[] placement = new int[tasks.size()];
    for (int index = 0; index < placement.length; index++) {
      Task task = tasks.get(index);
      int node =
          indicesByNumber.getOrDefault(assignment.getNodeNumber(assignment.findRegion(task)), -1);
      placement[index] = node >= 0 && freeCounts[node] >= getWeight(task) / 2 ? node : -1;
      if (placement[index] >= 0) {
        freeCounts[node] -= getWeight(task);
      }
    }
    for (int index = 0; index < placement.length; index++) {
      if (placement[index] < 0) {
        double weight = getWeight(tasks.get(index));
        int node =
            assignment.findPreferredNode(
                assignment.findRegion(tasks.get(index)),
                nodeNumbers,
                other -> freeCounts[other] >= weight / 2);
        placement[index] = node >= 0 ? node : findMaximum(freeCounts);
        freeCounts[placement[index]] -= weight;
      }
    }
    return placement;
  }

  /** Returns whether {@code node} is the one whose cache is for the task's region. */
  boolean isRegionNode(Task task, Member node) {
    return assignment.getNodeNumber(assignment.findRegion(task)) == node.getNodeNumber();
  }

  /**
   * A limit is at least a mean task, so that a node keeps some of its own work however small the
   * query is.
   */
  private double[] computeLimits(List<Task> tasks, List<Member> nodes) {
    double readingCount = tasks.stream().mapToDouble(TaskPlacement::getWeight).sum();
    double share = Math.max(maxNodeShare, 1.0 / Math.clamp(tasks.size(), 1, nodes.size()));
    double meanCoreCount =
        nodes.stream().mapToInt(node -> node.getInfo().getCoreCount()).average().orElseThrow();
    double readingsPerCore = Math.max(minReadingsPerCore, share * readingCount / meanCoreCount);
    return nodes.stream()
        .mapToDouble(node -> readingsPerCore * node.getInfo().getCoreCount())
        .toArray();
  }

  private static double getWeight(Task task) {
    return (double) Math.max(1, task.readingCount());
  }

  private static int findMaximum(double[] values) {
    int best = 0;
    for (int index = 1; index < values.length; index++) {
      best = values[index] > values[best] ? index : best;
    }
    return best;
  }
}
