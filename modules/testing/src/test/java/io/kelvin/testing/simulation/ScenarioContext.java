package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.MessageLite;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.transport.Method;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The operations of a {@link DirectedScenario}. A wait returns right after the event that ends it,
 * and the clock stands still between waits, so a fault takes effect before the next event.
 */
final class ScenarioContext implements FakeNetwork.Observer {
  private static final long WAIT_TIMEOUT_MILLIS = 600_000;
  private static final int SLOW_JOB_MILLIS = 1_800;

  final SimulatedCluster cluster;
  final Faults faults;
  final WriteLoad writes;

  /** Null in a seed without compaction. */
  final CompactionLoad compaction;

  private final FaultSchedule schedule;
  private final Function<TestQuery, QueryClient> clientFactory;

  /** Its second argument is the response, or null for a request that is being sent. */
  private BiPredicate<Call, MessageLite> callFilter = (_, _) -> false;

  private Call matchingCall;

  ScenarioContext(
      SimulatedCluster cluster,
      Faults faults,
      WriteLoad writes,
      CompactionLoad compaction,
      FaultSchedule schedule,
      Function<TestQuery, QueryClient> clientFactory) {
    this.cluster = cluster;
    this.faults = faults;
    this.writes = writes;
    this.compaction = compaction;
    this.schedule = schedule;
    this.clientFactory = clientFactory;
    cluster.network.addObserver(this);
  }

  /** Submits a query that must succeed. */
  QueryClient submitQuery(TestQuery query) {
    QueryClient client = clientFactory.apply(query);
    client.submit(true);
    return client;
  }

  QueryClient submitQueryAs(String user, TestQuery query) {
    QueryClient client = clientFactory.apply(query);
    client.user = user;
    client.submit(true);
    return client;
  }

  /** Submits a query of a snapshot, which must succeed unless the snapshot has expired. */
  QueryClient submitQueryAtVersion(TestQuery query, long version) {
    QueryClient client = clientFactory.apply(query);
    client.submitAtVersion(version, true);
    return client;
  }

  /** Submits a query that must succeed, and returns when its driver sends the first task. */
  QueryClient submitAndWaitForTask(TestQuery query) {
    QueryClient client = submitQuery(query);
    waitForRequest("the query's first task", call -> client.isQueryOf(call) && hasTask(call));
    return client;
  }

  /** Submits a query that may fail with an explicit error. */
  QueryClient submitFailingQuery(TestQuery query) {
    QueryClient client = clientFactory.apply(query);
    client.submit(false);
    return client;
  }

  /** Registers an injected fault; {@code undo} runs when the scenario has reached its paths. */
  void addFault(Runnable undo) {
    schedule.addPermanentFault(undo);
  }

  void crashNode(String nodeId) {
    addFault(faults.crashNode(cluster.getNode(nodeId)));
  }

  void crashNodes(List<? extends SimulatedNode> nodes) {
    nodes.forEach(node -> crashNode(node.id));
  }

  /** Returns once the catalog has each node's new incarnation. */
  void restartNodes(List<? extends SimulatedDataNode> nodes) {
    for (SimulatedDataNode node : nodes) {
      node.kill();
      node.start();
    }
    for (SimulatedDataNode node : nodes) {
      waitUntil(
          "the registration of " + node,
          () ->
              cluster.catalog.findNode(node.id).orElseThrow().getInfo().getIncarnation()
                  == node.info.getIncarnation());
    }
  }

  void fillDisks(List<? extends SimulatedDataNode> nodes) {
    nodes.forEach(node -> addFault(faults.fillDisk(node)));
  }

  /** Fails every call of {@code method} at once, until the returned action runs. */
  Runnable rejectCalls(Method<?, ?> method) {
    cluster.conditions.rejectedMethodIds.add(method.id());
    return () -> cluster.conditions.rejectedMethodIds.remove(method.id());
  }

