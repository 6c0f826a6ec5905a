package io.kelvin.executor.task;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.executor.QueryExecutor;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.read.FakeStorage;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tasks on a segment whose members have the versions 10, 20, 30 and 40, and 100, 200, 400 and 800
 * readings. Their values are 0.1 in float32 and float64 by turns.
 */
class SegmentScanTest {
  private static final PlanShape SHAPE = PlanShape.newBuilder().setStepsPerBlock(1).build();

  @TempDir Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FakeStorage storage = new FakeStorage(network, clock, "storage", 400_000);
  private final Transport driver = network.connect("driver", clock);
  private TileIndex index;
  private long sessionId;

  @BeforeEach
  void startNodes() {
    storage.bytes = writeSegment();
    index = TileIndex.parse(ByteBuffer.wrap(storage.bytes));
    var _ =
        new QueryExecutor(
            new ExecutorContext(
                NodeInfo.newBuilder()
                    .setAddress("compute")
                    .setCoreCount(1)
                    .setMemoryBudgetBytes(64 << 20)
                    .build(),
                clock,
                network.connect("compute", clock),
                Runnable::run,
                Runnable::run,
                new SplittableRandom(1),
                directory,
                new CacheDisk(new LocalCacheFile(directory.resolve("cache"), 0), clock, 0),
                new CacheDisk(new LocalCacheFile(directory.resolve("states"), 0), clock, 0),
                (_, _) -> new CompletableFuture<>()));
  }

  @Test
  void scansTheSnapshotsMembersThatAreNotExcluded() {
    openQuery(30, SHAPE, "value > 0");
    assertEquals(700, countReadings(0, TaskKind.TASK_KIND_NEW_TILES));
    assertEquals(500, countReadings(1, TaskKind.TASK_KIND_NEW_TILES, 20L));
    assertEquals(0, countReadings(2, TaskKind.TASK_KIND_NEW_TILES, 10L, 20L, 30L));
  }

  @Test
  void dividesTheMembersAtTheSnapshotOfTheBase() {
    BaseRef base = BaseRef.newBuilder().setSnapshotVersion(20).setEndMillis(15).build();
    openQuery(40, SHAPE.toBuilder().setBase(base).build(), "value > 0");
    assertEquals(1200, countReadings(0, TaskKind.TASK_KIND_NEW_TILES));
    assertEquals(100, countReadings(1, TaskKind.TASK_KIND_KEPT));
    assertEquals(200, countReadings(2, TaskKind.TASK_KIND_NEW_TIMES));
    assertEquals(0, countReadings(3, TaskKind.TASK_KIND_KEPT, 10L));
  }

  @Test
  void comparesEachMemberInItsOwnType() {
    openQuery(40, SHAPE, "value == 0.1");
    assertEquals(1500, countReadings(0, TaskKind.TASK_KIND_NEW_TILES));
  }

  @Test
  void recomputationAdoptsOnlyPartialsOfTheSameTasks() {
    PlanShape shape = SHAPE.toBuilder().setPlanHash(1).setRecomputationHash(2).build();
    openQuery(40, shape, "value > 0");
    countReadings(0, TaskKind.TASK_KIND_NEW_TILES);
    assertEquals(1, openQuery(40, shape, "value > 0").getPartialsCount());
    PlanShape otherShape = shape.toBuilder().setRecomputationHash(3).build();
    assertEquals(0, openQuery(40, otherShape, "value > 0").getPartialsCount());
  }

  private OpenQueryResponse openQuery(long snapshotVersion, PlanShape shape, String where) {
    String json =
        """
        {"dataset": "d", "bbox": [0, 0, 90, 90], "grid": {"width": 1, "height": 1},
         "where": "%s", "aggregates": {"readings": {"op": "count"}}}
        """
            .formatted(where);
    OpenQueryRequest request =
        OpenQueryRequest.newBuilder()
            .setSpec(
                QuerySpec.newBuilder()
                    .setQueryId(1)
                    .setQueryJson(json)
                    .setLanguageVersion(2)
                    .setSnapshotVersion(snapshotVersion)
                    .setDatasetReadingCount(1500)
                    .addAllVariables(
                        index.getSummary().variables().stream()
                            .map(StatsMessages::toMessage)
                            .toList()))
            .setSessionId(++sessionId)
            .setAdoptsPartials(true)
            .setShape(shape)
            .addAllSliceStarts(List.of(0, 1))
            .setReservationBytes(1 << 20)
            .setDenseBytes(1 << 20)
            .setPeerTimeoutMillis(1_000)
            .build();
    return awaitResponse(driver.call("compute", ExecutorMethods.OPEN_QUERY, request, 1_000));
  }

