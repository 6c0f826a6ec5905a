package io.kelvin.coordinator.compaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.CoordinatorMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BatchChooserTest {
  private static final long PERIOD_MILLIS = 1_000;
  private static final long MAX_BATCH_BYTES = 10_000;
  private static final BatchChooser REQUEST = createChooser(Long.MAX_VALUE, Long.MAX_VALUE);

  @Test
  void separatesPeriods() {
    assertEquals(
        List.of(List.of(3L), List.of(4L, 2L), List.of(1L)),
        chooseIds(
            REQUEST,
            createTile(1, 10, 1_000),
            createTile(2, 10, 999),
            createTile(3, 10, -1),
            createTile(4, 10, 0)));
  }

  @Test
  void splitsALargePeriodEvenlyInTime() {
    List<InputFile> tiles =
        LongStream.range(0, 21).mapToObj(id -> createTile(id, 990, 100 - id)).toList();
    List<List<InputFile>> batches = REQUEST.chooseBatches(tiles);
    assertEquals(tiles.reversed(), batches.stream().flatMap(List::stream).toList());
    assertEquals(3, batches.size());
    assertTrue(batches.stream().allMatch(batch -> batch.size() >= 6 && batch.size() <= 8));
  }

  @Test
  void exceedsALimitOnlyWithOneFile() {
    InputFile manyChunks = new InputFile(3, 3, 10, BatchChooser.MAX_CHUNK_COUNT, 0, 0, false, 10);
    assertEquals(
        List.of(List.of(1L), List.of(2L), List.of(3L), List.of(4L)),
        chooseIds(
            REQUEST,
            createTile(1, 10, 0),
            createTile(2, 3 * MAX_BATCH_BYTES, 0),
            manyChunks,
            createTile(4, 10, 0)));
  }

  /** K1024. A swap of all these tiles has 7,500 segments, which exhausted a heap of 64 MiB. */
  @Test
  void limitsTheSegmentsOfABatchOnlyOnASmallHeap() {
    List<InputFile> tiles =
        LongStream.range(0, 6_000)
            .mapToObj(id -> new InputFile(id, id, 100 << 10, 16, 0, 0, false, 100 << 10))
            .toList();
    assertEquals(6, countBatches(tiles, 64 << 20, 80 << 10));
    assertEquals(2, countBatches(tiles, 64 << 20, 128 << 20));
    assertEquals(1, countBatches(tiles, 512 << 20, 80 << 10));
  }

  @Test
  void keepsTheLargestBatchWholeOnTheDefaultHeap() {
    List<InputFile> tiles =
        LongStream.range(0, 15_900)
            .mapToObj(id -> new InputFile(id, id, 1 << 20, 25, 0, 0, false, 1 << 20))
            .toList();
    assertEquals(1, countBatches(tiles, CoordinatorMemory.DEFAULT_HEAP_BYTES, 1));
  }

  @Test
  void waitsUntilAPeriodIsQuietOrOverdue() {
    InputFile[] tiles = {createTile(1, 10, 0), createTile(5, 10, 0), createTile(2, 10, 1_000)};
    assertEquals(List.of(List.of(2L)), chooseIds(createChooser(4, 0), tiles));
    assertEquals(List.of(List.of(1L, 5L), List.of(2L)), chooseIds(createChooser(5, 0), tiles));
    assertEquals(List.of(List.of(1L, 5L)), chooseIds(createChooser(1, 1), tiles));
  }

  @Test
  void rewritesOnlyOverdueSegmentsWithPurgedMembers() {
    assertEquals(
        List.of(List.of(1L)),
        chooseIds(
            createChooser(9, 2),
            new InputFile(1, 2, 10, 1, 0, 7, true, 10),
            new InputFile(2, 2, 10, 1, 0, 7, false, 10),
            new InputFile(3, 3, 10, 1, 0, 8, true, 10)));
  }

  @Test
  void putsAMergedSegmentWithPurgedMembersInOneBatch() {
    assertEquals(
        List.of(List.of(1L, 2L)),
        chooseIds(REQUEST, new InputFile(1, 1, 10, 1, 0, 7, true, 10), createTile(2, 10, 0)));
  }

  @Test
  void boundsWriteAmplificationAndSegmentCountUnderLateTiles() {
    int tileCount = 900;
    long tileLength = 10;
    List<InputFile> files = new ArrayList<>();
    long writtenBytes = 0;
    for (long id = 1; id <= tileCount; id++) {
      files.add(createTile(2 * id, tileLength, 0));
      List<List<InputFile>> batches = REQUEST.chooseBatches(files);
      assertEquals(1, batches.size());
      long length = InputFile.sumLengths(batches.getFirst());
      files.removeAll(batches.getFirst());
      files.add(new InputFile(2 * id + 1, 2 * id + 1, length, 1, 0, id, false, 10));
      writtenBytes += length;
      assertTrue(files.size() <= 1 + Math.log((double) id) / Math.log(2));
    }
    double amplification = (double) writtenBytes / (tileCount * tileLength);
    assertTrue(amplification <= Math.log(tileCount) / Math.log(2), "got " + amplification);
  }

  private static int countBatches(List<InputFile> files, long heapBytes, long segmentBytes) {
    BatchMemory memory = new BatchMemory(new CoordinatorMemory(heapBytes), segmentBytes);
    return new BatchChooser(PERIOD_MILLIS, Long.MAX_VALUE, memory, Long.MAX_VALUE, Long.MAX_VALUE)
        .chooseBatches(files)
        .size();
  }

  private static BatchChooser createChooser(long quietVersion, long overdueVersion) {
    return new BatchChooser(
        PERIOD_MILLIS,
        MAX_BATCH_BYTES,
        new BatchMemory(new CoordinatorMemory(CoordinatorMemory.DEFAULT_HEAP_BYTES), 64 << 20),
        quietVersion,
        overdueVersion);
  }

  private static InputFile createTile(long version, long length, long timeMillis) {
    return new InputFile(version, version, length, 1, timeMillis, 0, false, 10);
  }

  private static List<List<Long>> chooseIds(BatchChooser chooser, InputFile... files) {
    return chooser.chooseBatches(List.of(files)).stream()
        .map(batch -> batch.stream().map(InputFile::blobId).toList())
        .toList();
  }
}
