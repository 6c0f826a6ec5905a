package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.kelvin.coordinator.compaction.CompactionStatus;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.CompactionTaskId;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Injects each fault at each step of a compaction, beside a query and writes. */
class CompactionStepTest {
  private static final SeedRange SEEDS = SeedRange.readProperties(2);

  /** If set, only the cases whose names contain it run. */
  private static final String CASE_NAME = System.getProperty("kelvin.case", "");

  /** Longer than a task's lease, the upload timeout and the snapshot retention. */
  private static final long FAULT_MILLIS = 40_000;

  private enum Step {
    PLAN,
    BUILD,
    READ,
    COPY,
    VERIFY,
    /** The last task has ended, and the swap is not committed. */
    SUBMIT,
    SWAP,
    RELEASE,
    DELETE
  }

  private enum Fault {
    LEADER_CRASH,
    LEADER_PAUSE,
    COMPUTE_CRASH,
    COMPUTE_PAUSE,
    STORAGE_CRASH,
    STORAGE_PAUSE,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_FILES,
    FULL_DISKS,
    POWER_LOSS_EVERYWHERE,
    LATE_DUPLICATES,
    ENDED_TILES
  }

  @TempDir Path directory;

  @TestFactory
  Stream<DynamicTest> promisesHoldAfterEachFaultAtEachStep() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Fault.values()).map(fault -> createTest(step, fault)))
        .filter(test -> test.getDisplayName().contains(CASE_NAME));
  }

  private DynamicTest createTest(Step step, Fault fault) {
    String name = fault + "@" + step;
    return dynamicTest(name, () -> runScript(name, context -> runCase(context, step, fault)));
  }

  private void runScript(String name, Consumer<ScenarioContext> script) {
    SEEDS.runSimulations(
        name,
        seed ->
            new Simulation(
                    seed,
                    new DirectedScenario(script),
                    directory.resolve("seed-" + seed),
                    SEEDS.isTraced())
                .withCompaction(),
        (_, _) -> {});
  }

  /** Half of the cases rewrite segments, and the others compact tiles only. */
  private static void runCase(ScenarioContext context, Step step, Fault fault) {
    SimulatedCluster cluster = context.cluster;
    if (cluster.random.nextBoolean()) {
      context.compaction.compactAllTiles();
      endTiles(context);
      context.waitUntil("the acknowledgements", context.writes::isIdle);
      cluster.clock.runFor(FAULT_MILLIS);
    }
    long firstVersion = cluster.catalog.getVersion();
    if (fault == Fault.LATE_DUPLICATES) {
      duplicateRequests(context, createFilter(step));
    }
    CompletableFuture<CompactionStatus> status = context.compaction.requestCompaction();
    Call call = waitForStep(context, step);
    Runnable undo = injectFault(context, fault, call);
    context.submitQueryAtVersion(DirectedQueries.PARTITIONED, firstVersion);
    cluster.clock.runFor(fault == Fault.POWER_LOSS_EVERYWHERE ? 1_000 : FAULT_MILLIS);
    undo.run();
    context.waitUntil("the end of the request", status::isDone);
    cluster.clock.runFor(FAULT_MILLIS);
  }

  /** Returns the latest request of the step, whose sender or receiver the fault hits. */
  private static Call waitForStep(ScenarioContext context, Step step) {
    return switch (step) {
      case PLAN, BUILD -> context.waitForRequest(step.name(), createFilter(step));
      case READ, COPY, VERIFY -> {
        waitForStep(context, Step.BUILD);
        yield context.waitForRequest(step.name(), createFilter(step));
      }
      case SUBMIT, SWAP, RELEASE -> {
        Call call = waitForStep(context, Step.VERIFY);
        AtomicBoolean hasOccurred = new AtomicBoolean();
        context.cluster.raft.addSubmitListener(
            command ->
                hasOccurred.compareAndSet(false, step == Step.SUBMIT && command.hasSwapFiles()));
        context.cluster.raft.addCommitListener(
            (command, _) ->
                hasOccurred.compareAndSet(
                    false, step == Step.SWAP ? command.hasSwapFiles() : command.hasReleaseFiles()));
        context.waitUntil(step.name(), hasOccurred::get);
        yield call;
      }
      case DELETE -> {
        waitForStep(context, Step.RELEASE);
        yield context.waitForRequest(step.name(), createFilter(step));
      }
    };
  }

  /** For a step that is a command, the filter accepts the requests that lead to it or follow it. */
  private static Predicate<Call> createFilter(Step step) {
    return call ->
        switch (call.request()) {
          case StartCompactionTaskRequest start ->
              step == (start.hasPlan() ? Step.PLAN : Step.BUILD);
          case ReadBlobsRequest read -> step == Step.READ && isTile(read.getKind());
          case PutBlobRequest put -> step == Step.COPY && isTile(put.getBlob().getKind());
          case BlobId blob -> step == Step.VERIFY && isTile(blob.getKind());
          case CompactionTaskId _ -> step == Step.SUBMIT || step == Step.SWAP;
          case DeleteBlobsRequest _ -> step == Step.RELEASE || step == Step.DELETE;
          default -> false;
        };
  }

  private static boolean isTile(BlobKind kind) {
    return kind == BlobKind.BLOB_KIND_TILE;
  }

  private static Runnable injectFault(ScenarioContext context, Fault fault, Call call) {
    SimulatedCluster cluster = context.cluster;
    Faults faults = context.faults;
    SimulatedNode compute = findParticipant(cluster, cluster.computeNodes, call);
    SimulatedDataNode storage = findParticipant(cluster, cluster.storageNodes, call);
    return switch (fault) {
      case LEADER_CRASH -> faults.crashNode(cluster.getLeader());
      case LEADER_PAUSE -> faults.inject(Faults.Kind.PAUSE, cluster.getLeader(), null);
      case COMPUTE_CRASH -> faults.crashNode(compute);
      case COMPUTE_PAUSE -> faults.inject(Faults.Kind.PAUSE, compute, null);
      case STORAGE_CRASH -> faults.crashNode(storage);
      case STORAGE_PAUSE -> faults.inject(Faults.Kind.PAUSE, storage, null);
      case EMPTY_DISK, OLD_DISK -> faults.replaceDisk(storage, fault == Fault.OLD_DISK);
      case CORRUPT_FILES -> {
        storage
            .listBlobs(BlobKind.BLOB_KIND_TILE)
            .forEach(key -> storage.disk.flipBit(key, cluster.random.nextInt()));
        yield () -> {};
      }
      case FULL_DISKS -> combine(cluster.storageNodes.stream().map(faults::fillDisk).toList());
      case POWER_LOSS_EVERYWHERE ->
          combine(
              cluster.nodes.stream()
                  .map(
                      node ->
                          node instanceof SimulatedDataNode
                              ? faults.inject(Faults.Kind.POWER_LOSS, node, null)
                              : faults.crashNode(node))
                  .toList());
      case LATE_DUPLICATES -> () -> {};
      case ENDED_TILES -> {
        endTiles(context);
        yield () -> {};
      }
    };
  }

  private static Runnable combine(List<Runnable> actions) {
    return () -> actions.forEach(Runnable::run);
  }

  private static void endTiles(ScenarioContext context) {
    for (int index = 0; index < 8; index++) {
      context.writes.replaceRandomTile();
      context.writes.startRandomWrite();
    }
  }

  /** Returns the one of {@code nodes} that takes part in {@code call}, or else any. */
  private static <N extends SimulatedNode> N findParticipant(
      SimulatedCluster cluster, List<N> nodes, Call call) {
    return nodes.stream()
        .filter(node -> node.id.equals(call.from()) || node.id.equals(call.to()))
        .findFirst()
        .orElseGet(() -> cluster.choose(nodes));
  }

  /** Sends each such request twice. Half of the messages arrive up to FAULT_MILLIS late. */
  private static void duplicateRequests(ScenarioContext context, Predicate<Call> filter) {
    SimulatedCluster cluster = context.cluster;
    FakeNetwork network = cluster.network;
    ToLongFunction<Call> getDelayMillis = network.requestDelayMillis;
    Predicate<Call> isDuplicated = network.isDuplicated;
    AtomicBoolean isLate = new AtomicBoolean();
    network.isDuplicated = filter;
    network.requestDelayMillis =
        call ->
            filter.test(call) && isLate.getAndSet(!isLate.get())
                ? cluster.random.nextLong(FAULT_MILLIS)
                : getDelayMillis.applyAsLong(call);
    context.addFault(
        () -> {
          network.requestDelayMillis = getDelayMillis;
          network.isDuplicated = isDuplicated;
        });
  }
}
