package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.consensus.ReplicatedState;
import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RaiseFeatureLevel;
import io.kelvin.protocol.proto.RegisterNode;
import io.kelvin.protocol.proto.ReleaseFiles;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.VariableInfo;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A catalog with registered storage nodes, and shorthands for its commands. */
final class TestCatalog {
  static final String DATASET = "swath";
  static final long INCARNATION = 7;

  CatalogState state = new CatalogState();
  long timeMillis = 1_000_000;
  private long lastBlobId = 1L << 50;
  private long lastQueryId;

  /** Registers the nodes s1, s2 and so on, whose numbers are 1, 2 and so on. */
  TestCatalog(int storageNodeCount) {
    for (int number = 1; number <= storageNodeCount; number++) {
      registerNode("s" + number, INCARNATION);
    }
  }

  /** Returns a catalog at the feature level of segments, with three storage nodes. */
  static TestCatalog createWithSegments() {
    return createAtLevel(FeatureLevels.SEGMENTS, 3);
  }

  static TestCatalog createAtLevel(int featureLevel, int storageNodeCount) {
    TestCatalog catalog = new TestCatalog(0);
    catalog.apply(
        Command.newBuilder()
            .setRaiseFeatureLevel(RaiseFeatureLevel.newBuilder().setLevel(featureLevel)));
    for (int number = 1; number <= storageNodeCount; number++) {
      catalog.registerNode(
          "s" + number,
          INCARNATION,
          NodeInfo.newBuilder().setFeatureRange(FeatureLevels.SUPPORTED));
    }
    return catalog;
  }

  CommandResult apply(Command.Builder command) {
    return state.apply(command.setTimeMillis(timeMillis).build());
  }

  /** Registers a node without a range of feature levels, as release 0.4.0 did. */
  NodeRecord registerNode(String nodeId, long incarnation) {
    return registerNode(nodeId, incarnation, NodeInfo.newBuilder());
  }

  private NodeRecord registerNode(String nodeId, long incarnation, NodeInfo.Builder info) {
    info.setNodeId(nodeId)
        .setAddress(nodeId)
        .setHost(nodeId)
        .setRole(NodeRole.NODE_ROLE_STORAGE)
        .setIncarnation(incarnation);
    return apply(Command.newBuilder().setRegisterNode(RegisterNode.newBuilder().setInfo(info)))
        .getNode();
  }

  static BlobCopy createCopy(int nodeNumber) {
    return BlobCopy.newBuilder().setNodeId("s" + nodeNumber).setIncarnation(INCARNATION).build();
  }

  static TileSection createSection(int index, Bounds bounds) {
    return TileSection.newBuilder()
        .setFirstChunk(2 * index)
        .setChunkCount(2)
        .setReadingCount(16_384)
        .setBox(PackedBox.pack(bounds))
        .setMinTimeMillis(bounds.minTimeMillis())
        .setMaxTimeMillis(bounds.maxTimeMillis())
        .build();
  }

  static VariableInfo createVariable(String name, double max) {
    return VariableInfo.newBuilder().setName(name).setUnits("K").setMax(max).build();
  }

  /** Returns a new request, based on the present version, with copies on s1 and s2. */
  CommitTile.Builder createCommit(String tileId, String contentHash) {
    return CommitTile.newBuilder()
        .setDataset(DATASET)
        .setTileId(tileId)
        .setContentHash(contentHash)
        .setBaseVersion(state.getVersion())
        .setBlobId(++lastBlobId)
        .setRequestId("request-" + lastBlobId)
        .setLength(1000)
        .setIndexLength(100)
        .setReadingCount(16_384)
        .addSections(createSection(0, new Bounds(0, 0, 1, 1, 0, 1)))
        .addVariables(createVariable("lat", 90))
        .addVariables(createVariable("sst", 300))
        .addCopies(createCopy(1))
        .addCopies(createCopy(2));
  }

  /** Decides as the leader does, and applies the outcome. */
  TileRecord commitTile(CommitTile.Builder commit, TileComparison... comparisons) {
    return switch (state.getCommitPolicy().decideCommit(commit.build(), List.of(comparisons))) {
      case CommitPolicy.KnownTile known -> known.tile();
      case CommitPolicy.NewTile accepted ->
          apply(Command.newBuilder().setAddTile(accepted.command())).getTile();
      case CommitPolicy.MissingComparisons missing -> throw new AssertionError(missing);
      case CommitPolicy.AwaitedUpload awaited -> throw new AssertionError(awaited);
    };
  }

  /** Applies the log entry of an earlier release. */
  TileRecord replayCommit(CommitTile.Builder commit) {
    return apply(Command.newBuilder().setCommitTile(commit)).getTile();
  }

  TileRecord replaceTile(String tileId, String contentHash) {
    return commitTile(createCommit(tileId, contentHash).setReplace(true));
  }

  TileRecord deleteTile(String tileId, String requestId) {
    DeleteTile.Builder delete =
        DeleteTile.newBuilder().setDataset(DATASET).setTileId(tileId).setRequestId(requestId);
    return apply(Command.newBuilder().setDeleteTile(delete)).getTile();
  }

