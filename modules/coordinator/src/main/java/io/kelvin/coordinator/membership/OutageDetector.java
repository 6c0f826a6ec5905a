package io.kelvin.coordinator.membership;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a power cut, whose late nodes repair waits for, from the loss of nodes, a host or a rack.
 * After a power cut the nodes that are present have restarted too. See journal/outages.md.
 */
final class OutageDetector {
  private OutageDetector() {}

  /** Sets {@link Node#isInOutage} for the absent ones of {@code storageNodes} in a power cut. */
  static void markAbsentNodes(List<Node> storageNodes) {

    List<Node> presentNodes = storageNodes.stream().filter(Permission.READ).toList();
    List<Node> absentNodes =
        storageNodes.stream()
            .filter(node -> node.isAwaited && !node.isInMaintenance && !node.isDraining())
            // An earlier term's losses can be years old. They count if all other nodes have
            // restarted.
            .filter(
                node ->
                    !node.isAbsentSinceEarlierTerm
                        || selectSurvivors(presentNodes, node.lastLiveMillis).isEmpty())
            .toList();
    if (absentNodes.size() < Math.max(2, presentNodes.size())) {
      return;
    }
    long lossMillis =
        absentNodes.stream().mapToLong(node -> node.lastLiveMillis).max().orElseThrow();
    List<Node> survivors = selectSurvivors(presentNodes, lossMillis);
    boolean isMajorityAffected = 2 * survivors.size() < absentNodes.size() + presentNodes.size();
    Set<String> absentDomains = getDomainNames(absentNodes);
    boolean isOneDomainLost =
        absentDomains.size() == 1
            && !survivors.isEmpty()
            && !getDomainNames(survivors).containsAll(absentDomains);
    if (isMajorityAffected && !isOneDomainLost) {
      absentNodes.forEach(node -> node.isInOutage = true);
    }
  }

  private static List<Node> selectSurvivors(List<Node> presentNodes, long lossMillis) {
    return presentNodes.stream().filter(node -> node.availableSinceMillis <= lossMillis).toList();
  }

  private static Set<String> getDomainNames(List<Node> nodes) {
    return nodes.stream()
        .map(node -> node.getRack().isEmpty() ? "host " + node.getHost() : "rack " + node.getRack())
        .collect(Collectors.toSet());
  }
}