  /** Fails the calls from one node, or from any if {@code callerId} is null, to another at once. */
  void rejectCalls(String callerId, String receiverId) {
    NetworkConditions.Cut cut = new NetworkConditions.Cut(callerId, receiverId, true);
    cluster.conditions.rejections.add(cut);
    addFault(() -> cluster.conditions.rejections.remove(cut));
  }

  /** While workers are stalled, queries are planned and admitted, but cannot end. */
  void setWorkersStalled(boolean areStalled) {
    cluster.computeNodes.forEach(node -> node.areWorkersStalled = areStalled);
  }

  /** Stalls the workers of every compute node until the scenario has reached its paths. */
  void stallWorkers() {
    setWorkersStalled(true);
    addFault(() -> setWorkersStalled(false));
  }

  /** Makes a query take minutes, with jobs that are too short to count as stalls. */
  void slowComputeNodes() {
    cluster.computeNodes.forEach(this::slowComputeNode);
  }

  void slowComputeNode(SimulatedComputeNode node) {
    node.slowdown = SLOW_JOB_MILLIS / cluster.configuration.maxJobMillis();
    addFault(() -> node.slowdown = 1);
  }

  /** Fails the seed if a request that matches {@code filter} is sent from now on. */
  void forbidRequests(String description, Predicate<Call> filter) {
    cluster.network.addObserver(
        new FakeNetwork.Observer() {
          @Override
          public void onRequest(Call call) {
            if (filter.test(call)) {
              cluster.reportFailure("unexpected request: " + description);
            }
          }
        });
  }

  SimulatedComputeNode getComputeNode(String nodeId) {
    return (SimulatedComputeNode) cluster.getNode(nodeId);
  }

  /** Returns the next request of {@code method}, before its delivery. */
  Call waitForRequest(Method<?, ?> method) {
    return waitForRequest(method.name(), call -> call.method().id() == method.id());
  }

  Call waitForRequest(String description, Predicate<Call> filter) {
    return waitForCall(description, (call, response) -> response == null && filter.test(call));
  }

  Call waitForResponse(String description, BiPredicate<Call, MessageLite> filter) {
    return waitForCall(
        description, (call, response) -> response != null && filter.test(call, response));
  }

  /** Returns the next request in which a driver sends a task to another node. */
  Call waitForRemoteTask() {
    return waitForRequest(
        "a task for another node", call -> hasTask(call) && !call.from().equals(call.to()));
  }

  /** Returns once the leader counts exactly {@code nodeCount} compute nodes as live. */
  void waitForLiveComputeNodes(int nodeCount) {
    waitUntil(
        nodeCount + " live compute nodes",
        () ->
            cluster.getLeader().coordinator.getServices().membership().getLiveComputeNodes().size()
                == nodeCount);
  }

  void waitForPath(RecoveryPath path) {
    waitUntil(path.name(), () -> cluster.paths.contains(path));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertTrue(
        cluster.clock.tryRunUntil(condition, WAIT_TIMEOUT_MILLIS),
        "expected %s within %d ms".formatted(description, WAIT_TIMEOUT_MILLIS));
    cluster.trace.add(() -> "SCENARIO observed " + description);
  }

  private static boolean hasTask(Call call) {
    return call.request() instanceof SyncRequest sync
        && sync.getCommandsList().stream().anyMatch(ExecutorCommand::hasRunTask);
  }

  @Override
  public void onRequest(Call call) {
    matchCall(call, null);
  }

  @Override
  public void onResponse(Call call, MessageLite response) {
    matchCall(call, response);
  }

  private void matchCall(Call call, MessageLite response) {
    if (matchingCall == null && callFilter.test(call, response)) {
      matchingCall = call;
    }
  }

  private Call waitForCall(String description, BiPredicate<Call, MessageLite> filter) {
    matchingCall = null;
    callFilter = filter;
    waitUntil(description, () -> matchingCall != null);
    return matchingCall;
  }
}