  /** Returns a new segment on s2 and s3, with the given readings of each member version. */
  SwapFiles.Output.Builder createOutput(Map<Long, Long> readingCountsByMember) {
    Map<Long, Long> sorted = new TreeMap<>(readingCountsByMember);
    return SwapFiles.Output.newBuilder()
        .setContent(
            SegmentContent.newBuilder()
                .setBlobId(++lastBlobId)
                .setLength(5000)
                .setIndexLength(200)
                .addSections(createSection(0, new Bounds(0, 0, 1, 1, 0, 1)))
                .addAllMemberVersions(sorted.keySet())
                .addAllMemberReadingCounts(sorted.values()))
        .addCopies(createCopy(2))
        .addCopies(createCopy(3));
  }

  SwapFiles.Builder createSwap(List<Long> inputBlobIds) {
    return SwapFiles.newBuilder()
        .setDataset(DATASET)
        .setCompactionId(++lastBlobId)
        .addAllInputBlobIds(inputBlobIds);
  }

  long swapFiles(SwapFiles.Builder swap) {
    return apply(Command.newBuilder().setSwapFiles(swap)).getLayoutVersion();
  }

  CommandResult releaseFiles(long layoutVersion) {
    return apply(
        Command.newBuilder()
            .setReleaseFiles(
                ReleaseFiles.newBuilder().setDataset(DATASET).setLayoutVersion(layoutVersion)));
  }

  AcceptQuery.Builder createAccept() {
    return AcceptQuery.newBuilder()
        .setQueryId(++lastQueryId)
        .setQueryJson(createQueryJson(-180, -90, 180, 90, ""))
        .setUser("ada")
        .setDataset(DATASET)
        .addVariableNames("sst")
        .setDriver(BlobCopy.newBuilder().setNodeId("c1"));
  }

  QueryRecord acceptQuery(AcceptQuery.Builder accept) {
    return apply(Command.newBuilder().setAcceptQuery(accept)).getQuery();
  }

  /** Expires everything that is at least {@code retentionMillis} old; returns the purged ids. */
  List<Long> expire(long retentionMillis) {
    Expire expire =
        Expire.newBuilder()
            .setSnapshotRetentionMillis(retentionMillis)
            .setResultRetentionMillis(retentionMillis)
            .setRecordRetentionMillis(2 * retentionMillis)
            .build();
    List<Long> purgedIds = new ArrayList<>();
    CommandResult result;
    do {
      result = apply(Command.newBuilder().setExpire(expire));
      result.getPurgedTilesList().forEach(tile -> purgedIds.add(tile.getBlobId()));
    } while (result.getHasMore());
    return purgedIds;
  }

  static String createQueryJson(double west, double south, double east, double north, String time) {
    return """
    {"dataset": "swath", "bbox": [%s, %s, %s, %s], %s "grid": {"width": 10, "height": 10},
     "aggregates": {"n": {"op": "count"}}}\
    """
        .formatted(west, south, east, north, time);
  }

  static String formatTimeRange(long startMillis, long endMillis) {
    return "\"time\": [\"%s\", \"%s\"],"
        .formatted(Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(endMillis));
  }

  void visitPages(String queryJson, long version, Consumer<TilePage> visitor) {
    QuerySpec spec =
        QuerySpec.newBuilder()
            .setQueryJson(queryJson)
            .setSnapshotVersion(version)
            .setLayoutVersion(state.getFileLayout(DATASET).getVersion())
            .build();
    for (int index = 0, pageCount = 1; index < pageCount; index++) {
      TilePage page =
          state.listTiles(ListTilesRequest.newBuilder().setSpec(spec).setPage(index).build());
      pageCount = page.getPageCount();
      visitor.accept(page);
    }
  }

  List<TilePage> listPages(String queryJson, long version) {
    List<TilePage> pages = new ArrayList<>();
    visitPages(queryJson, version, pages::add);
    return pages;
  }

  List<Long> listBlobIds(long version) {
    return listPages(createQueryJson(-180, -90, 180, 90, ""), version).stream()
        .flatMap(page -> page.getBlobIdsList().stream())
        .toList();
  }

  static byte[] serializeSnapshot(ReplicatedState.Snapshot snapshot) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    snapshot.writeTo(output);
    return output.toByteArray();
  }

  /** Replaces the state with one that was read from its snapshot. */
  void reloadState() throws IOException {
    byte[] bytes = serializeSnapshot(state.captureSnapshot());
    state = new CatalogState();
    state.readSnapshot(new ByteArrayInputStream(bytes)).run();
  }

  /** Replaces the state with a restore of its backup. */
  void restoreState() throws IOException {
    CatalogTables restored = CatalogTables.read(state.captureSnapshot().openStream());
    restored.blobIds.endGeneration();
    state.readSnapshot(restored.captureSnapshot().openStream()).run();
  }

  /** Asserts that {@code action} fails with {@code code} and leaves the state unchanged. */
  void assertRejected(ErrorCode code, Runnable action) {
    try {
      byte[] before = serializeSnapshot(state.captureSnapshot());
      assertEquals(code, assertThrows(KelvinException.class, action::run).getCode());
      assertArrayEquals(before, serializeSnapshot(state.captureSnapshot()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