  /** Each member is one chunk of equal values and times, so it is scanned only if it counts. */
  private long countReadings(int task, TaskKind kind, Long... excludedVersions) {
    RunTask.Builder command =
        RunTask.newBuilder()
            .setTask(task)
            .setAttemptId(task)
            .setKind(kind)
            .addStorageAddresses(storage.address)
            .addBindings(PartialRef.newBuilder().setPartialId(sessionId + 1))
            .addBlobIds(7)
            .addIndexLengths(index.getIndexLength())
            .addFirstChunks(0)
            .addChunkCounts(index.getChunkCount())
            .addReplicaCounts(1)
            .addReplicas(0);
    command.addExcludedMembersBuilder().setBlobId(6).addVersions(10);
    command.addExcludedMembersBuilder().setBlobId(7).addAllVersions(List.of(excludedVersions));
    SyncRequest poll = SyncRequest.newBuilder().setQueryId(1).setSessionId(sessionId).build();
    SyncRequest start =
        poll.toBuilder()
            .setFirstCommandIndex(task)
            .addCommands(ExecutorCommand.newBuilder().setRunTask(command))
            .build();
    List<AttemptReport> reports = new ArrayList<>();
    for (SyncRequest request : List.of(start, poll)) {
      reports.addAll(
          awaitResponse(driver.call("compute", ExecutorMethods.SYNC, request, 1_000))
              .getReportsList());
    }
    AttemptReport report = reports.getLast();
    assertEquals(List.of((long) task, ""), List.of(report.getAttemptId(), report.getErrorCode()));
    return report.getStats().getReadingsScanned();
  }

  private <T> T awaitResponse(CompletableFuture<T> response) {
    clock.runUntil(response::isDone, 2_000);
    clock.runFor(100);
    return response.resultNow();
  }

  private static byte[] writeSegment() {
    List<SegmentInput> inputs = new ArrayList<>();
    for (int member = 0; member < 4; member++) {
      long version = 10L * (member + 1);
      ByteBuffer tile = ByteBuffer.wrap(encodeTile(100 << member, version, member % 2 == 0));
      TileIndex tileIndex = TileIndex.parse(tile);
      BitSet chunks = new BitSet();
      chunks.set(0, tileIndex.getChunkCount());
      inputs.add(
          new SegmentInput(
              tileIndex,
              List.of(SegmentDescription.Member.ofTile("t" + version, version, "ff", tileIndex)),
              chunks,
              tile::slice));
    }
    SegmentWriter writer =
        new SegmentWriter(new SegmentDescription.Origin("d", 1, 0, 1, List.of(1L)), inputs);
    ByteBuffer file = ByteBuffer.allocate(writer.getLength());
    writer.writeTo((_, bytes) -> file.put(bytes));
    return file.array();
  }

  private static byte[] encodeTile(int readingCount, long timeMillis, boolean isFloat32) {
    Shape shape = Shape.ofPoints(readingCount);
    double[] positions = new SplittableRandom(1).doubles(readingCount, 1, 80).toArray();
    long[] times = new long[readingCount];
    Arrays.fill(times, timeMillis);
    float[] floats = new float[readingCount];
    Arrays.fill(floats, 0.1f);
    double[] doubles = new double[readingCount];
    Arrays.fill(doubles, 0.1);
    PackedColumn values =
        isFloat32
            ? createColumn("value", PackedType.FLOAT32, floats, shape)
            : createColumn("value", PackedType.FLOAT64, doubles, shape);
    return TileEncoder.encode(
            new TileData(
                shape,
                createColumn("lat", PackedType.FLOAT64, positions, shape),
                createColumn("lon", PackedType.FLOAT64, positions, shape),
                PackedColumn.ofTime(times, shape.getDenseStrides()),
                List.of(values)))
        .bytes();
  }

  private static PackedColumn createColumn(
      String name, PackedType type, Object array, Shape shape) {
    return new PackedColumn(name, "", type, array, shape.getDenseStrides(), Packing.IDENTITY);
  }
}
