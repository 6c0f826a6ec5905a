package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.SegmentDescription.Member;
import io.kelvin.format.SegmentDescription.Origin;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restores of backups whose files compactions have deleted since. Each tile has four equal chunks.
 */
class SegmentAdoptionTest {
  private static final int SIDE = 256;
  private static final byte[] TILE = encodeTile();
  private static final TileIndex TILE_INDEX = TileIndex.parse(ByteBuffer.wrap(TILE));
  static final long COLLECTION_MILLIS = 200_000;

  final TestCluster cluster =
      new TestCluster(2, 1, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, getFeatureLevel());
  private final Map<Long, byte[]> contentsByBlobId = new HashMap<>();
  private final Map<Long, SwapFiles.Output> outputsByBlobId = new HashMap<>();
  final List<TileRecord> tiles = new ArrayList<>();
  private boolean areReadsFailing;

  /** The blobs whose index has a flipped bit in every copy. */
  final Set<Long> damagedIds = new HashSet<>();

  boolean isSalvagePossible = true;
  @TempDir Path directory;

  int getFeatureLevel() {
    return FeatureLevels.SEGMENTS;
  }

  @BeforeEach
  void ingestTiles() {
    assertEquals(4, TILE_INDEX.getChunkCount());
    cluster.storageNodes.forEach(this::startNode);
    cluster.loop.runFor(1_000);
    ingestTile("a");
    ingestTile("b");
  }

