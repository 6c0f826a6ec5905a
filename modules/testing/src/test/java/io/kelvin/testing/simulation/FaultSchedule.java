package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.transport.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Decides when the scenario's faults start and end. Most start at a message, and hit its sender or
 * receiver, so that they fall in phases that last only milliseconds.
 */
final class FaultSchedule implements FakeNetwork.Observer {
  private static final long PERMANENT = -1;

  private static final List<Method<?, ?>> TRIGGER_METHODS =
      List.of(
          DriverMethods.START_DRIVER,
          LeaderMethods.RESERVE_MEMORY,
          LeaderMethods.REPORT_PROGRESS,
          LeaderMethods.FINISH_QUERY,
          LeaderMethods.COMMIT_UPLOAD,
          ExecutorMethods.OPEN_QUERY,
          ExecutorMethods.SYNC,
          ExecutorMethods.SYNC,
          ExecutorMethods.CONTRIBUTE,
          ExecutorMethods.FETCH_CONTRIBUTION,
          ExecutorMethods.FETCH_PARTIAL,
          BlobMethods.READ_BLOBS,
          BlobMethods.PUT_BLOB,
          BlobMethods.COPY_BLOB);

  private static final List<Method<?, ?>> COMPACTION_TRIGGER_METHODS =
      List.of(
          CompactionMethods.START_TASK,
          CompactionMethods.POLL_TASK,
          CompactionMethods.END_TASK,
          BlobMethods.PUT_BLOB,
          BlobMethods.CONFIRM_BLOB,
          BlobMethods.CONFIRM_BLOB,
          BlobMethods.DELETE_BLOBS,
          BlobMethods.DELETE_BLOBS);

  /** A fault that starts at the {@code remainingCount}th request of a method. */
  private static final class Trigger {
    final Method<?, ?> method;
    final BiConsumer<SimulatedNode, SimulatedNode> action;
    int remainingCount;

    Trigger(
        Method<?, ?> method, int remainingCount, BiConsumer<SimulatedNode, SimulatedNode> action) {
      this.method = method;
      this.remainingCount = remainingCount;
      this.action = action;
    }
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Faults faults;
  private final List<Trigger> triggers = new ArrayList<>();
  private final Map<Integer, Runnable> activeFaults = new TreeMap<>();
  private final List<Method<?, ?>> triggerMethods = new ArrayList<>(TRIGGER_METHODS);
  private boolean isStopped;
  private boolean hasDestroyedTiles;
  private int faultCount;
  private int queryFaultCount;

  FaultSchedule(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    random = cluster.random;
    cluster.network.addObserver(this);
  }

  int getFaultCount() {
    return faultCount;
  }

  /** Returns the number of faults that started while a query was queued or running. */
  int getQueryFaultCount() {
    return queryFaultCount;
  }

  /** Returns whether an outage has wiped more disks than the cluster tolerates. */
  boolean hasDestroyedTiles() {
    return hasDestroyedTiles;
  }

  void addCompactionTriggers() {
    triggerMethods.addAll(COMPACTION_TRIGGER_METHODS);
  }

  void start() {
    switch (cluster.configuration.scenario()) {
      case HEALTHY, DIRECTED -> {}
      case NODE_LOSS ->
          scheduleAction((node, peer) -> injectFault(Faults.Kind.CRASH, node, peer, PERMANENT));
      case PERMANENT_FAULT -> scheduleFault(PERMANENT);
      case BURST -> scheduleFaults(random.nextInt(2, 12), 6_000, 9_000);
      case STORM -> scheduleFaults(random.nextInt(10, 50), 25_000, 60_000);
      case OUTAGE -> scheduleAction((_, _) -> startOutage());
    }
  }

  /** Registers a fault that lasts until {@link #stop}. */
  void addPermanentFault(Runnable undo) {
    addFault(undo, PERMANENT);
  }

  /** Ends every fault, and starts no more. */
  void stop() {
    isStopped = true;
    triggers.clear();
    List.copyOf(activeFaults.keySet()).forEach(this::endFault);
  }

  @Override
  public void onRequest(FakeNetwork.Call call) {
    triggers.removeIf(trigger -> fireIfDue(trigger, call));
  }

  private boolean fireIfDue(Trigger trigger, FakeNetwork.Call call) {
    if (trigger.method.id() != call.method().id() || --trigger.remainingCount > 0) {
      return false;
    }
    List<SimulatedNode> ends = List.of(cluster.getNode(call.from()), cluster.getNode(call.to()));
    runAction(random.nextInt(3 * cluster.configuration.maxLatencyMillis()), trigger.action, ends);
    return true;
  }

