package io.kelvin.coordinator.placement;

import io.kelvin.coordinator.membership.Node;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** An immutable set of nodes, to be intersected with replica sets, which are node numbers. */
public final class NodeSet {
  private final BitSet numbers;
  private final int size;

  public NodeSet(Collection<Node> nodes) {
    numbers = new BitSet();
    nodes.forEach(node -> numbers.set(node.getNumber()));
    size = numbers.cardinality();
  }

  private NodeSet(BitSet numbers) {
    this.numbers = numbers;
    size = numbers.cardinality();
  }

  /** Returns the nodes that are in exactly one set of some pair, which has equal indexes. */
  static NodeSet findDifferences(List<NodeSet> first, List<NodeSet> second) {
    BitSet differences = new BitSet();
    for (int index = 0; index < first.size(); index++) {
      BitSet difference = (BitSet) first.get(index).numbers.clone();
      difference.xor(second.get(index).numbers);
      differences.or(difference);
    }
    return new NodeSet(differences);
  }

  public int size() {
    return size;
  }

  /** Counts the {@code replicas} that are in this set. */
  public int countReplicas(int[] replicas) {
    int count = 0;
    for (int nodeNumber : replicas) {
      count += numbers.get(nodeNumber) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether this set has a node that is not one of {@code replicas}. */
  public boolean hasOtherNode(int[] replicas) {
    return countReplicas(replicas) < size;
  }

  /** Returns the {@code replicas} that are in this set; the same array if all are. */
  int[] selectReplicas(int[] replicas) {
    int count = countReplicas(replicas);
    if (count == replicas.length) {
      return replicas;
    }
    int[] selected = new int[count];
    int index = 0;
    for (int nodeNumber : replicas) {
      if (numbers.get(nodeNumber)) {
        selected[index++] = nodeNumber;
      }
    }
    return selected;
  }

  /** Returns the ids of the domains of this set's nodes. */
  BitSet getDomainIds(FailureDomains.Level level) {
    BitSet ids = new BitSet();
    numbers.stream().map(level::getDomainId).forEach(ids::set);
    return ids;
  }
}
