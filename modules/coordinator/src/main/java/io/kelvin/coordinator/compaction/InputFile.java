package io.kelvin.coordinator.compaction;

import io.kelvin.catalog.Catalog;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import java.util.List;

/**
 * What the choice of batches needs of a tile or a segment.
 *
 * @param version the catalog version that added the file
 * @param timeMillis the time of its earliest reading
 * @param compactionId that of a segment, and 0 for a tile
 * @param hasPurgedMembers whether a segment has readings of tiles that are no longer retained
 * @param retainedBytes estimates the length without those readings
 */
record InputFile(
    long blobId,
    long version,
    long length,
    int chunkCount,
    long timeMillis,
    long compactionId,
    boolean hasPurgedMembers,
    long retainedBytes) {

  /** The value of SegmentRecord.member_end_versions for a member that is no longer retained. */
  static final long PURGED_END_VERSION = 0;

  static InputFile of(TileRecord tile) {
    return new InputFile(
        tile.getBlobId(),
        tile.getVersion(),
        tile.getLength(),
        countChunks(tile.getSectionsList()),
        getMinTimeMillis(tile.getSectionsList()),
        0,
        false,
        tile.getLength());
  }

  static InputFile of(SegmentRecord segment) {
    return new InputFile(
        segment.getContent().getBlobId(),
        segment.getVersion(),
        segment.getContent().getLength(),
        countChunks(segment.getContent().getSectionsList()),
        getMinTimeMillis(segment.getContent().getSectionsList()),
        segment.getCompactionId(),
        segment.getMemberEndVersionsList().contains(PURGED_END_VERSION),
        estimateRetainedBytes(segment));
  }

  /** Describes a file that the catalog has, even a retired one. */
  static InputFile findFile(Catalog catalog, long blobId) {
    return catalog
        .findSegment(blobId)
        .map(InputFile::of)
        .orElseGet(
            () ->
                of(
                    catalog.findTile(blobId).orElseThrow().toBuilder()
                        .addAllSections(catalog.listSections(blobId))
                        .build()));
  }

  static long sumLengths(List<InputFile> files) {
    return files.stream().mapToLong(InputFile::length).sum();
  }

  /** Returns whether {@code files} are one segment whose rewrite frees space. */
  static boolean canUseReserve(List<InputFile> files) {
    return files.size() == 1 && files.getFirst().hasPurgedMembers();
  }

  boolean isSegment() {
    return compactionId != 0;
  }

  long getPeriod(long periodMillis) {
    return Math.floorDiv(timeMillis, periodMillis);
  }

  private static long estimateRetainedBytes(SegmentRecord segment) {
    double totalCount = 0;
    double retainedCount = 0;
    for (int member = 0; member < segment.getMemberEndVersionsCount(); member++) {
      double readingCount = (double) segment.getContent().getMemberReadingCounts(member);
      totalCount += readingCount;
      retainedCount +=
          segment.getMemberEndVersions(member) == PURGED_END_VERSION ? 0 : readingCount;
    }
    return (long) ((double) segment.getContent().getLength() * retainedCount / totalCount);
  }

  private static int countChunks(List<TileSection> sections) {
    return sections.stream().mapToInt(TileSection::getChunkCount).sum();
  }

  private static long getMinTimeMillis(List<TileSection> sections) {
    return sections.stream().mapToLong(TileSection::getMinTimeMillis).min().orElseThrow();
  }
}
