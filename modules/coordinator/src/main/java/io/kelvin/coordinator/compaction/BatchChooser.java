package io.kelvin.coordinator.compaction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Divides the files of a dataset that are due into disjoint batches. A pure function.
 *
 * @param maxBatchBytes is exceeded only by a batch of one file
 * @param memory its limit too is exceeded only by a batch of one file
 * @param quietVersion a period's tiles are due if none is later than this version
 * @param overdueVersion or if one is this old; so is a segment of this age with purged members
 */
record BatchChooser(
    long periodMillis,
    long maxBatchBytes,
    BatchMemory memory,
    long quietVersion,
    long overdueVersion) {
  /** Bounds the plan, and the swap: that has at most one member of 10 bytes for each chunk. */
  static final int MAX_CHUNK_COUNT = 400_000;

  static final int MAX_FILE_COUNT = 16_384;

  /**
   * Late tiles are merged with the segments of an earlier compaction that are up to this many times
   * their size. Each rewrite thus puts a chunk in a batch that is 1.5 times as large or more.
   */
  private static final int MAX_MERGE_RATIO = 2;

  private static final Comparator<InputFile> TIME_ORDER =
      Comparator.comparingLong(InputFile::timeMillis).thenComparingLong(InputFile::blobId);

  /** Returns the batches in the order of their periods. */
  List<List<InputFile>> chooseBatches(List<InputFile> files) {
    List<List<InputFile>> batches = new ArrayList<>();
    for (List<InputFile> period : groupFiles(files, file -> file.getPeriod(periodMillis))) {
      List<InputFile> tiles = period.stream().filter(file -> !file.isSegment()).toList();
      List<InputFile> segments = new ArrayList<>(period);
      segments.removeIf(file -> !file.isSegment());
      if (!tiles.isEmpty() && areTilesDue(tiles)) {
        batches.addAll(splitEvenly(mergeSmallCompactions(tiles, segments)));
      }
      segments.removeIf(file -> !file.hasPurgedMembers() || file.version() > overdueVersion);
      batches.addAll(splitEvenly(segments));
    }
    return batches;
  }

  private boolean areTilesDue(List<InputFile> tiles) {
    return tiles.stream().allMatch(tile -> tile.version() <= quietVersion)
        || tiles.stream().anyMatch(tile -> tile.version() <= overdueVersion);
  }

  /** Returns {@code tiles} with some of {@code segments}, which it removes from that list. */
  private List<InputFile> mergeSmallCompactions(List<InputFile> tiles, List<InputFile> segments) {
    List<InputFile> batch = new ArrayList<>(tiles);
    List<List<InputFile>> compactions = groupFiles(segments, InputFile::compactionId);
    compactions.sort(Comparator.comparingLong(InputFile::sumLengths));
    for (List<InputFile> compaction : compactions) {
      if (InputFile.sumLengths(compaction) > MAX_MERGE_RATIO * InputFile.sumLengths(batch)
          || sumLoads(batch) + sumLoads(compaction) > 1) {
        break;
      }
      batch.addAll(compaction);
      segments.removeIf(file -> file.compactionId() == compaction.getFirst().compactionId());
    }
    return batch;
  }

  /** Cuts in time, into nearly equal batches, so that none has only a remainder. */
  private List<List<InputFile>> splitEvenly(List<InputFile> files) {
    List<InputFile> sorted = files.stream().sorted(TIME_ORDER).toList();
    List<List<InputFile>> batches = new ArrayList<>();
    double remainingLoad = sumLoads(sorted);
    for (int start = 0; start < sorted.size(); ) {
      double targetLoad = remainingLoad <= 1 ? 1 : remainingLoad / Math.ceil(remainingLoad);
      double load = getLoad(sorted.get(start));
      int end = start + 1;
      while (end < sorted.size() && load < targetLoad && load + getLoad(sorted.get(end)) <= 1) {
        load += getLoad(sorted.get(end++));
      }
      batches.add(List.copyOf(sorted.subList(start, end)));
      remainingLoad -= load;
      start = end;
    }
    return batches;
  }

  private double sumLoads(List<InputFile> files) {
    return files.stream().mapToDouble(this::getLoad).sum();
  }

  /** Returns the file's share of the limit of a batch that it takes most of. */
  private double getLoad(InputFile file) {
    return Math.max(
        Math.max((double) file.length() / maxBatchBytes, memory.getLoad(file)),
        Math.max((double) file.chunkCount() / MAX_CHUNK_COUNT, 1.0 / MAX_FILE_COUNT));
  }

  private static List<List<InputFile>> groupFiles(
      List<InputFile> files, Function<InputFile, Long> getKey) {
    return new ArrayList<>(
        files.stream()
            .collect(Collectors.groupingBy(getKey, TreeMap::new, Collectors.toList()))
            .values());
  }
}
