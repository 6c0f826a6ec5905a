package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.NodeRuntime;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileFormat;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Scope;
import io.kelvin.protocol.proto.CompareTilesRequest.Tile;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.synthetic.Box;
import io.kelvin.synthetic.Layout;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompactedComparisonTest {
  /** That of a compute node of 16 MiB. */
  private static final int PREFETCH_BYTES = 256 << 10;

  private static final int SEGMENT_COUNT = 3;
  private static final long TIMEOUT_MILLIS = 60_000;

  private RelayCluster cluster;
  private NodeRuntime storageNode;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RelayCluster(directory);
    storageNode = cluster.startStorageNode(Long.MAX_VALUE);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"SWATH,VERSION_1", "SWATH,VERSION_2", "POINTS,VERSION_1", "POINTS,VERSION_2"})
  void compactedTileComparesAsItsFileDoes(Layout layout, TileFormat format) {
    var dataset =
        new SyntheticDataset(layout, 2, 400, SyntheticDataset.DEFAULT_START, 1, Box.GLOBE, null);
    byte[] tile = TileEncoder.encode(dataset.generateTile(0), format).bytes();
    byte[] neighbor = TileEncoder.encode(dataset.generateTile(1)).bytes();
    Tile upload = storeFile(TileEncoder.encode(dataset.generateTile(0)).bytes());
    Tile stored = storeFile(tile).toBuilder().setNeedsPositionHash(true).build();
    Tile.Builder compacted = stored.toBuilder().clearReplicaAddresses().setMemberVersion(2);
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      compacted.addSegments(storeFile(writeSegment(segment, List.of(neighbor, tile))));
    }
    for (Scope scope : List.of(Scope.POSITIONS, Scope.SHARED_READINGS, Scope.COPIED_READINGS)) {
      TileComparison expected = compareTiles(scope, upload, stored);
      assertTrue(
          scope == Scope.POSITIONS
              ? expected.getSecond().getPartnerShare() == 1
              : expected.getSharedReadings().getHasEqualValues());
      assertEquals(expected, compareTiles(scope, upload, compacted.build()));
      assertEquals(
          compareTiles(scope, stored, upload), compareTiles(scope, compacted.build(), upload));
    }
  }

  @Test
  void comparisonReadsManyColumnChunksPerRequest() {
    var dataset =
        new SyntheticDataset(
            Layout.POINTS, 1, 400, SyntheticDataset.DEFAULT_START, 1, Box.GLOBE, null);
    byte[] tile = TileEncoder.encode(dataset.generateTile(0)).bytes();
    TileComparison comparison =
        compareTiles(Scope.SHARED_READINGS, storeFile(tile), storeFile(tile));
    assertTrue(comparison.getSharedReadings().getHasEqualValues());
    long requestCount = countReadRequests();
    // Each tile takes one request for its index, and requests that are at least half full.
    long maxRequestCount = 2L * (1 + Math.ceilDiv(tile.length, PREFETCH_BYTES / 2));
    assertTrue(
        requestCount >= 4 && requestCount <= maxRequestCount, "requestCount is " + requestCount);
  }

  @Test
  void comparisonWithASmallTileReadsLittleOfALargeOne() {
    Tile large = storeFile(createGrid(1_500, Box.GLOBE));
    compareTiles(Scope.POSITIONS, large, large);
    long bothTilesRequestCount = countReadRequests();
    assertTrue(bothTilesRequestCount > 20, "bothTilesRequestCount is " + bothTilesRequestCount);

    compareTiles(Scope.POSITIONS, large, storeFile(createGrid(4, new Box(10, 10, 10.1, 10.1))));
    long requestCount = countReadRequests() - bothTilesRequestCount;
    assertTrue(
        requestCount <= bothTilesRequestCount / 4,
        "a comparison with 16 readings takes %d requests, and one of two large tiles %d"
            .formatted(requestCount, bothTilesRequestCount));
  }

  @Test
  void comparisonSucceedsWhileTheStoredTileHasNoReadableReplica() {
    Tile upload = storeFile(createGrid(4, Box.GLOBE));
    Tile stored = storeFile(createGrid(5, Box.GLOBE));
    compareTiles(Scope.POSITIONS, upload, stored);
    boolean isUnavailable = false;
    try {
      compareTiles(Scope.POSITIONS, upload, stored.toBuilder().clearReplicaAddresses().build());
    } catch (CompletionException failure) {
      KelvinException error = KelvinException.from(failure);
      assertEquals(ErrorCode.UNAVAILABLE, error.getCode());
      isUnavailable = error.getMessage().contains("no readable replica to compare");
    }
    KnownBugs.expectFailure("K1228", isUnavailable, "the duplicate check needs the stored tile");
  }

  private static byte[] createGrid(int side, Box box) {
    var dataset =
        new SyntheticDataset(Layout.GRID, 1, side, SyntheticDataset.DEFAULT_START, 1, box, null);
    return TileEncoder.encode(dataset.generateTile(0)).bytes();
  }

  private long countReadRequests() {
    return storageNode
        .getTransport()
        .getReceivedCallCounts()
        .getOrDefault(BlobMethods.READ_BLOBS.name(), 0L);
  }

  private TileComparison compareTiles(Scope scope, Tile first, Tile second) {
    CompareTilesRequest request =
        CompareTilesRequest.newBuilder()
            .setScope(scope)
            .setFirst(first)
            .setSecond(second)
            .addVariableNames("sst")
            .addCoordinateNames("red")
            .build();
    String address = cluster.compute.getInfo().getAddress();
    return cluster
        .leader
        .call(address, DriverMethods.COMPARE_TILES, request, TIMEOUT_MILLIS)
        .join();
  }

  /**
   * Takes every third chunk of {@code tiles}, whose versions count from 1. Only segment 0 is not
   * transcoded.
   */
  private static byte[] writeSegment(int segment, List<byte[]> tiles) {
    List<SegmentInput> inputs = new ArrayList<>();
    for (byte[] tile : tiles) {
      TileIndex index = TileIndex.parse(ByteBuffer.wrap(tile));
      BitSet chunks = new BitSet();
      IntStream.range(0, index.getChunkCount())
          .filter(chunk -> chunk % SEGMENT_COUNT == segment)
          .forEach(chunks::set);
      var member = SegmentDescription.Member.ofTile("tile", inputs.size() + 1L, "ff", index);
      inputs.add(new SegmentInput(index, List.of(member), chunks, ByteBuffer.wrap(tile)::slice));
    }
    var origin = new SegmentDescription.Origin("swath", 1, segment, SEGMENT_COUNT, List.of());
    ByteBuffer scratch = ByteBuffer.allocate(tiles.stream().mapToInt(tile -> tile.length).sum());
    SegmentWriter writer =
        new SegmentWriter(
            origin,
            inputs,
            segment == 0
                ? null
                : new SegmentWriter.Scratch((_, bytes) -> scratch.put(bytes), scratch::slice));
    byte[] file = new byte[writer.getLength()];
    writer.writeTo((offset, bytes) -> bytes.get(file, (int) offset, bytes.remaining()));
    return file;
  }

  private Tile storeFile(byte[] file) {
    return cluster.storeFile(storageNode, file);
  }
}
