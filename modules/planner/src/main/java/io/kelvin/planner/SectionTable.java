package io.kelvin.planner;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.TilePage;
import java.util.Arrays;
import java.util.List;

/** The tiles and sections that a query selects, in the catalog's order. */
public final class SectionTable {
  private final TilePage rows;
  private final int[] tileOfSection;
  private final int[] firstReplicaOfTile;
  private final long readingCount;

  public SectionTable(List<TilePage> pages) {
    TilePage.Builder merged = TilePage.newBuilder();
    pages.forEach(merged::mergeFrom);
    rows = merged.build();
    tileOfSection = new int[rows.getBoxesCount()];
    firstReplicaOfTile = new int[getTileCount() + 1];
    for (int tile = 0, section = 0; tile < getTileCount(); tile++) {
      int endSection = section + rows.getSectionCounts(tile);
      Arrays.fill(tileOfSection, section, endSection, tile);
      section = endSection;
      firstReplicaOfTile[tile + 1] = firstReplicaOfTile[tile] + rows.getReplicaCounts(tile);
    }
    long sum = 0;
    for (int section = 0; section < tileOfSection.length; section++) {
      sum += getReadingCount(section);
    }
    readingCount = sum;
  }

  public int getTileCount() {
    return rows.getBlobIdsCount();
  }

  public int getSectionCount() {
    return tileOfSection.length;
  }

  public long getReadingCount() {
    return readingCount;
  }

  public long getReadingCount(int section) {
    return rows.getReadingCounts(section);
  }

  public int getTile(int section) {
    return tileOfSection[section];
  }

  public Bounds getBounds(int section) {
    return PackedBox.unpack(
        rows.getBoxes(section), rows.getMinTimeMillis(section), rows.getMaxTimeMillis(section));
  }

  public int getFirstChunk(int section) {
    return rows.getFirstChunks(section);
  }

  public int getChunkCount(int section) {
    return rows.getChunkCounts(section);
  }

  public long getBlobId(int tile) {
    return rows.getBlobIds(tile);
  }

  public int getIndexLength(int tile) {
    return rows.getIndexLengths(tile);
  }

  /**
   * Returns the share of the readings that the busiest storage node serves, if each section is read
   * from the replica that has served least.
   */
  double computeBusiestNodeShare() {
    long[] loads = new long[0];
    for (int section = 0; section < tileOfSection.length; section++) {
      int tile = tileOfSection[section];
      int chosen = -1;
      for (int index = firstReplicaOfTile[tile]; index < firstReplicaOfTile[tile + 1]; index++) {
        int node = rows.getReplicaNodeNumbers(index);
        loads = node < loads.length ? loads : Arrays.copyOf(loads, 2 * node + 1);
        chosen = chosen < 0 || loads[node] < loads[chosen] ? node : chosen;
      }
      if (chosen >= 0) {
        loads[chosen] += getReadingCount(section);
      }
    }
    return (double) Arrays.stream(loads).max().orElse(0) / (double) Math.max(1, readingCount);
  }

  /** Returns the node numbers of the tile's replicas when the table was listed. */
  public List<Integer> getReplicas(int tile) {
    return rows.getReplicaNodeNumbersList()
        .subList(firstReplicaOfTile[tile], firstReplicaOfTile[tile + 1]);
  }
}
