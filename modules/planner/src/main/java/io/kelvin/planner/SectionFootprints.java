package io.kelvin.planner;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import java.util.Arrays;

/** The blocks that each section can touch, and the density of readings that follows from them. */
final class SectionFootprints {
  /** Receives the estimated number of a section's readings in one block. */
  interface BlockVisitor {
    void visit(int block, double readingCount);
  }

  private final SectionTable sections;
  private final BlockLayout layout;
  private final double[] blockReadingCounts;
  private final long[] curveOrder;
  private int[] blocks = new int[64];
  private int blockCount;

  SectionFootprints(SectionTable sections, BlockLayout layout) {
    this.sections = sections;
    this.layout = layout;
    blockReadingCounts = new double[layout.getBlockCount()];
    long[] keys = new long[sections.getSectionCount()];
    int keyCount = 0;
    for (int section = 0; section < keys.length; section++) {
      visitBlocks(section, (block, readingCount) -> blockReadingCounts[block] += readingCount);
      if (blockCount > 0) {
        long center =
            blockCount == 1 ? blocks[0] : layout.getCenterBlock(sections.getBounds(section));
        keys[keyCount++] = center << 32 | section;
      }
    }
    curveOrder = Arrays.copyOf(keys, keyCount);
    Arrays.sort(curveOrder);
  }

  /** Returns an estimate per block, which is 0 only if no section can touch the block. */
  double[] getBlockReadingCounts() {
    return blockReadingCounts;
  }

  /** Returns how many sections can touch the grid. */
  int getSectionCount() {
    return curveOrder.length;
  }

  /** Returns the section with the given rank along the block curve. */
  int getSection(int rank) {
    return (int) curveOrder[rank];
  }

  int getCenterBlock(int rank) {
    return (int) (curveOrder[rank] >>> 32);
  }

  void visitBlocks(int section, BlockVisitor visitor) {
    Bounds bounds = sections.getBounds(section);
    blockCount = 0;
    layout.forEachBlock(bounds, this::addBlock);
    double readingCount = (double) Math.max(1, sections.getReadingCount(section)) / blockCount;
    for (int index = 0; index < blockCount; index++) {
      visitor.visit(blocks[index], readingCount);
    }
  }

  private void addBlock(int block) {
    if (blockCount == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * blockCount);
    }
    blocks[blockCount++] = block;
  }
}
