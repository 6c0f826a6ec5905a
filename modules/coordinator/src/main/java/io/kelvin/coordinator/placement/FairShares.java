package io.kelvin.coordinator.placement;

import io.kelvin.coordinator.membership.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The bytes that each node holds in a balanced cluster: the same fraction of each capacity, as far
 * as the failure domains allow. One of two racks holds half of two replicas, whatever its size.
 */
final class FairShares {
  private static final int BISECTION_STEP_COUNT = 60;

  /** A node, which has no children, or a host or rack, with the bounds of its share in bytes. */
  private record Domain(
      List<Node> nodes, List<Domain> children, double capacity, double min, double max) {
    double getShare(double fillFraction) {
      return Math.clamp(fillFraction * capacity, min, max);
    }
  }

  private final int replicaCount;
  private final double bytesPerReplica;
  private final Map<Node, Double> shares = new LinkedHashMap<>();

  private FairShares(int replicaCount, long totalBytes) {
    this.replicaCount = replicaCount;
    bytesPerReplica = (double) totalBytes / replicaCount;
  }

  /** Divides {@code totalBytes}, which include every replica, among {@code nodes}. */
  static Map<Node, Double> computeShares(
      List<Node> nodes, FailureDomains domains, int replicaCount, long totalBytes) {
    FairShares result = new FairShares(replicaCount, totalBytes);
    result.divideBytes(
        result.createDomains(nodes, List.of(domains.racks, domains.hosts)), (double) totalBytes);
    return result.shares;
  }

  private List<Domain> createDomains(List<Node> nodes, List<FailureDomains.Level> levels) {
    if (levels.isEmpty()) {
      return nodes.stream().map(this::createLeaf).toList();
    }
    FailureDomains.Level level = levels.getFirst();
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> level.getDomainId(node.getNumber()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(members -> createDomain(members, levels))
        .toList();
  }

  private Domain createLeaf(Node node) {
    double capacity = (double) node.getCapacityBytes();
    return new Domain(List.of(node), List.of(), capacity, 0, Math.min(capacity, bytesPerReplica));
  }

  private Domain createDomain(List<Node> members, List<FailureDomains.Level> levels) {
    List<Domain> children = createDomains(members, levels.subList(1, levels.size()));
    FailureDomains.Level level = levels.getFirst();
    int requiredCount = level.getRequiredCount(replicaCount);
    boolean isInEverySet = level.getRequiredCount(replicaCount + 1) == requiredCount;
    double max =
        Math.min(
            (replicaCount - requiredCount + 1) * bytesPerReplica,
            children.stream().mapToDouble(Domain::max).sum());
    double min =
        Math.max(
            isInEverySet ? bytesPerReplica : 0, children.stream().mapToDouble(Domain::min).sum());
    double capacity = children.stream().mapToDouble(Domain::capacity).sum();
    return new Domain(members, children, capacity, Math.min(min, max), max);
  }

  /** Finds the fill fraction at which the shares of {@code domains} add up to {@code bytes}. */
  private void divideBytes(List<Domain> domains, double bytes) {
    double low = 0;
    double high = 1;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double middle = (low + high) / 2;
      if (domains.stream().mapToDouble(domain -> domain.getShare(middle)).sum() < bytes) {
        low = middle;
      } else {
        high = middle;
      }
    }
    for (Domain domain : domains) {
      if (domain.children().isEmpty()) {
        shares.put(domain.nodes().getFirst(), domain.getShare(high));
      } else {
        divideBytes(domain.children(), domain.getShare(high));
      }
    }
  }
}
