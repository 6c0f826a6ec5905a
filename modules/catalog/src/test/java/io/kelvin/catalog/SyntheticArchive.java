package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.ZOrder;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.AdvanceWatermark;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileSection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fills a catalog with swath granules of 16 sections, one every 30 s, and compacts them in batches
 * of the leader's size. Each segment has the sections of one region, in order of time.
 */
final class SyntheticArchive {
  static final long GRANULE_INTERVAL_MILLIS = 30_000;

  private static final int SECTION_COUNT = 16;
  private static final int BYTES_PER_READING = 8;
  private static final int MAX_CHUNK_READING_COUNT = 16_384;
  private static final int BATCH_CHUNK_COUNT = 400_000;
  private static final long SEGMENT_BYTES = 64 << 20;

  /** A prime, so that multiplying by it permutes the granules. */
  private static final long SHUFFLE_MULTIPLIER = 2_654_435_761L;

  /**
   * @param tileReadingCount a multiple of 16
   */
  record Options(
      int tileCount,
      int tileReadingCount,
      int storageNodeCount,
      int replicaCount,
      boolean isShuffled,
      boolean isCompacted) {}

  private record MemberSection(long version, TileSection section, long position) {}

  final TestCatalog catalog;
  long commitNanos;
  long maxSwapNanos;
  long maxReleaseNanos;
  long memberCount;

  private final Options options;
  private final int sectionReadingCount;
  private final int sectionChunkCount;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> batchBlobIds = new ArrayList<>();
  private final List<MemberSection> batchSections = new ArrayList<>();

  SyntheticArchive(Options options) {
    this.options = options;
    catalog = TestCatalog.createAtLevel(FeatureLevels.LATEST, options.storageNodeCount());
    sectionReadingCount = options.tileReadingCount() / SECTION_COUNT;
    sectionChunkCount = Math.max(2, Math.ceilDiv(sectionReadingCount, MAX_CHUNK_READING_COUNT));
    for (long index = 0; index < options.tileCount(); index++) {
      commitTile(options.isShuffled() ? index * SHUFFLE_MULTIPLIER % options.tileCount() : index);
    }
  }

  CommitTile.Builder createCommit(long granule) {
    byte[] hash = new byte[32];
    random.nextBytes(hash);
    CommitTile.Builder commit =
        catalog
            .createCommit("SWATH_L2_SST_v01_" + granule + ".nc", HexFormat.of().formatHex(hash))
            .setLength((long) BYTES_PER_READING * options.tileReadingCount())
            .setReadingCount(options.tileReadingCount())
            .clearCopies()
            .addAllCopies(drawCopies())
            .setPositionHash(random.nextLong())
            .clearSections();
    // The real tiles that benchmarks/large_catalog.py adds must have the same units.
    commit.getVariablesBuilder(0).setUnits("degrees_north");
    double south = 80 * Math.sin(granule * 0.031) - 4;
    double west = granule * 1.9 % 360 - 180;
    commit
        .getMetadataBuilder()
        .addAllSampleDegrees(
            List.of((float) south, (float) west, (float) south + 4, (float) west + 4))
        .addCoordinatesBuilder()
        .setName(":platform")
        .setHash(1);
    commit
        .getMetadataBuilder()
        .addCoordinatesBuilder()
        .setName(":orbit")
        .setHash(1 + granule / 200);
    for (int index = 0; index < SECTION_COUNT; index++) {
      int row = index / 4;
      double left = west + 2 * (index % 4);
      long time = granule * GRANULE_INTERVAL_MILLIS + row * 7500L;
      Bounds bounds =
          Bounds.normalize(left, south + 2 * row, left + 2, south + 2 * row + 2, time, time + 7499);
      commit.addSections(createSection(index, 1, bounds));
    }
    return commit;
  }

