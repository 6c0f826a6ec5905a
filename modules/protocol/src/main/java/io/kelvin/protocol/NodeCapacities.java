package io.kelvin.protocol;

import io.kelvin.protocol.proto.NodeCapacity;

/** The capacities above which a compute node is never slow, however fast its peers are. */
public final class NodeCapacities {
  public static final double MIN_CORE_SHARE = 0.15;
  public static final double MIN_LINK_BYTES_PER_SECOND = 3e6;

  private NodeCapacities() {}

  public static boolean isSufficient(NodeCapacity capacity) {
    return capacity.getCoreShare() >= MIN_CORE_SHARE
        && capacity.getLinkBytesPerSecond() >= MIN_LINK_BYTES_PER_SECOND;
  }

  /** Returns whether a resource of {@code node} is insufficient, and {@code ratio} times less. */
  public static boolean isSlower(NodeCapacity node, NodeCapacity peer, double ratio) {
    return node.getCoreShare() < Math.min(MIN_CORE_SHARE, peer.getCoreShare() / ratio)
        || node.getLinkBytesPerSecond()
            < Math.min(MIN_LINK_BYTES_PER_SECOND, peer.getLinkBytesPerSecond() / ratio);
  }
}
