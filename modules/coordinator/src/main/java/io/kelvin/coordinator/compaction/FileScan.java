package io.kelvin.coordinator.compaction;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Json;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the files of a dataset that a batch can take, in pages between which the event loop runs:
 * the earliest uncompacted tiles, the segments of their periods, and those with purged members.
 */
final class FileScan {
  private static final int MAX_TILE_COUNT = 4 * BatchChooser.MAX_FILE_COUNT;
  private static final int MAX_FILE_COUNT = 2 * MAX_TILE_COUNT;
  private static final int TILE_PAGE_LENGTH = 1024;
  private static final int SEGMENT_PAGE_LENGTH = 128;

  /**
   * A file that is too large for a task even alone.
   *
   * @param maxMemoryBytes the largest node.memory of the compute nodes at that time
   */
  record OversizedFile(long maxMemoryBytes, String reason) {}

  private final CompactionContext context;
  private final LeaderTerm term;
  private final String dataset;
  private final long maxVersion;
  private final Set<Long> unreadableBlobIds;
  private final Map<Long, OversizedFile> oversizedFiles;
  private final List<String> oversizedDescriptions = new ArrayList<>();
  private final List<InputFile> files = new ArrayList<>();
  private final Set<Long> periods = new HashSet<>();
  private int skippedCount;
  private String firstSkippedName = "";

  /** Leaves out the tiles above {@code maxVersion}, and skips the files with the given blob ids. */
  FileScan(
      CompactionContext context,
      String dataset,
      long maxVersion,
      Set<Long> unreadableBlobIds,
      Map<Long, OversizedFile> oversizedFiles) {
    this.oversizedFiles = oversizedFiles;
    this.context = context;
    term = context.term();
    this.dataset = dataset;
    this.maxVersion = maxVersion;
    this.unreadableBlobIds = unreadableBlobIds;
  }

  CompletableFuture<List<InputFile>> listFiles() {
    CompletableFuture<List<InputFile>> result = new CompletableFuture<>();
    schedulePage(result, () -> scanTiles(0, result));
    return result;
  }

  /** Describes the files that need compaction and were skipped, if any. */
  Optional<String> describeSkippedFiles() {
    return skippedCount == 0
        ? Optional.empty()
        : Optional.of(
            "%d files have no readable replica or await classification; the first is %s"
                .formatted(skippedCount, Json.describe(firstSkippedName)));
  }

  /** Describes the files that need compaction and that no compute node can hold, if any. */
  Optional<String> describeOversizedFiles() {
    return oversizedDescriptions.stream()
        .findFirst()
        .map(
            first ->
                "%d files are too large for every compute node; the first is %s"
                    .formatted(oversizedDescriptions.size(), first));
  }

  private void scanTiles(long afterVersion, CompletableFuture<List<InputFile>> result) {
    List<TileRecord> page =
        term.getCatalog().listUncompactedTiles(dataset, afterVersion, TILE_PAGE_LENGTH);
    for (TileRecord tile : page) {
      if (tile.getVersion() > maxVersion) {
        break;
      }
      if (isUsable(tile) && !term.getCatalog().isUnclassified(tile.getBlobId())) {
        files.add(InputFile.of(tile));
        periods.add(files.getLast().getPeriod(context.getOptions().periodMillis()));
      } else {
        skipFile(tile);
      }
    }
    if (!page.isEmpty()
        && page.getLast().getVersion() < maxVersion
        && files.size() < MAX_TILE_COUNT) {
      schedulePage(result, () -> scanTiles(page.getLast().getVersion(), result));
    } else if (files.isEmpty()
        && term.getCatalog().getFileLayout(dataset).getStaleSegmentCount() == 0) {
      result.complete(files);
    } else {
      schedulePage(result, () -> scanSegments(0, result));
    }
  }

  private void scanSegments(long afterBlobId, CompletableFuture<List<InputFile>> result) {
    long periodMillis = context.getOptions().periodMillis();
    Catalog.SegmentPage page =
        term.getCatalog()
            .findSegments(
                dataset,
                afterBlobId,
                timeMillis -> periods.contains(Math.floorDiv(timeMillis, periodMillis)),
                SEGMENT_PAGE_LENGTH);
    for (SegmentRecord segment : page.segments()) {
      InputFile file = InputFile.of(segment);
      TileRecord record = term.getCatalog().findTile(file.blobId()).orElseThrow();
      if (file.hasPurgedMembers() && term.getCatalog().hasUnconfirmedTiles(file.blobId())) {
        continue;
      }
      if (isUsable(record)) {
        files.add(file);
      } else if (file.hasPurgedMembers() && !isLostAndEnded(record)) {
        skipFile(record);
      }
    }
    Long lastBlobId = page.lastBlobId();
    if (lastBlobId == null || files.size() >= MAX_FILE_COUNT) {
      result.complete(files);
    } else {
      schedulePage(result, () -> scanSegments(lastBlobId, result));
    }
  }

  private void schedulePage(CompletableFuture<List<InputFile>> result, Runnable scanPage) {
    term.yieldLoop()
        .thenRun(scanPage)
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }

  private boolean isUsable(TileRecord file) {
    return !unreadableBlobIds.contains(file.getBlobId())
        && !oversizedFiles.containsKey(file.getBlobId())
        && !context.replicaSets().getReplicas(file, Permission.READ).isEmpty();
  }

  /** Such a segment has nothing to rewrite or to restore, and only awaits its tiles' purge. */
  private static boolean isLostAndEnded(TileRecord segment) {
    return segment.getReplicaNodeNumbersCount() == 0 && segment.getEndVersion() != 0;
  }

  private void skipFile(TileRecord file) {
    OversizedFile oversized = oversizedFiles.get(file.getBlobId());
    if (oversized != null) {
      oversizedDescriptions.add(Json.describe(file.getTileId()) + ": " + oversized.reason());
    } else if (skippedCount++ == 0) {
      firstSkippedName = file.getTileId();
    }
  }
}
