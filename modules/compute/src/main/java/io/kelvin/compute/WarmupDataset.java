package io.kelvin.compute;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.LanguageVersion;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The files of a {@link WarmupCluster}: tiles, and segments that each have all of those tiles. */
final class WarmupDataset {
  private static final String NAME = "warmup";
  private static final int SEGMENT_COUNT = 3;

  /** The blob id of each is its index plus 1. */
  private final List<WarmupTiles.Tile> files;

  private final DatasetStats stats;
  private long version;

  WarmupDataset(List<WarmupTiles.Tile> tiles) {
    stats = WarmupTiles.summarizeTiles(tiles);
    files = new ArrayList<>(tiles);
    for (int number = 0; number < SEGMENT_COUNT; number++) {
      files.add(createSegment(number, tiles));
    }
  }

  int getFileCount() {
    return files.size();
  }

  ByteBuffer getBytes(int blobId) {
    return files.get(blobId - 1).bytes().duplicate();
  }

  QuerySpec createSpec(long queryId, String queryJson) {
    return QuerySpec.newBuilder()
        .setQueryId(queryId)
        .setQueryJson(queryJson)
        .setDataset(NAME)
        .setSnapshotVersion(version)
        .setLanguageVersion(LanguageVersion.CURRENT.getNumber())
        .setDatasetReadingCount(stats.readingCount())
        .addAllVariables(stats.variables().values().stream().map(StatsMessages::toMessage).toList())
        .build();
  }

  /** Lists every file, with a replica on each of the nodes 0 to {@code replicaCount - 1}. */
  TilePage createPage(int replicaCount, int regionCount) {
    TilePage.Builder page = TilePage.newBuilder().setPageCount(1);
    RegionTree.Builder regions = new RegionTree.Builder();
    for (WarmupTiles.Tile file : files) {
      long blobId = page.getBlobIdsCount() + 1L;
      List<TileSummary.Section> sections = file.index().getSummary().sections();
      page.addBlobIds(blobId)
          .addIndexLengths(file.index().getIndexLength())
          .addReplicaCounts(replicaCount)
          .addSectionCounts(sections.size());
      for (int nodeNumber = 0; nodeNumber < replicaCount; nodeNumber++) {
        page.addReplicaNodeNumbers(nodeNumber);
      }
      long unitKey = RegionTree.computeKey(sections.getFirst().bounds(), blobId);
      for (TileSummary.Section section : sections) {
        page.addBoxes(PackedBox.pack(section.bounds()))
            .addMinTimeMillis(section.bounds().minTimeMillis())
            .addMaxTimeMillis(section.bounds().maxTimeMillis())
            .addFirstChunks(section.firstChunk())
            .addChunkCounts(section.chunkCount())
            .addReadingCounts(section.readingCount())
            .addUnitKeys(unitKey);
      }
      regions.addUnit(
          unitKey, sections.stream().mapToLong(TileSummary.Section::readingCount).sum());
    }
    return page.setRegions(regions.encode(regionCount)).build();
  }

  private WarmupTiles.Tile createSegment(int number, List<WarmupTiles.Tile> tiles) {
    List<SegmentInput> inputs = new ArrayList<>();
    for (WarmupTiles.Tile tile : tiles) {
      inputs.add(WarmupTiles.createInput(tile, ++version));
    }
    var origin = new SegmentDescription.Origin(NAME, 1, number, SEGMENT_COUNT, List.of());
    SegmentWriter writer = new SegmentWriter(origin, inputs);
    ByteBuffer bytes = ByteBuffer.allocate(writer.getLength());
    writer.writeTo((_, range) -> bytes.put(range.duplicate()));
    return new WarmupTiles.Tile(TileIndex.parse(bytes.flip()), bytes);
  }
}
