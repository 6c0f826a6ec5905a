package io.kelvin.coordinator.placement;

import io.kelvin.coordinator.membership.Node;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The hosts and racks of the registered nodes, by node number. They come from the catalog's node
 * records, so they are known while a node is down, and to a new leader.
 *
 * <p>Racks count once the storage nodes have two distinct labels. A host without a label is then a
 * rack of its own.
 */
final class FailureDomains {
  /** One kind of failure domain. */
  static final class Level {
    /** By node number. The id of a number that is not registered is 0. */
    private final int[] domainIds;

    private final int domainCount;

    private Level(Collection<Node> nodes, Function<Node, String> getDomainName) {
      domainIds = new int[nodes.stream().mapToInt(Node::getNumber).max().orElse(0) + 1];
      Map<String, Integer> idsByName = new HashMap<>();
      BitSet storageDomainIds = new BitSet();
      for (Node node : nodes) {
        int id = idsByName.computeIfAbsent(getDomainName.apply(node), _ -> idsByName.size() + 1);
        domainIds[node.getNumber()] = id;
        if (node.isStorage() && !node.isDraining()) {
          storageDomainIds.set(id);
        }
      }
      domainCount = storageDomainIds.cardinality();
    }

    int getDomainId(int nodeNumber) {
      return nodeNumber < domainIds.length ? domainIds[nodeNumber] : 0;
    }

    /**
     * Returns the number of domains that {@code replicaCount} replicas must span. A domain counts
     * while it has a storage node that is not draining, in any state.
     */
    int getRequiredCount(int replicaCount) {
      return Math.min(replicaCount, domainCount);
    }

    /** Returns whether the two give equal counts for any set of the nodes of {@code earlier}. */
    boolean extendsLevel(Level earlier, int replicaCount) {
      int length = earlier.domainIds.length;
      return getRequiredCount(replicaCount) == earlier.getRequiredCount(replicaCount)
          && Arrays.equals(
              domainIds, 0, Math.min(length, domainIds.length), earlier.domainIds, 0, length);
    }

    /** Counts the distinct domains of {@code nodeNumbers}. */
    int countDomains(int[] nodeNumbers) {
      int count = 0;
      for (int index = 0; index < nodeNumbers.length; index++) {
        int firstIndex = 0;
        while (getDomainId(nodeNumbers[firstIndex]) != getDomainId(nodeNumbers[index])) {
          firstIndex++;
        }
        count += firstIndex == index ? 1 : 0;
      }
      return count;
    }

    /** Returns whether one of {@code others} is in the domain of {@code node}. */
    boolean sharesDomain(Node node, List<Node> others) {
      int id = getDomainId(node.getNumber());
      for (Node other : others) {
        if (getDomainId(other.getNumber()) == id) {
          return true;
        }
      }
      return false;
    }
  }

  final Level hosts;
  final Level racks;
  private final int replicaCount;

  FailureDomains(Collection<Node> nodes, int replicaCount) {
    this.replicaCount = replicaCount;
    long labelCount =
        nodes.stream()
            .filter(node -> node.isStorage() && !node.getRack().isEmpty())
            .map(Node::getRack)
            .distinct()
            .count();
    hosts = new Level(nodes, Node::getHost);
    racks = new Level(nodes, labelCount < 2 ? _ -> "" : FailureDomains::getRackName);
  }

  private static String getRackName(Node node) {
    return node.getRack().isEmpty() ? "host " + node.getHost() : "rack " + node.getRack();
  }

  /**
   * Returns a score that grows with the hosts, and then with the racks, of {@code nodeNumbers}, up
   * to the required counts. Hosts come first because labels can put one host into two racks.
   */
  int getSpread(int[] nodeNumbers) {
    return toSpread(hosts.countDomains(nodeNumbers), racks.countDomains(nodeNumbers));
  }

  int getSpread(Collection<Node> nodes) {
    return getSpread(nodes.stream().mapToInt(Node::getNumber).toArray());
  }

  /** Returns the spread of {@code nodes} together with {@code added}. */
  int getSpread(List<Node> nodes, Node added) {
    int[] nodeNumbers = new int[nodes.size() + 1];
    Arrays.setAll(nodeNumbers, i -> (i < nodes.size() ? nodes.get(i) : added).getNumber());
    return getSpread(nodeNumbers);
  }

  /** Returns whether any set of the nodes of {@code earlier} has the same spread in both. */
  boolean extendsDomains(FailureDomains earlier) {
    return hosts.extendsLevel(earlier.hosts, replicaCount)
        && racks.extendsLevel(earlier.racks, replicaCount);
  }

  /** Returns the spread of replicas that are not misplaced. */
  int getFullSpread() {
    return toSpread(replicaCount, replicaCount);
  }

  private int toSpread(int hostCount, int rackCount) {
    return Math.min(hostCount, hosts.getRequiredCount(replicaCount)) * (replicaCount + 1)
        + Math.min(rackCount, racks.getRequiredCount(replicaCount));
  }
}
