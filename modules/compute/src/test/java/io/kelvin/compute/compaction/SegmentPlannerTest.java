package io.kelvin.compute.compaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.CompactionPlan;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentPlan;
import io.kelvin.protocol.proto.SegmentShape;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SegmentPlannerTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long START_MILLIS = 20_000 * DAY_MILLIS;
  private static final int DAY_COUNT = 16;
  private static final int CHUNKS_PER_DAY = 64;
  private static final int CHUNK_LENGTH = 100;

  @Test
  void usesEachChunkOnceInSegmentsOfNearlyEqualSize() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rowCount = random.nextInt(1, 3_000);
      ChunkTable chunks = new ChunkTable(rowCount);
      long totalBytes = 0;
      for (int row = 0; row < rowCount; row++) {
        int length = random.nextInt(1, CHUNK_LENGTH);
        // Few distinct positions cause ties.
        Bounds bounds =
            createBounds(random.nextInt(-180, 180), random.nextInt(-2, 2), 30, random.nextInt(3));
        chunks.addChunk(row / CHUNKS_PER_DAY, row % CHUNKS_PER_DAY, length, length, bounds);
        totalBytes += length;
      }
      long segmentBytes = random.nextLong(1, 10_000);
      SegmentShape shape =
          createShape(20, DAY_MILLIS).toBuilder()
              .setSegmentBytes(segmentBytes)
              .setTaskBytes(random.nextLong(1, 40_000))
              .build();

      CompactionPlan plan = SegmentPlanner.planSegments(chunks, shape);

      assertEquals(plan, SegmentPlanner.planSegments(chunks, shape));
      List<SegmentPlan> segments = listSegments(plan);
      assertEquals(
          IntStream.range(0, rowCount).boxed().toList(),
          segments.stream().flatMap(segment -> listRows(segment).stream()).sorted().toList());
      assertEquals(totalBytes, segments.stream().mapToLong(SegmentPlan::getInputBytes).sum());
      assertTrue(segments.size() <= Math.ceilDiv(totalBytes, segmentBytes));
      for (SegmentPlan segment : segments) {
        assertTrue(segment.getInputBytes() <= segmentBytes + 2 * CHUNK_LENGTH, "seed " + seed);
      }
      for (SegmentGroup group : plan.getGroupsList()) {
        long bytes = group.getSegmentsList().stream().mapToLong(SegmentPlan::getInputBytes).sum();
        assertTrue(group.getSegmentsCount() == 1 || bytes <= shape.getTaskBytes());
      }
    }
  }

  @Test
  void cutsInSpaceForSmallBoxesOverLongTimes() {
    List<SegmentPlan> segments = planDays(createShape(2, 1000 * DAY_MILLIS), this::createGridCell);
    assertEquals(DAY_COUNT, segments.size());
    for (SegmentPlan segment : segments) {
      assertEquals(DAY_COUNT, segment.getInputIndicesList().stream().distinct().count());
    }
  }

  @Test
  void cutsInTimeForTheGlobeOverShortTimes() {
    assertOneDayPerSegment(planDays(createShape(360, 1_000), this::createGridCell));
  }

  @Test
  void cutsInTimeWhereChunksAreWiderThanTheirDistances() {
    assertOneDayPerSegment(
        planDays(
            createShape(2, 100 * DAY_MILLIS),
            (day, chunk) -> createBounds(-170 + chunk / 100.0, -40 + chunk / 100.0, 80, day)));
  }

  @Test
  void boundsSegmentsByWeightAndReportsLengths() {
    ChunkTable chunks = new ChunkTable(8);
    for (int chunk = 0; chunk < 8; chunk++) {
      chunks.addChunk(0, chunk, 1, CHUNKS_PER_DAY * CHUNK_LENGTH / 2, createGridCell(0, chunk));
    }
    assertEquals(
        List.of(2L, 2L, 2L, 2L),
        listSegments(SegmentPlanner.planSegments(chunks, createShape(2, 1))).stream()
            .map(SegmentPlan::getInputBytes)
            .toList());
  }

  @Test
  void plansNoSegmentWithoutChunks() {
    assertEquals(
        0, SegmentPlanner.planSegments(new ChunkTable(4), createShape(2, 1)).getGroupsCount());
  }

  private static void assertOneDayPerSegment(List<SegmentPlan> segments) {
    assertEquals(DAY_COUNT, segments.size());
    for (SegmentPlan segment : segments) {
      assertEquals(List.of(CHUNKS_PER_DAY), segment.getChunkCountsList());
    }
  }

  /** Each input is one day. */
  private static List<SegmentPlan> planDays(
      SegmentShape shape, BiFunction<Integer, Integer, Bounds> getBounds) {
    ChunkTable chunks = new ChunkTable(DAY_COUNT * CHUNKS_PER_DAY);
    for (int day = 0; day < DAY_COUNT; day++) {
      for (int chunk = 0; chunk < CHUNKS_PER_DAY; chunk++) {
        chunks.addChunk(day, chunk, CHUNK_LENGTH, CHUNK_LENGTH, getBounds.apply(day, chunk));
      }
    }
    return listSegments(SegmentPlanner.planSegments(chunks, shape));
  }

  private Bounds createGridCell(int day, int chunk) {
    int row = chunk / 8;
    return createBounds(chunk % 8 * 10 - 40, row * 10 - 40, 10, day);
  }

  private static Bounds createBounds(double west, double south, double degrees, int day) {
    long millis = START_MILLIS + day * DAY_MILLIS;
    return new Bounds(west, south, west + degrees, south + degrees, millis, millis + DAY_MILLIS);
  }

  private static SegmentShape createShape(double queryDegrees, long queryMillis) {
    return SegmentShape.newBuilder()
        .setSegmentBytes(CHUNKS_PER_DAY * CHUNK_LENGTH)
        .setTaskBytes(4 * CHUNKS_PER_DAY * CHUNK_LENGTH)
        .setQueryDegrees(queryDegrees)
        .setQueryMillis(queryMillis)
        .build();
  }

  private static List<SegmentPlan> listSegments(CompactionPlan plan) {
    return plan.getGroupsList().stream()
        .flatMap(group -> group.getSegmentsList().stream())
        .toList();
  }

  private static List<Integer> listRows(SegmentPlan segment) {
    List<Integer> rows = new ArrayList<>();
    for (int range = 0; range < segment.getInputIndicesCount(); range++) {
      int start = segment.getInputIndices(range) * CHUNKS_PER_DAY + segment.getFirstChunks(range);
      IntStream.range(start, start + segment.getChunkCounts(range)).forEach(rows::add);
    }
    return rows;
  }
}
