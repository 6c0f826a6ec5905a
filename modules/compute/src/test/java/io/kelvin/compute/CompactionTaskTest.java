package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.MessageLite;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.SegmentLimits;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.proto.AdmitBlobResponse;
import io.kelvin.protocol.proto.BuildSegmentsTask;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionTaskId;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.CompactionTaskStatus;
import io.kelvin.protocol.proto.PlanSegmentsTask;
import io.kelvin.protocol.proto.PutBlobResponse;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentPlan;
import io.kelvin.protocol.proto.SegmentShape;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.synthetic.SyntheticDataset;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.NettyTransport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction's tasks on real compute and storage nodes; the test is the leader. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CompactionTaskTest {
  private static final int TILE_COUNT = 3;
  private static final int TILE_SIZE = 384;
  private static final long TILE_READING_COUNT = TILE_SIZE * TILE_SIZE;
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final SegmentShape SHAPE =
      SegmentShape.newBuilder()
          .setSegmentBytes(1 << 20)
          .setTaskBytes(3 << 20)
          .setQueryDegrees(1)
          .setQueryMillis(Integer.MAX_VALUE)
          .build();

  private final List<NodeRuntime> nodes = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final List<CompactionInput> tiles = new ArrayList<>();
  private RelayCluster cluster;
  private long lastId = 100;

  @BeforeEach
  void storeTiles(@TempDir Path directory) throws IOException {
    cluster = new RelayCluster(directory);
    for (int index = 0; index < 2; index++) {
      nodes.add(cluster.startStorageNode(Long.MAX_VALUE));
      addresses.add(nodes.getLast().getInfo().getAddress());
    }
    for (int id = 1; id <= TILE_COUNT; id++) {
      tiles.add(
          storeTile(id, SyntheticDataset.ofSwaths(TILE_COUNT, TILE_SIZE, 1).generateTile(id - 1)));
    }
  }

  private CompactionInput storeTile(long id, TileData data) {
    ByteBuffer bytes = ByteBuffer.wrap(TileEncoder.encode(data).bytes());
    for (String address : addresses) {
      BlobWriter.write(
              cluster.leader, address, BlobMessages.createTileId(id), bytes, TIMEOUT_MILLIS)
          .join();
    }
    TileIndex index = TileIndex.parse(bytes);
    return CompactionInput.newBuilder()
        .setBlobId(id)
        .setVersion(id)
        .setTileId("tile-" + id)
        .setContentHash("0" + id)
        .setIndexLength(index.getIndexLength())
        .setChunkCount(index.getChunkCount())
        .addAllReplicaAddresses(addresses)
        .build();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void buildsSegmentsAndRewritesThemWithoutAMember() throws IOException {
    List<SegmentContent> segments = compactInputs(tiles);
    assertTrue(segments.size() > 2);
    assertEquals(
        Map.of(1L, TILE_READING_COUNT, 2L, TILE_READING_COUNT, 3L, TILE_READING_COUNT),
        countReadings(segments));
    for (SegmentContent segment : segments) {
      byte[] bytes = Files.readAllBytes(findFile(0, segment.getBlobId()));
      assertEquals(BlobHeader.LENGTH + segment.getLength(), bytes.length);
      assertArrayEquals(bytes, Files.readAllBytes(findFile(1, segment.getBlobId())));
    }

    List<CompactionInput> inputs =
        segments.stream()
            .map(
                segment ->
                    CompactionInput.newBuilder()
                        .setBlobId(segment.getBlobId())
                        .setIndexLength(segment.getIndexLength())
                        .setChunkCount(
                            segment.getSectionsList().stream()
                                .mapToInt(TileSection::getChunkCount)
                                .sum())
                        .addAllReplicaAddresses(addresses)
                        .addExcludedVersions(2)
                        .build())
            .toList();
    assertEquals(
        Map.of(1L, TILE_READING_COUNT, 3L, TILE_READING_COUNT),
        countReadings(compactInputs(inputs)));
    assertEquals(List.of(), RelayCluster.listFiles(cluster.compute, "drafts"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plansWritableSegmentsForFilesWithTheirOwnPackingOrVariables(boolean hasOwnNames) {
    List<CompactionInput> inputs = new ArrayList<>();
    List<TileIndex> indexes = new ArrayList<>();
    for (int file = 0; file < 120; file++) {
      TileData data = createPoint(hasOwnNames ? "file" + file : "shared", 1 + file);
      inputs.add(storeTile(10_000 + file, data));
      indexes.add(TileIndex.parse(ByteBuffer.wrap(TileEncoder.encode(data).bytes())));
    }
    CompactionTaskResult result = runTask(createPlanRequest(inputs));
    int chunkCount = 0;
    for (SegmentGroup group : result.getPlan().getGroupsList()) {
      for (SegmentPlan segment : group.getSegmentsList()) {
        SegmentLimits limits = new SegmentLimits();
        segment.getInputIndicesList().forEach(input -> limits.addChunk(indexes.get(input), 0));
        assertTrue(limits.isWithinLimits(), segment.getInputIndicesCount() + " files");
        chunkCount += segment.getInputIndicesCount();
      }
    }
    assertEquals(inputs.size(), chunkCount, result.getErrorMessage());
  }

  /** Returns one reading of 400 variables. */
  private static TileData createPoint(String namePrefix, double scale) {
    Shape shape = Shape.ofPoints(1);
    Strides strides = shape.getDenseStrides();
    Function<String, PackedColumn> createCoordinate =
        name ->
            new PackedColumn(
                name, "", PackedType.FLOAT64, new double[1], strides, Packing.IDENTITY);
    Packing packing = Packing.IDENTITY.withScaling(scale, 0, false);
    return new TileData(
        shape,
        createCoordinate.apply("lat"),
        createCoordinate.apply("lon"),
        PackedColumn.ofTime(new long[1], strides),
        IntStream.range(0, 400)
            .mapToObj(
                index ->
                    new PackedColumn(
                        namePrefix + "_" + index,
                        "",
                        PackedType.INT16,
                        new short[1],
                        strides,
                        packing))
            .toList());
  }

  @Test
  void readsAroundCorruptAndMissingReplicas() throws IOException {
    // Blob ids of either parity prefer different replicas.
    flipBit(findFile(0, 1));
    flipBit(findFile(0, 2));
    Files.write(findFile(1, 3), new byte[10]);
    assertEquals(
        Map.of(1L, TILE_READING_COUNT, 2L, TILE_READING_COUNT, 3L, TILE_READING_COUNT),
        countReadings(compactInputs(tiles)));
  }

  @Test
  void namesAnInputWithoutAnIntactReplica() throws IOException {
    flipBit(findFile(0, 2));
    flipBit(findFile(1, 2));
    CompactionTaskResult result = runTask(createWholeBuild(addresses));
    assertEquals(ErrorCode.DATA_UNAVAILABLE.getWireName(), result.getErrorCode());
    assertEquals(List.of(2L), result.getUnreadableBlobIdsList());
    assertEquals(0, result.getSegmentsCount());
    assertEquals(List.of(), RelayCluster.listFiles(cluster.compute, "drafts"));
  }

  @Test
  void failsIfATargetReadsBackAnotherFile() {
    NettyTransport target = cluster.createTransport();
    target.register(
        BlobMethods.ADMIT_BLOB,
        _ -> createResponse(AdmitBlobResponse.newBuilder().setIsAdmitted(true).build()));
    target.register(
        BlobMethods.PUT_BLOB,
        request -> {
          request.payload().close();
          return createResponse(PutBlobResponse.newBuilder().setIsComplete(true).build());
        });
    target.register(
        BlobMethods.STAT_BLOB, _ -> createResponse(StatBlobResponse.getDefaultInstance()));

    CompactionTaskResult result =
        runTask(createWholeBuild(List.of(addresses.getFirst(), target.getAddress())));

    assertTrue(result.getErrorMessage().contains("read back"), result.getErrorMessage());
    assertEquals(List.of(target.getAddress()), result.getFailedTargetAddressesList());
    assertEquals(0, result.getSegmentsCount());
  }

  @Test
  void refusesAPlanThatExceedsTheNodesMemory() {
    CompactionInput input = tiles.getFirst().toBuilder().setChunkCount(400_000).build();
    assertEquals(
        ErrorCode.TOO_LARGE.getWireName(),
        runTask(createPlanRequest(List.of(input))).getErrorCode());
  }

  @Test
  void stopsAnEndedTaskAndDeletesItsSpools() throws Exception {
    CompletableFuture<Void> isStoring = new CompletableFuture<>();
    CompletableFuture<Void> hasEnded = new CompletableFuture<>();
    NettyTransport target = cluster.createTransport();
    target.register(BlobMethods.PING, request -> createResponse(request.message()));
    target.register(
        BlobMethods.ADMIT_BLOB,
        _ -> {
          isStoring.complete(null);
          return hasEnded.thenCompose(
              _ -> createResponse(AdmitBlobResponse.newBuilder().setIsAdmitted(true).build()));
        });
    CompletableFuture<Void> hasPiece = new CompletableFuture<>();
    target.register(
        BlobMethods.PUT_BLOB,
        request -> {
          request.payload().close();
          hasPiece.complete(null);
          return createResponse(PutBlobResponse.getDefaultInstance());
        });
    CompactionTaskId id = startTask(createWholeBuild(List.of(target.getAddress())));
    isStoring.join();

    callComputeNode(CompactionMethods.END_TASK, id);
    hasEnded.complete(null);

    Path drafts = cluster.compute.getConfig().dataDirectory().resolve("drafts");
    while (drafts.toFile().list().length > 0) {
      Thread.sleep(10);
    }
    assertFalse(hasPiece.isDone());
    CompletionException failure =
        assertThrows(
            CompletionException.class, () -> callComputeNode(CompactionMethods.POLL_TASK, id));
    assertEquals(ErrorCode.NOT_FOUND, KelvinException.from(failure).getCode());
  }

  private List<SegmentContent> compactInputs(List<CompactionInput> inputs) {
    List<SegmentContent> segments = new ArrayList<>();
    for (SegmentGroup group : runTask(createPlanRequest(inputs)).getPlan().getGroupsList()) {
      CompactionTaskResult result =
          runTask(createBuild(inputs, group.getSegmentsList(), addresses));
      assertEquals("", result.getErrorMessage());
      for (SwapFiles.Output output : result.getSegmentsList()) {
        assertEquals(2, output.getCopiesCount());
        segments.add(output.getContent());
      }
    }
    return segments;
  }

  private static StartCompactionTaskRequest.Builder createPlanRequest(
      List<CompactionInput> inputs) {
    return StartCompactionTaskRequest.newBuilder()
        .addAllInputs(inputs)
        .setPlan(PlanSegmentsTask.newBuilder().setShape(SHAPE));
  }

  private StartCompactionTaskRequest.Builder createWholeBuild(List<String> targets) {
    SegmentPlan.Builder plan = SegmentPlan.newBuilder();
    for (int index = 0; index < TILE_COUNT; index++) {
      plan.addInputIndices(index)
          .addFirstChunks(0)
          .addChunkCounts(tiles.get(index).getChunkCount());
    }
    return createBuild(tiles, List.of(plan.build()), targets);
  }

  private StartCompactionTaskRequest.Builder createBuild(
      List<CompactionInput> inputs, List<SegmentPlan> plans, List<String> targets) {
    BuildSegmentsTask.Builder task =
        BuildSegmentsTask.newBuilder()
            .setDataset("swath")
            .setTranscodes(true)
            .setCompactionId(++lastId)
            .setSegmentCount(1);
    for (SegmentPlan plan : plans) {
      task.addOutputsBuilder().setPlan(plan).setBlobId(++lastId).addAllTargetAddresses(targets);
    }
    return StartCompactionTaskRequest.newBuilder().addAllInputs(inputs).setBuild(task);
  }

  /** Sends the request twice, as a network can. */
  private CompactionTaskId startTask(StartCompactionTaskRequest.Builder request) {
    request.setTaskId(++lastId).setIncarnation(cluster.compute.getInfo().getIncarnation());
    callComputeNode(CompactionMethods.START_TASK, request.build());
    callComputeNode(CompactionMethods.START_TASK, request.build());
    return CompactionTaskId.newBuilder().setTaskId(request.getTaskId()).build();
  }

  private CompactionTaskResult runTask(StartCompactionTaskRequest.Builder request) {
    CompactionTaskId id = startTask(request);
    CompactionTaskStatus status;
    do {
      status = callComputeNode(CompactionMethods.POLL_TASK, id);
    } while (!status.hasResult());
    return status.getResult();
  }

  private <Q extends MessageLite, R extends MessageLite> R callComputeNode(
      Method<Q, R> method, Q request) {
    return cluster
        .leader
        .call(cluster.compute.getInfo().getAddress(), method, request, TIMEOUT_MILLIS)
        .join();
  }

  private static <R extends MessageLite> CompletableFuture<Envelope<R>> createResponse(R message) {
    return CompletableFuture.completedFuture(Envelope.of(message));
  }

  private static Map<Long, Long> countReadings(List<SegmentContent> segments) {
    Map<Long, Long> countsByVersion = new TreeMap<>();
    for (SegmentContent segment : segments) {
      for (int member = 0; member < segment.getMemberVersionsCount(); member++) {
        countsByVersion.merge(
            segment.getMemberVersions(member), segment.getMemberReadingCounts(member), Long::sum);
      }
    }
    return countsByVersion;
  }

  private Path findFile(int nodeIndex, long blobId) throws IOException {
    return RelayCluster.listFiles(nodes.get(nodeIndex), "tiles").stream()
        .filter(path -> path.endsWith("%016x".formatted(blobId)))
        .findFirst()
        .orElseThrow();
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
