package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.placement.ReplicaClassifier;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Counts the tiles in the files that {@link ReplicaCensus} finds defective. A segment has many
 * tiles, and a tile can be in many segments, so that takes a pass over those files.
 */
public final class DefectiveTileCounter {
  public record Counts(long underReplicatedCount, long unavailableCount, long misplacedCount) {
    static final Counts ZERO = new Counts(0, 0, 0);
  }

  /** A request waits this long for a pass, and then gets the counts of the previous one. */
  private static final long MAX_WAIT_MILLIS = 250;

  /** A longer pass is followed by a pause of this multiple of its duration. */
  private static final int PAUSE_RATIO = 4;

  private static final int MAX_TILE_COUNT_PER_STEP = 50_000;

  /** The tiles of one kind of defect. */
  private static final class Tally {
    private final VersionSet versions = new VersionSet();
    private long tileCount;

    /** Files of deleted datasets without a recorded replica, which the census counts. */
    private long ignoredFileCount;

    void addTile(long version) {
      tileCount += versions.addVersion(version) ? 1 : 0;
    }

    /** A count of 0 permits an operator's next step, so it never rests on the pass alone. */
    long getCount(long fileCount) {
      return fileCount <= ignoredFileCount ? 0 : Math.max(1, tileCount);
    }
  }

  private record Pass(
      ReplicaClassifier classifier, Tally underReplicated, Tally unavailable, Tally misplaced) {}

  private final LeaderTerm term;
  private final ReplicaSets replicaSets;
  private CompletableFuture<Counts> latestPass = CompletableFuture.completedFuture(Counts.ZERO);
  private Counts previousCounts = Counts.ZERO;
  private long nextPassMillis = Long.MIN_VALUE;

  DefectiveTileCounter(LeaderTerm term, ReplicaSets replicaSets) {
    this.term = term;
    this.replicaSets = replicaSets;
  }

  /** Completes on the event loop, within {@link #MAX_WAIT_MILLIS}. */
  public CompletableFuture<Counts> countTiles() {
    ReplicaCensus census = replicaSets.takeCensus();
    Counts fileCounts = countFiles(census);
    if (fileCounts.equals(Counts.ZERO)) {
      previousCounts = Counts.ZERO;
      return CompletableFuture.completedFuture(Counts.ZERO);
    }
    if (term.getMillis() < nextPassMillis) {
      return CompletableFuture.completedFuture(estimateCounts());
    }
    if (latestPass.isDone()) {
      latestPass = runPass(census.getClassifier(), fileCounts);
    }
    CompletableFuture<Counts> result = new CompletableFuture<>();
    latestPass.thenAccept(result::complete);
    term.getLoop()
        .schedule(
            MAX_WAIT_MILLIS,
            () -> {
              if (!result.isDone()) {
                result.complete(estimateCounts());
              }
            });
    return result;
  }

  private Counts estimateCounts() {
    Counts files = countFiles(replicaSets.takeCensus());
    return new Counts(
        estimateCount(files.underReplicatedCount, previousCounts.underReplicatedCount),
        estimateCount(files.unavailableCount, previousCounts.unavailableCount),
        estimateCount(files.misplacedCount, previousCounts.misplacedCount));
  }

  private static long estimateCount(long fileCount, long previousTileCount) {
    return fileCount == 0 || previousTileCount == 0 ? fileCount : previousTileCount;
  }

  private static Counts countFiles(ReplicaCensus census) {
    return new Counts(
        census.getUnderReplicatedCount(), census.getUnavailableCount(), census.getMisplacedCount());
  }

  private CompletableFuture<Counts> runPass(ReplicaClassifier classifier, Counts fileCounts) {
    long startMillis = term.getMillis();
    Pass pass = new Pass(classifier, new Tally(), new Tally(), new Tally());
    return replicaSets
        .scanTiles(
            term.getCatalog().scanTiles(replicas -> isDefective(classifier, replicas)),
            ReplicaSets.DECODED_BATCH_SIZE,
            files -> addFiles(pass, files.iterator()))
        .thenApply(
            _ -> {
              long durationMillis = term.getMillis() - startMillis;
              if (durationMillis >= MAX_WAIT_MILLIS) {
                nextPassMillis = term.getMillis() + PAUSE_RATIO * durationMillis;
              }
              previousCounts =
                  new Counts(
                      pass.underReplicated.getCount(fileCounts.underReplicatedCount),
                      pass.unavailable.getCount(fileCounts.unavailableCount),
                      pass.misplaced.getCount(fileCounts.misplacedCount));
              return fileCounts.equals(countFiles(replicaSets.takeCensus()))
                  ? previousCounts
                  : estimateCounts();
            });
  }

  private static boolean isDefective(ReplicaClassifier classifier, int[] replicas) {
    return !classifier.hasFullCount(replicas)
        || (classifier.classify(replicas) != ReplicaHealth.HEALTHY
            && !classifier.hasFullSpread(replicas));
  }

  private CompletableFuture<?> addFiles(Pass pass, Iterator<TileRecord> files) {
    for (int tileCount = 0; files.hasNext(); tileCount += addFile(pass, files.next())) {
      if (tileCount >= MAX_TILE_COUNT_PER_STEP) {
        return term.yieldLoop().thenCompose(_ -> addFiles(pass, files));
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the number of the file's tiles. Like the census, it omits the ended ones if the file
   * has no recorded replica.
   */
  private int addFile(Pass pass, TileRecord file) {
    Catalog catalog = term.getCatalog();
    int[] replicas = ReplicaSets.getNodeNumbers(file);
    SegmentRecord segment = catalog.findSegment(file.getBlobId()).orElse(null);
    long[] versions =
        segment == null
            ? listVersions(file, replicas.length > 0)
            : listVersions(segment, replicas.length > 0);
    if (replicas.length == 0 && versions.length > 0 && isDeleted(catalog, file.getDataset())) {
      pass.underReplicated.ignoredFileCount++;
      pass.unavailable.ignoredFileCount++;
      return versions.length;
    }
    boolean isAvailable = pass.classifier.isAvailable(replicas);
    Tally tally = pass.classifier.hasFullCount(replicas) ? pass.misplaced : pass.underReplicated;
    for (long version : versions) {
      tally.addTile(version);
      if (!isAvailable) {
        pass.unavailable.addTile(version);
      }
    }
    return versions.length;
  }

  private static long[] listVersions(TileRecord tile, boolean includesEnded) {
    return includesEnded || (tile.getEndVersion() == 0 && !tile.getIsCompacted())
        ? new long[] {tile.getVersion()}
        : new long[0];
  }

  private static long[] listVersions(SegmentRecord segment, boolean includesEnded) {
    return IntStream.range(0, segment.getMemberEndVersionsCount())
        .filter(
            index ->
                includesEnded
                    ? segment.getMemberEndVersions(index) != 0
                    : segment.getRetiredVersion() == 0
                        && segment.getMemberEndVersions(index) == Long.MAX_VALUE)
        .mapToLong(segment.getContent()::getMemberVersions)
        .toArray();
  }

  /** The tiles of a deleted dataset stay live until they are purged, so that it can be restored. */
  static boolean isDeleted(Catalog catalog, String dataset) {
    return catalog
        .findDataset(dataset)
        .filter(record -> record.getDeletedVersion() != 0)
        .isPresent();
  }
}