  private void scheduleFaults(int count, long maxDurationMillis, long stopMillis) {
    for (int index = 0; index < count; index++) {
      scheduleFault(random.nextLong(random.nextBoolean() ? maxDurationMillis : 500));
    }
    // A random fault hardly ever makes a spill fail during a shared scan.
    if (cluster.configuration.sharesScans() && random.nextBoolean()) {
      SimulatedNode node = cluster.choose(cluster.computeNodes);
      injectFault(Faults.Kind.FULL_DISK, node, node, maxDurationMillis);
    }
    cluster.clock.schedule(stopMillis, this::stop);
  }

  private void scheduleFault(long durationMillis) {
    Faults.Kind kind = cluster.choose(List.of(Faults.Kind.values()));
    scheduleAction((node, peer) -> injectFault(kind, node, peer, durationMillis));
  }

  private void scheduleAction(BiConsumer<SimulatedNode, SimulatedNode> action) {
    long delayMillis = random.nextLong(cluster.configuration.loadMillis());
    if (random.nextInt(4) == 0) {
      runAction(
          delayMillis,
          action,
          List.of(cluster.choose(cluster.nodes), cluster.choose(cluster.nodes)));
      return;
    }
    Method<?, ?> method = cluster.choose(triggerMethods);
    boolean isFrequent =
        method.equals(ExecutorMethods.SYNC) || method.equals(BlobMethods.READ_BLOBS);
    Trigger trigger = new Trigger(method, 1 + random.nextInt(isFrequent ? 30 : 3), action);
    cluster.clock.schedule(random.nextBoolean() ? 0 : delayMillis, () -> triggers.add(trigger));
    // A method that this seed never calls must not cost it the fault.
    cluster.clock.schedule(
        delayMillis + 10L * cluster.configuration.maxJobMillis() + 200,
        () -> {
          if (triggers.remove(trigger)) {
            runAction(
                0,
                action,
                List.of(cluster.choose(cluster.dataNodes), cluster.choose(cluster.nodes)));
          }
        });
  }

  private void runAction(
      long delayMillis, BiConsumer<SimulatedNode, SimulatedNode> action, List<SimulatedNode> ends) {
    int endIndex = random.nextInt(2);
    cluster.clock.schedule(
        delayMillis,
        () -> {
          if (!isStopped) {
            action.accept(ends.get(endIndex), ends.get(1 - endIndex));
          }
        });
  }

  private void injectFault(
      Faults.Kind kind, SimulatedNode node, SimulatedNode peer, long durationMillis) {
    Runnable undo = faults.inject(kind, node, peer);
    if (undo != null) {
      cluster.trace.add(
          () -> "FAULT %s of %s (peer %s) for %d ms".formatted(kind, node, peer, durationMillis));
      addFault(undo, durationMillis);
    }
  }

  private void addFault(Runnable undo, long durationMillis) {
    int fault = faultCount++;
    queryFaultCount += cluster.catalog.getActiveQueries().isEmpty() ? 0 : 1;
    activeFaults.put(fault, undo);
    if (durationMillis != PERMANENT) {
      cluster.clock.schedule(durationMillis, () -> endFault(fault));
    }
  }

  private void endFault(int fault) {
    Runnable undo = activeFaults.remove(fault);
    if (undo != null) {
      cluster.trace.add(() -> "FAULT ends");
      undo.run();
    }
  }

  private void startOutage() {
    List<SimulatedDataNode> replicas =
        cluster.storageNodes.subList(0, random.nextInt(2, cluster.storageNodes.size() + 1));
    int outage = random.nextInt(8);
    cluster.trace.add(() -> "FAULT outage " + outage + " with " + replicas);
    hasDestroyedTiles = outage == 0;
    switch (outage) {
      case 0 -> addFaults(replicas, node -> faults.replaceDisk(node, false));
      case 1 -> addFaults(replicas, faults::crashNode);
      case 2 -> addFaults(replicas, node -> faults.partition(node.id, null));
      case 3 -> addFaults(replicas, faults::stallNode);
      case 4 -> addFaults(cluster.computeNodes, faults::crashNode);
      case 5 -> addFaults(cluster.computeNodes, faults::stallNode);
      case 6 -> addFaults(cluster.computeNodes, node -> faults.partition(node.id, null));
      default -> addFaults(cluster.dataNodes, faults::fillDisk);
    }
  }

  private void addFaults(
      List<? extends SimulatedDataNode> nodes, Function<SimulatedDataNode, Runnable> fault) {
    nodes.forEach(node -> addPermanentFault(fault.apply(node)));
  }
}
