package io.kelvin.format;

import io.kelvin.core.Bounds;
import io.kelvin.core.VariableStats;
import java.util.List;

/**
 * What the catalog records about a tile.
 *
 * @param readingCount all readings of the source, including those with invalid coordinates
 * @param sections a partition of the chunks, in order; empty if no reading has valid coordinates
 * @param variables lat, lon and the variables; not time
 */
public record TileSummary(
    long readingCount, List<Section> sections, List<VariableStats> variables) {

  public static final int MAX_SECTION_COUNT = 16;

  /**
   * A contiguous range of chunks.
   *
   * @param readingCount the readings stored in those chunks
   */
  public record Section(int firstChunk, int chunkCount, long readingCount, Bounds bounds) {}
}
