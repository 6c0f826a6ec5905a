package io.kelvin.protocol;

import io.kelvin.protocol.proto.NodeInfo;
import java.util.Comparator;
import java.util.List;

/**
 * The largest failure domain whose loss leaves one of two nodes, in ascending order. Compute nodes
 * use it where they choose among copies without the leader's placement policy.
 */
public enum Separation {
  NODE,
  HOST,
  RACK;

  /** A host without a rack label is a rack of its own. */
  public static Separation between(NodeInfo first, NodeInfo second) {
    if (first.getHost().equals(second.getHost())) {
      return NODE;
    }
    return !first.getRack().isEmpty() && first.getRack().equals(second.getRack()) ? HOST : RACK;
  }

  /** Returns the separation of {@code node} from the farthest of {@code others}, or NODE. */
  public static Separation getWidest(NodeInfo node, List<NodeInfo> others) {
    return others.stream()
        .map(other -> between(node, other))
        .max(Comparator.naturalOrder())
        .orElse(NODE);
  }

  /** Returns the separation of the two {@code nodes} that are farthest apart, or NODE. */
  public static Separation getWidest(List<NodeInfo> nodes) {
    return nodes.stream()
        .map(node -> getWidest(node, nodes))
        .max(Comparator.naturalOrder())
        .orElse(NODE);
  }
}