  /** The last, incomplete batch stays uncompacted, as recent tiles do. */
  private void commitTile(long granule) {
    CommitTile commit = createCommit(granule).build();
    long startNanos = System.nanoTime();
    catalog.apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)));
    commitNanos += System.nanoTime() - startNanos;
    long version = catalog.state.getVersion();
    if (!options.isCompacted()) {
      return;
    }
    if ((batchSections.size() + SECTION_COUNT) * sectionChunkCount > BATCH_CHUNK_COUNT) {
      compactBatch();
    }
    batchBlobIds.add(commit.getBlobId());
    for (TileSection section : commit.getSectionsList()) {
      Bounds bounds = DatasetSummary.getBounds(section);
      long position =
          ZOrder.interleaveBits((int) (bounds.west() + 180), (int) (bounds.south() + 90));
      batchSections.add(new MemberSection(version, section, position));
    }
  }

  private void compactBatch() {
    batchSections.sort(Comparator.comparingLong(MemberSection::position));
    long sectionCount = batchSections.size();
    long segmentCount =
        Math.ceilDiv(sectionCount * sectionReadingCount * BYTES_PER_READING, SEGMENT_BYTES);
    SwapFiles.Builder swap = catalog.createSwap(batchBlobIds);
    for (long index = 0; index < segmentCount; index++) {
      swap.addOutputs(
          createSegment(
              batchSections.subList(
                  (int) (index * sectionCount / segmentCount),
                  (int) ((index + 1) * sectionCount / segmentCount))));
    }
    long startNanos = System.nanoTime();
    long layoutVersion = catalog.swapFiles(swap);
    maxSwapNanos = Math.max(maxSwapNanos, System.nanoTime() - startNanos);
    for (boolean hasMore = true; hasMore; ) {
      startNanos = System.nanoTime();
      hasMore = catalog.releaseFiles(layoutVersion).getHasMore();
      maxReleaseNanos = Math.max(maxReleaseNanos, System.nanoTime() - startNanos);
    }
    // Otherwise the catalog would remember every released id, and not those of 30 minutes.
    catalog.apply(
        Command.newBuilder()
            .setAdvanceWatermark(
                AdvanceWatermark.newBuilder().setBlobId(batchBlobIds.getLast() + 1)));
    batchBlobIds.clear();
    batchSections.clear();
  }

  private SwapFiles.Output.Builder createSegment(List<MemberSection> parts) {
    parts.sort(Comparator.comparingLong(part -> part.section().getMinTimeMillis()));
    Map<Long, Long> readingCounts = new HashMap<>();
    parts.forEach(
        part -> readingCounts.merge(part.version(), (long) sectionReadingCount, Long::sum));
    memberCount += readingCounts.size();
    SwapFiles.Output.Builder output =
        catalog.createOutput(readingCounts).clearCopies().addAllCopies(drawCopies());
    output
        .getContentBuilder()
        .setLength((long) parts.size() * sectionReadingCount * BYTES_PER_READING)
        .clearSections();
    int sectionCount = Math.min(SECTION_COUNT, parts.size());
    for (int index = 0; index < sectionCount; index++) {
      int start = index * parts.size() / sectionCount;
      int end = (index + 1) * parts.size() / sectionCount;
      Bounds bounds =
          parts.subList(start, end).stream()
              .map(part -> DatasetSummary.getBounds(part.section()))
              .reduce(Bounds::union)
              .orElseThrow();
      output.getContentBuilder().addSections(createSection(start, end - start, bounds));
    }
    return output;
  }

  /** Returns a section with the chunks of {@code partCount} sections of tiles. */
  private TileSection createSection(int firstPart, int partCount, Bounds bounds) {
    return TileSection.newBuilder()
        .setFirstChunk(firstPart * sectionChunkCount)
        .setChunkCount(partCount * sectionChunkCount)
        .setReadingCount((long) partCount * sectionReadingCount)
        .setBox(PackedBox.pack(bounds))
        .setMinTimeMillis(bounds.minTimeMillis())
        .setMaxTimeMillis(bounds.maxTimeMillis())
        .build();
  }

  private List<BlobCopy> drawCopies() {
    return random
        .ints(1, options.storageNodeCount() + 1)
        .distinct()
        .limit(options.replicaCount())
        .mapToObj(TestCatalog::createCopy)
        .toList();
  }
}