  @Test
  void tilesAreFoundAfterTheirCompactionWasPartlyRewritten() throws IOException {
    byte[] backup = captureCatalog();
    long west = writeSegment(tiles, 0, 1);
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), west, east);
    long northEast = writeSegment(tiles, 2);
    long southEast = writeSegment(tiles, 3);
    swapFiles(List.of(east), northEast, southEast);

    restoreBackup(backup);
    tiles.forEach(tile -> assertEquals(Set.of(west, northEast, southEast), getFileIds(tile)));
    assertEquals(0, cluster.countUnderReplicatedTiles());
    enableCollection(0);
    assertEquals(Set.of(west, northEast, southEast), cluster.getStoredBlobIds());
    assertEquals(0, cluster.countUnderReplicatedTiles());
  }

  @Test
  void abandonedSegmentWithAsManyReadingsIsNotTaken() throws IOException {
    byte[] backup = captureCatalog();
    long west = writeSegment(tiles, 0, 1);
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), west, east);
    writeSegment(tiles, 0, 2);

    restoreBackup(backup);
    tiles.forEach(tile -> assertEquals(Set.of(west, east), getFileIds(tile)));
    enableCollection(1);
    assertEquals(Set.of(west, east), cluster.getStoredBlobIds());
  }

  @Test
  void tileLeavesAKnownSegmentThatItsNewOneOverlaps() throws IOException {
    TileRecord first = tiles.getFirst();
    long west = writeSegment(tiles, 0, 1);
    long firstEast = writeSegment(List.of(first), 2, 3);
    long secondEast = writeSegment(List.of(tiles.getLast()), 2, 3);
    swapFiles(getTileIds(), west, firstEast, secondEast);
    byte[] backup = captureCatalog();
    long whole = writeSegment(List.of(first), 0, 1, 2, 3);
    long secondWest = writeSegment(List.of(tiles.getLast()), 0, 1);
    swapFiles(List.of(west, firstEast), whole, secondWest);
    // Its deletion was still pending.
    cluster.storageNodes.forEach(node -> addFile(node, west));

    restoreBackup(backup);
    assertEquals(Set.of(whole), getFileIds(first));
    assertEquals(Set.of(west, secondEast), getFileIds(tiles.getLast()));
    cluster.await(
        cluster.uploadTile(cluster.createUpload("a", "01").toBuilder().setReplace(true).build()));
    assertEquals(Set.of(whole), getFileIds(first));
    assertEquals(0, cluster.catalog.findSegment(west).orElseThrow().getMemberEndVersions(0));
  }

  @Test
  void intactTileKeepsItsFileAndALaterTileNeedsAConfirmation() throws IOException {
    byte[] backup = captureCatalog();
    ingestTile("later");
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    TileRecord intact = tiles.getFirst();
    cluster.storageNodes.forEach(node -> node.tiles.add(intact.getBlobId()));

    restoreBackup(backup);
    assertEquals(Set.of(intact.getBlobId()), getFileIds(intact));
    assertEquals(Set.of(segmentId), getFileIds(tiles.get(1)));
    String message =
        cluster.awaitFailure(
            ErrorCode.CONFLICT, cluster.getLeader().replication().enableCollection(0));
    assertTrue(message.contains("--delete-tiles 1 "), message);
    enableCollection(1);
    assertEquals(Set.of(intact.getBlobId(), segmentId), cluster.getStoredBlobIds());
  }

  @Test
  void collectionStaysOffWhileASegmentCannotBeRead() throws IOException {
    byte[] backup = captureCatalog();
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    areReadsFailing = true;

    restoreBackup(backup);
    cluster.awaitFailure(
        ErrorCode.UNAVAILABLE, cluster.getLeader().replication().enableCollection(1));
    assertFalse(cluster.catalog.isCollectionEnabled());
    areReadsFailing = false;
    enableCollection(0);
    assertEquals(Set.of(segmentId), getFileIds(tiles.getFirst()));
  }

  @Test
  void tileThatLacksAChunkStaysUnavailable() throws IOException {
    byte[] backup = captureCatalog();
    long west = writeSegment(tiles, 0, 1);
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), west, east);
    cluster.storageNodes.forEach(node -> node.tiles.remove(east));

    restoreBackup(backup);
    assertEquals(
        2, cluster.getLeader().replication().getReplicaSets().takeCensus().getUnavailableCount());
    assertTrue(cluster.catalog.findSegment(west).isEmpty());
  }

  /** Otherwise the leader would hold and search for every tile while the storage nodes are down. */
  @Test
  void lostTilesAreNotSearchedForWithoutAFileThatCouldHaveThem() throws IOException {
    long west = writeSegment(tiles, 0, 1);
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), west, east);
    byte[] backup = captureCatalog();
    cluster.storageNodes.forEach(node -> node.tiles.remove(east));
    areReadsFailing = true;
    restoreBackup(backup);
    enableCollection(0);
    assertEquals(Set.of(west), cluster.getStoredBlobIds());
  }

  @Test
  void unknownFileStaysWhileItCannotBeRead() throws IOException {
    byte[] backup = captureCatalog();
    long unknown = writeSegment(tiles, 0, 1);
    restoreBackup(backup);
    cluster.await(cluster.getLeader().replication().enableCollection(1));
    areReadsFailing = true;
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertTrue(cluster.getStoredBlobIds().contains(unknown));
    areReadsFailing = false;
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.copyOf(getTileIds()), cluster.getStoredBlobIds());
  }

  @Test
  void unknownSegmentStaysIfAMembersOwnFileIsDamaged() throws IOException {
    byte[] backup = captureCatalog();
    long unknown = writeSegment(tiles, 0, 1);
    restoreBackup(backup);
    cluster.await(cluster.getLeader().replication().enableCollection(1));
    cluster.storageNodes.forEach(node -> node.corruptTiles.add(getTileIds().getFirst()));
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertTrue(cluster.getStoredBlobIds().contains(unknown));
  }

  @Test
  void segmentWithTwoCopiesIsPreferredToOneLeftoverFile() throws IOException {
    byte[] backup = captureCatalog();
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    FakeNode staleNode = cluster.storageNodes.getFirst();
    staleNode.tiles.addAll(getTileIds());
    cluster.storageNodes.forEach(node -> node.isCopyFailing = true);

    restoreBackup(backup);
    tiles.forEach(tile -> assertEquals(Set.of(segmentId), getFileIds(tile)));
    staleNode.corruptTiles.addAll(getTileIds());
    enableCollection(0);
    assertEquals(Set.of(segmentId), cluster.getStoredBlobIds());
  }

  @Test
  void laterTilesAreCountedOnceEachAndTheirDatasetIsNamed() throws IOException {
    byte[] backup = captureCatalog();
    List.of("c", "d", "e", "uncompacted").forEach(this::ingestTile);
    List<TileRecord> compacted = tiles.subList(2, 5);
    List<Long> inputIds = getTileIds().subList(2, 5);
    swapFiles(inputIds, writeSegment(compacted, 0, 1), writeSegment(compacted, 2, 3));
    cluster.storageNodes.getFirst().tiles.add(inputIds.getFirst());

    restoreBackup(backup);
    String message = awaitRefusal(0);
    assertTrue(message.contains("--delete-tiles 4 "), message);
    assertTrue(message.contains("3 in segments (3 of dataset \"swath\"); 1 in files"), message);
    enableCollection(4);
    assertEquals(Set.copyOf(getTileIds().subList(0, 2)), cluster.getStoredBlobIds());
  }

  @Test
  void damagedSegmentIsSalvagedBeforeItsAdoption() throws IOException {
    byte[] backup = captureCatalog();
    long west = writeSegment(tiles, 0, 1);
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), west, east);
    damagedIds.add(west);
    for (FakeNode node : cluster.storageNodes) {
      node.tiles.remove(east);
      node.quarantinedTiles.add(east);
    }

    restoreBackup(backup);
    tiles.forEach(tile -> assertEquals(Set.of(west, east), getFileIds(tile)));
  }

  @Test
  void collectionStaysOffWhileAnUnreadableFileCanHoldALostTile() throws IOException {
    byte[] backup = captureCatalog();
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    damagedIds.add(segmentId);
    isSalvagePossible = false;

    restoreBackup(backup);
    String message = awaitRefusal(1);
    assertTrue(message.startsWith("2 tiles (2 of dataset \"swath\"), such as \"a\","), message);
    assertFalse(cluster.catalog.isCollectionEnabled());
  }

  @Test
  void collectionStaysOffUntilTheTilesThatLackAChunkAreDeleted() throws IOException {
    byte[] backup = captureCatalog();
    long east = writeSegment(tiles, 2, 3);
    swapFiles(getTileIds(), writeSegment(tiles, 0, 1), east);
    cluster.storageNodes.forEach(node -> node.tiles.remove(east));

    restoreBackup(backup);
    for (TileRecord tile : tiles) {
      String message = awaitRefusal(1);
      assertTrue(message.contains("such as \"" + tile.getTileId() + "\""), message);
      DeleteTile.Builder deletion =
          DeleteTile.newBuilder().setDataset(tile.getDataset()).setTileId(tile.getTileId());
      cluster.await(
          cluster.getLeader().term().submit(Command.newBuilder().setDeleteTile(deletion)));
    }
    String message = awaitRefusal(0);
    assertTrue(message.contains("2 deleted or replaced tiles without a replica"), message);
    enableCollection(2);
  }

  @Test
  void rewrittenSegmentWithALaterTileStaysForTheConfirmationsDelay() throws IOException {
    byte[] backup = captureCatalog();
    ingestTile("later");
    long segmentId = writeSegment(tiles, 0, 1, 2, 3);
    swapFiles(getTileIds(), segmentId);
    restoreBackup(backup);
    cluster.await(cluster.getLeader().replication().enableCollection(1));

    long rewrittenId = writeSegment(tiles.subList(0, 2), 0, 1, 2, 3);
    submitSwap(List.of(segmentId), rewrittenId);
    cluster.loop.runFor(TestCluster.UPLOAD_TIMEOUT_MILLIS - 5_000);
    assertTrue(cluster.catalog.findTile(segmentId).isEmpty());
    cluster.storageNodes.forEach(node -> assertTrue(node.tiles.contains(segmentId)));
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(Set.of(rewrittenId), cluster.getStoredBlobIds());
  }

  @Test
  void adoptedTilesOfAnEarlierReleaseAreClassified() throws IOException {
    byte[] backup = captureCatalog();
    swapFiles(getTileIds(), writeSegment(tiles, 0, 1), writeSegment(tiles, 2, 3));
    assertEquals(List.of(TestCluster.DATASET), cluster.catalog.findUnclassifiedDatasets());

    restoreBackup(backup);
    cluster.loop.runFor(30_000);
    assertEquals(List.of(), cluster.catalog.findUnclassifiedDatasets());
  }

  @Test
  void nodeThatWasRetiredBeforeTheCompactionIsRemovedWithoutForce() throws IOException {
    byte[] backup = captureCatalog();
    FakeNode retired = cluster.storageNodes.getFirst();
    retired.kill();
    startNode(cluster.addStorageNode("host-2"));
    cluster.loop.runFor(30_000);
    retired.tiles.clear();
    swapFiles(getTileIds(), writeSegment(tiles, 0, 1, 2, 3));

    restoreBackup(backup);
    cluster.loop.runFor(30_000);
    cluster.await(cluster.getLeader().replication().removeNode(cluster.getMember(retired), false));
    assertEquals(0, cluster.countUnderReplicatedTiles());
    enableCollection(0);
  }

  static byte[] encodeTile() {
    Shape shape = Shape.ofRows(SIDE, SIDE);
    double[] axis = IntStream.range(0, SIDE).mapToDouble(index -> 0.01 * index).toArray();
    return TileEncoder.encode(
            new TileData(
                shape,
                new PackedColumn(
                    "lat", "", PackedType.FLOAT64, axis, Strides.PER_ROW, Packing.IDENTITY),
                new PackedColumn(
                    "lon", "", PackedType.FLOAT64, axis, Strides.PER_COLUMN, Packing.IDENTITY),
                PackedColumn.ofTime(new long[] {0}, Strides.PER_TILE),
                List.of(
                    new PackedColumn(
                        "sst",
                        "K",
                        PackedType.INT32,
                        new int[SIDE * SIDE],
                        shape.getDenseStrides(),
                        Packing.IDENTITY))))
        .bytes();
  }

  void ingestTile(String tileId) {
    TileUpload upload = cluster.createUpload(tileId, "00");
    CommitUploadRequest request =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    contentsByBlobId.put(request.getBlobId(), TILE);
    // The source has another row, with invalid coordinates, which no chunk stores.
    CommitUploadRequest.Builder commit = request.toBuilder().setReadingCount(SIDE * SIDE + SIDE);
    commit.getSectionsBuilder(0).setReadingCount(SIDE * SIDE);
    cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit.build()));
    tiles.add(cluster.getLiveTiles().getLast());
  }

  List<Long> getTileIds() {
    return tiles.stream().map(TileRecord::getBlobId).toList();
  }

  /** Stores a segment with the given chunks of each member, and returns its blob id. */
  long writeSegment(List<TileRecord> members, int... chunkNumbers) {
    TileUpload unused = cluster.createUpload("segment", "00");
    CommitUploadRequest file =
        cluster.writeCopies(unused, cluster.await(cluster.placeTile(unused)));
    BitSet chunks = new BitSet();
    IntStream.of(chunkNumbers).forEach(chunks::set);
    SegmentWriter writer =
        new SegmentWriter(
            new Origin(
                TestCluster.DATASET,
                file.getBlobId(),
                0,
                1,
                members.stream().map(TileRecord::getBlobId).toList()),
            members.stream()
                .map(tile -> Member.ofTile(tile.getTileId(), tile.getVersion(), "00", TILE_INDEX))
                .map(
                    member ->
                        new SegmentInput(
                            TILE_INDEX, List.of(member), chunks, ByteBuffer.wrap(TILE)::slice))
                .toList());
    ByteBuffer bytes = ByteBuffer.allocate(writer.getLength());
    writer.writeTo((_, part) -> bytes.put(part));
    contentsByBlobId.put(file.getBlobId(), bytes.array());
    StatBlobResponse header = StatBlobResponse.newBuilder().setLength(writer.getLength()).build();
    cluster.storageNodes.forEach(node -> node.wrongHeaders.put(file.getBlobId(), header));
    Map<Long, Long> readingCounts = TileIndex.parse(bytes.flip()).getMemberReadingCounts();
    SegmentContent.Builder content =
        SegmentContent.newBuilder()
            .setBlobId(file.getBlobId())
            .setLength(writer.getLength())
            .addAllSections(file.getSectionsList())
            .addAllMemberVersions(readingCounts.keySet())
            .addAllMemberReadingCounts(readingCounts.values());
    outputsByBlobId.put(
        file.getBlobId(),
        SwapFiles.Output.newBuilder()
            .setContent(content)
            .addAllCopies(file.getCopiesList())
            .build());
    return file.getBlobId();
  }

  void swapFiles(List<Long> inputIds, Long... outputIds) {
    submitSwap(inputIds, outputIds);
    cluster.loop.runUntil(
        () -> inputIds.stream().noneMatch(cluster.getStoredBlobIds()::contains), 2_000);
  }

  void submitSwap(List<Long> inputIds, Long... outputIds) {
    SwapFiles.Builder swap =
        SwapFiles.newBuilder().setDataset(TestCluster.DATASET).addAllInputBlobIds(inputIds);
    List.of(outputIds).forEach(blobId -> swap.addOutputs(outputsByBlobId.get(blobId)));
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setSwapFiles(swap)));
  }

  private CompletableFuture<Envelope<ReadBlobsResponse>> readRange(ReadBlobsRequest request) {
    return FakeNode.readRange(
        areReadsFailing ? request.toBuilder().setLengths(0, 0).build() : request,
        getContent(request.getIds(0)));
  }

  private byte[] getContent(long blobId) {
    byte[] content = contentsByBlobId.get(blobId).clone();
    content[60] ^= (byte) (damagedIds.contains(blobId) ? 1 : 0);
    return content;
  }

  void startNode(FakeNode node) {
    Transport transport = node.start();
    transport.register(BlobMethods.READ_BLOBS, request -> readRange(request.message()));
    transport.register(
        BlobMethods.SALVAGE_BLOB,
        cluster.loop,
        request -> {
          if (!isSalvagePossible) {
            throw new KelvinException(ErrorCode.DATA_UNAVAILABLE, "no file has an intact index");
          }
          damagedIds.remove(request.getBlob().getId());
          node.quarantinedTiles.remove(request.getBlob().getId());
          addFile(node, request.getBlob().getId());
          return CompletableFuture.completedFuture(
              SalvageBlobResponse.newBuilder().setCopy(node.toCopy()).build());
        });
  }

  void addFile(FakeNode node, long blobId) {
    node.tiles.add(blobId);
    SwapFiles.Output output = outputsByBlobId.get(blobId);
    if (output != null) {
      node.wrongHeaders.put(
          blobId, StatBlobResponse.newBuilder().setLength(output.getContent().getLength()).build());
    }
  }

  String awaitRefusal(int deletedCount) {
    return cluster.awaitFailure(
        ErrorCode.CONFLICT, cluster.getLeader().replication().enableCollection(deletedCount));
  }

  byte[] captureCatalog() throws IOException {
    return cluster.catalog.captureSnapshot().openStream().readAllBytes();
  }

  void restoreBackup(byte[] backup) throws IOException {
    cluster.restoreBackup(backup, directory);
    cluster.loop.runFor(10_000);
  }

  void enableCollection(int deletedCount) {
    cluster.await(cluster.getLeader().replication().enableCollection(deletedCount));
    cluster.loop.runFor(COLLECTION_MILLIS);
    assertEquals(List.of(), cluster.unsafeDeletions);
  }

  Set<Long> getFileIds(TileRecord tile) {
    return cluster.catalog.listFilesOf(tile).stream()
        .map(TileRecord::getBlobId)
        .collect(Collectors.toSet());
  }
}
