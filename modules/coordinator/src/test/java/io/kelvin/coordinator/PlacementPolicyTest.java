package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.PlacementPolicy;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Properties of the policy, on random and on unequal layouts. */
class PlacementPolicyTest {
  private static final List<Function<Node, String>> DOMAIN_NAMES =
      List.of(Node::getHost, Node::getRack);

  private TestCluster cluster;
  private Membership membership;
  private PlacementPolicy policy;
  private List<Node> nodes;
  private int replicaCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void targetsSpanAsManyDomainsAsExistWhateverIsLateOrSlow(int seed) {
    createRandomCluster(seed);
    for (FakeNode node : cluster.storageNodes) {
      node.heartbeatDelayMillis = cluster.random.nextInt(3) == 0 ? 1_200 : 0;
      node.isDiskSlow = cluster.random.nextInt(4) == 0;
    }
    for (int index = 0; index < 200; index++) {
      cluster.loop.runFor(37);
      List<Node> targets = policy.chooseTargets(nodes, replicaCount);
      assertEquals(replicaCount, targets.stream().distinct().count());
      assertTrue(policy.isFullySpread(targets));
      for (Function<Node, String> getName : DOMAIN_NAMES) {
        assertEquals(countRequiredDomains(nodes, getName), countDomains(targets, getName));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void handlersBringAnySetToHealthyAndNoTrimLosesADomain(int seed) {
    createRandomCluster(seed);
    ReplicaClassifier classifier = policy.createClassifier();
    for (int index = 0; index < 100; index++) {
      List<Node> replicas = drawReplicas();
      int stepCount = 0;
      for (ReplicaHealth health = classifier.classify(getNumbers(replicas));
          health != ReplicaHealth.HEALTHY;
          health = classifier.classify(getNumbers(replicas))) {
        assertTrue(++stepCount <= 3 * replicaCount, "the handlers do not converge");
        if (health == ReplicaHealth.OVER_REPLICATED) {
          List<Node> before = List.copyOf(replicas);
          replicas.remove(policy.findSurplusReplica(replicas, _ -> true, _ -> 0).orElseThrow());
          for (Function<Node, String> getName : DOMAIN_NAMES) {
            assertTrue(countDomains(replicas, getName) >= countRequiredDomains(before, getName));
          }
        } else {
          replicas.add(policy.chooseTarget(nodes, replicas, _ -> true));
        }
      }
      assertEquals(replicaCount, replicas.size());
      for (Function<Node, String> getName : DOMAIN_NAMES) {
        assertEquals(countRequiredDomains(nodes, getName), countDomains(replicas, getName));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void setIsOverReplicatedExactlyIfThePolicyFindsASurplusReplica(int seed) {
    createRandomCluster(seed);
    for (FakeNode node : cluster.storageNodes) {
      if (cluster.random.nextInt(4) == 0) {
        cluster.await(membership.setDraining(cluster.getMember(node), true));
      }
      switch (cluster.random.nextInt(10)) {
        case 0 -> node.kill();
        case 1 -> node.hasCertificateFault = true;
        case 2 -> node.hasDiskFault = true;
        case 3 -> node.heartbeatDelayMillis = 1_200;
        default -> {}
      }
    }
    cluster.loop.runFor(13_000);
    for (int index = 0; index < 200; index++) {
      cluster.loop.runFor(37);
      List<Node> replicas = drawReplicas();
      Optional<Node> surplus =
          policy.findSurplusReplica(
              replicas.stream()
                  .filter(node -> ReplicaClassifier.isTrimmable(membership, node))
                  .toList(),
              node -> ReplicaClassifier.isVerifiable(membership, node),
              _ -> 0);
      ReplicaHealth health = policy.createClassifier().classify(getNumbers(replicas));
      assertEquals(surplus.isPresent(), health == ReplicaHealth.OVER_REPLICATED);
      assertEquals(
          replicas.stream().noneMatch(Node::isLive), health == ReplicaHealth.UNRECOVERABLE);
      surplus.ifPresent(replicas::remove);
      assertTrue(
          surplus.isEmpty()
              || replicas.stream().filter(Permission.COUNT_REPLICA).count() >= replicaCount);
    }
  }

  /** The first rack has half of the capacity, so it must get one replica of nearly every blob. */
  @Test
  void nodesFillInProportionToTheirCapacities() {
    createCluster(2, 1);
    for (String rack : List.of("a", "a", "b", "c")) {
      for (long capacityBytes : List.of(1L << 30, 2L << 30, 5L << 30)) {
        addNode(rack, "host-" + cluster.storageNodes.size()).capacityBytes = capacityBytes;
      }
    }
    createPolicy();
    Map<Node, Integer> counts = countTargets(drawTargets(16_000));
    for (Node node : nodes) {
      int expectedCount = (int) (1_000 * (node.getCapacityBytes() >> 30));
      assertEquals(expectedCount, counts.get(node), 0.02 * expectedCount, node.getId());
    }
  }

  /** A period is a run of consecutive blobs, and a region is every nth blob of an orbit. */
  @Test
  void everyPeriodAndRegionIsSpreadOverAllDisksOfUnequalRacks() {
    createCluster(2, 1);
    IntStream.range(0, 40).forEach(index -> addNode(index < 30 ? "a" : "b", "host-" + index / 5));
    createPolicy();
    List<List<Node>> targets = drawTargets(24_000);
    for (int start = 0; start < targets.size(); start += 240) {
      assertSpread(targets.subList(start, start + 240), 0.25);
    }
    for (int stride : List.of(10, 15, 20)) {
      assertSpread(
          IntStream.range(0, 1_200).mapToObj(index -> targets.get(index * stride)).toList(), 0.6);
    }
    assertEquals(30 * 10, targets.stream().map(Set::copyOf).distinct().count());
  }

  @Test
  void nodesThatRepairHasFavouredStillGetTheNextPeriod() {
    createCluster(2, 1);
    IntStream.range(0, 12).forEach(index -> addNode("rack-" + index % 3, "host-" + index));
    createPolicy();
    for (int index = 0; index < 10_000; index++) {
      policy.chooseTarget(nodes, List.of(nodes.getFirst()), _ -> true);
    }
    assertEquals(nodes.size(), countTargets(drawTargets(60)).size());
  }

  @Test
  void hostWithTwoRackLabelsIsOneDomain() {
    createCluster(2, 1);
    addNode("a", "host-1");
    addNode("b", "host-1");
    addNode("a", "host-2");
    createPolicy();
    drawTargets(100).forEach(targets -> assertEquals(2, countDomains(targets, Node::getHost)));
  }

  private void assertSpread(List<List<Node>> targets, double tolerance) {
    Map<Node, Integer> counts = countTargets(targets);
    for (Node node : nodes) {
      double expectedCount = targets.size() / (node.getRack().equals("a") ? 30.0 : 10.0);
      assertEquals(expectedCount, counts.getOrDefault(node, 0), tolerance * expectedCount);
    }
  }

  private void createCluster(int clusterReplicaCount, long seed) {
    replicaCount = clusterReplicaCount;
    cluster = new TestCluster(0, 0, replicaCount, seed);
  }

  private void createRandomCluster(int seed) {
    createCluster(2 + seed % 3, seed);
    int rackCount = cluster.random.nextInt(1, 5);
    int hostCount = cluster.random.nextInt(1, 8);
    for (int count = cluster.random.nextInt(replicaCount, 14); count > 0; count--) {
      int hostIndex = cluster.random.nextInt(hostCount);
      addNode("rack-" + hostIndex % rackCount, "host-" + hostIndex).capacityBytes =
          cluster.random.nextLong(1 << 30, 8L << 30);
    }
    createPolicy();
  }

  private FakeNode addNode(String rack, String host) {
    return cluster.addStorageNode(host, rack);
  }

  private void createPolicy() {
    cluster.loop.runFor(2_000);
    membership = cluster.getLeader().membership();
    policy = new PlacementPolicy(cluster.getLeader().term(), membership);
    nodes = cluster.storageNodes.stream().map(cluster::getMember).toList();
  }

  private List<List<Node>> drawTargets(int blobCount) {
    return Stream.generate(() -> policy.chooseTargets(nodes, replicaCount))
        .limit(blobCount)
        .toList();
  }

  private List<Node> drawReplicas() {
    List<Node> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, cluster.random);
    int count = cluster.random.nextInt(Math.min(nodes.size(), replicaCount + 2)) + 1;
    return new ArrayList<>(shuffled.subList(0, count));
  }

  private static Map<Node, Integer> countTargets(List<List<Node>> targets) {
    Map<Node, Integer> counts = new HashMap<>();
    targets.stream().flatMap(List::stream).forEach(node -> counts.merge(node, 1, Integer::sum));
    return counts;
  }

  private long countRequiredDomains(Collection<Node> available, Function<Node, String> getName) {
    return Math.min(replicaCount, countDomains(available, getName));
  }

  private static long countDomains(Collection<Node> replicas, Function<Node, String> getName) {
    return replicas.stream().map(getName).distinct().count();
  }

  private static int[] getNumbers(List<Node> replicas) {
    return replicas.stream().mapToInt(Node::getNumber).sorted().toArray();
  }
}
