package io.kelvin.planner;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.NodeSpeed;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What the planner knows of the cluster: its size, and the speeds that its nodes have measured.
 *
 * @param budget that of the smallest compute node
 * @param storageBytesPerSecond the egress of one storage node
 * @param peerBytesPerSecond the ingress of one compute node
 */
public record ClusterProfile(
    int computeNodeCount,
    int storageNodeCount,
    double coresPerNode,
    MemoryBudget budget,
    double nanosPerCostUnit,
    double storageBytesPerSecond,
    double peerBytesPerSecond) {

  // Priors, which hold only until some node has measured itself.
  private static final double PRIOR_NANOS_PER_COST_UNIT = 0.06;
  private static final double PRIOR_LINK_BYTES_PER_SECOND = 1.25e9;

  /** Describes the live members, of which at least one must be a compute node. */
  public static ClusterProfile create(List<Member> members) {
    List<Member> compute =
        members.stream().filter(member -> isAvailable(member, NodeRole.NODE_ROLE_COMPUTE)).toList();
    long storageNodeCount =
        members.stream().filter(member -> isAvailable(member, NodeRole.NODE_ROLE_STORAGE)).count();
    return new ClusterProfile(
        compute.size(),
        (int) Math.max(1, storageNodeCount),
        compute.stream()
            .mapToInt(member -> member.getInfo().getCoreCount())
            .average()
            .orElseThrow(),
        new MemoryBudget(
            compute.stream()
                .mapToLong(member -> member.getInfo().getMemoryBudgetBytes())
                .min()
                .orElseThrow()),
        getMedian(compute, NodeSpeed::getNanosPerCostUnit, PRIOR_NANOS_PER_COST_UNIT),
        getMedian(compute, NodeSpeed::getStorageBytesPerSecond, PRIOR_LINK_BYTES_PER_SECOND),
        getMedian(compute, NodeSpeed::getPeerBytesPerSecond, PRIOR_LINK_BYTES_PER_SECOND));
  }

  /** Returns whether the member has the role and accepts new work. */
  public static boolean isAvailable(Member member, NodeRole role) {
    return member.getInfo().getRole() == role && member.getIsLive() && !member.getIsDraining();
  }

  private static double getMedian(
      List<Member> members, ToDoubleFunction<NodeSpeed> field, double prior) {
    double[] measured =
        members.stream()
            .map(Member::getSpeed)
            .mapToDouble(field)
            .filter(value -> value > 0)
            .sorted()
            .toArray();
    return measured.length == 0 ? prior : measured[measured.length / 2];
  }
}
