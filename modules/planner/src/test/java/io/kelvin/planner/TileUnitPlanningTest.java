package io.kelvin.planner;

import static io.kelvin.planner.Fixtures.CHUNK_READINGS;
import static io.kelvin.planner.Fixtures.MIB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TileUnitPlanningTest {
  private static final double HARD_DISK_SECONDS = 0.008;
  private static final double PAGE_CACHE_SECONDS = 0.000_02;
  private static final QuerySpec COARSE_SPEC = Fixtures.createGlobalSpec(0.5, "");

  @Test
  void hardDisksAreVisitedOncePerTile() {
    for (double secondsPerRead : new double[] {HARD_DISK_SECONDS, 0}) {
      Planner planner =
          Fixtures.planQuery(COARSE_SPEC, createTiles(100, 8, 30), createCluster(secondsPerRead));

      assertEquals(100, listRanges(planner.getDecomposition()).size());
    }
  }

  @Test
  void fastStorageGetsSmallerTasksInTheRegionsOfTheirUnits() {
    SectionTable tiles = createTiles(10, 8, 30);
    Decomposition decomposition =
        Fixtures.planQuery(COARSE_SPEC, tiles, createCluster(PAGE_CACHE_SECONDS))
            .getDecomposition();

    assertTrue(decomposition.tasks().size() >= 40, "tasks: " + decomposition.tasks().size());
    assertEquals(10, decomposition.tasks().stream().mapToLong(Task::key).distinct().count());
  }

  @Test
  void deviceThatIsFastWhileIdleIsVisitedOncePerTile() {
    Planner planner =
        Fixtures.planQuery(COARSE_SPEC, createTiles(100, 8, 30), createCluster(0.000_2));
    assertEquals(100, listRanges(planner.getDecomposition()).size());
  }

  @Test
  void unitIsCutByTheReadingsThatTheBoxSelects() {
    SectionTable tile = Fixtures.createTiles(1, 12, _ -> Fixtures.createBox(0, 0, 40));
    long wholeCount = getUnitReadingCount(tile, "10.001, 10.001, 29.999, 29.999");
    assertTrue(getUnitReadingCount(tile, "19, 19, 21, 21") > 1.5 * (double) wholeCount);
  }

  private static long getUnitReadingCount(SectionTable sections, String box) {
    QuerySpec spec =
        Fixtures.createSpec("\"bbox\": [" + box + "], \"grid\": {\"width\": 20, \"height\": 20}");
    return ShapeChooser.chooseShape(
            QueryModel.create(spec), sections, createCluster(HARD_DISK_SECONDS))
        .getUnitReadingCount();
  }

  @Test
  void unitThatExceedsTheTaskPoolIsCutIntoEqualParts() {
    Planner planner =
        Fixtures.planQuery(COARSE_SPEC, createTiles(100, 64, 30), createCluster(HARD_DISK_SECONDS));
    double maxBytes = new MemoryBudget(256 * MIB).getTaskPoolBytes() * 3.0 / 8 / 2;

    for (Task.ChunkRange range : listRanges(planner.getDecomposition())) {
      double bytes =
          planner.getModel().storedBytesPerReading() * range.chunkCount() * CHUNK_READINGS;
      assertTrue(bytes <= maxBytes && bytes > maxBytes / 2, "bytes: " + bytes);
    }
  }

  @Test
  void largeMergeIsAcceptedOnlyToSaveReadsOfHardDisks() {
    QuerySpec spec = Fixtures.createGlobalSpec(0.08, "");
    SectionTable tiles = createTiles(400, 4, 120);
    Planner cold = Fixtures.planQuery(spec, tiles, createCluster(HARD_DISK_SECONDS));
    Planner warm = Fixtures.planQuery(spec, tiles, createCluster(PAGE_CACHE_SECONDS));

    assertEquals("tile_units", cold.explain().get("task_input"));
    assertEquals("sections", warm.explain().get("task_input"));
    assertTrue(
        2 * warm.getPlan().prediction().bytesMerged() < cold.getPlan().prediction().bytesMerged());
  }

  @Test
  void replacementDriverKeepsTheTasksWhenTheDisksChange() {
    SectionTable tiles = createTiles(400, 4, 120);
    QueryModel model = QueryModel.create(Fixtures.createGlobalSpec(0.08, ""));
    PlanShape shape =
        Fixtures.planQuery(model.spec(), tiles, createCluster(HARD_DISK_SECONDS))
            .getDecomposition()
            .shape();
    ClusterProfile warm = createCluster(PAGE_CACHE_SECONDS);
    Planner second = new Planner(model, tiles, warm, shape, null, PlanningControl.UNLIMITED);
    PlanShape otherShape =
        shape.toBuilder().setUnitReadingCount(shape.getUnitReadingCount() + 1).build();

    assertEquals(shape, second.getDecomposition().shape());
    assertNotEquals(
        shape.getPlanHash(),
        Decomposition.create(model, tiles, otherShape, PlanningControl.UNLIMITED)
            .shape()
            .getPlanHash());
  }

  @Test
  void unitThatIsNotCombinedFitsInAContribution() {
    QuerySpec spec =
        Fixtures.createGlobalSpec(
            0.5, ", \"strategy\": \"replicated\", \"disabled_optimizations\": [\"combining\"]");
    Decomposition decomposition =
        Fixtures.planQuery(spec, createTiles(100, 8, 30), createCluster(HARD_DISK_SECONDS))
            .getDecomposition();

    for (Task task : decomposition.tasks()) {
      assertTrue(task.readingCount() <= decomposition.shape().getTaskRowCount() + CHUNK_READINGS);
    }
  }

  @Property(tries = 200)
  void putsEveryChunkInOneTaskAndMarksThoseThatExceedTheBuffers(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int chunksPerSection = random.nextInt(1, 12);
    SectionTable tiles =
        createTiles(random.nextInt(1, 40), chunksPerSection, random.nextInt(1, 90));
    PlanShape shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(random.nextInt(2, 8))
            .setBlockHeightLog2(random.nextInt(2, 8))
            .setStepsPerBlock(1)
            .setTaskReadingCount(1L << random.nextInt(10, 24))
            .setUnitReadingCount(random.nextLong(1, 1L << random.nextInt(10, 24)))
            .setTaskRowCount(1L << random.nextInt(10, 21))
            .setTaskBlockCount(random.nextInt(1, 20))
            .setRegions(tiles.getRegions())
            .setSliceReadingCount(1L << random.nextInt(10, 24))
            .setSliceBlockCount(random.nextInt(1, 40))
            .build();
    Decomposition decomposition =
        Decomposition.create(
            QueryModel.create(COARSE_SPEC), tiles, shape, PlanningControl.UNLIMITED);

    Set<List<Long>> chunks = new HashSet<>();
    for (Task.ChunkRange range : listRanges(decomposition)) {
      assertTrue((range.chunkCount() - 1L) * CHUNK_READINGS < shape.getUnitReadingCount());
      assertTrue(range.firstChunk() + range.chunkCount() <= 16 * chunksPerSection);
      for (long chunk = 0; chunk < range.chunkCount(); chunk++) {
        assertTrue(chunks.add(List.of(range.tile().blobId(), range.firstChunk() + chunk)));
      }
    }
    assertEquals(tiles.getSectionCount() * chunksPerSection, chunks.size());
    for (Task task : decomposition.tasks()) {
      Map<Long, Integer> chunkCountsByTile =
          task.ranges().stream()
              .collect(
                  Collectors.toMap(range -> range.tile().blobId(), Task.ChunkRange::chunkCount));
      long rowCount =
          chunkCountsByTile.values().stream()
              .mapToLong(count -> (long) count * CHUNK_READINGS)
              .sum();
      assertEquals(
          rowCount > shape.getTaskRowCount()
              && Arrays.stream(task.sliceBlockCounts()).sum() > shape.getTaskBlockCount(),
          task.exceedsBuffers());
      assertTrue(!task.exceedsBuffers() || chunkCountsByTile.size() == 1);
    }
  }

  private static List<Task.ChunkRange> listRanges(Decomposition decomposition) {
    return decomposition.tasks().stream().flatMap(task -> task.ranges().stream()).toList();
  }

  private static SectionTable createTiles(int count, int chunksPerSection, double degrees) {
    SplittableRandom random = new SplittableRandom(1);
    return Fixtures.createTiles(
        count,
        chunksPerSection,
        _ ->
            Fixtures.createBox(
                random.nextDouble(-180, 180 - degrees),
                random.nextDouble(-90, 90 - degrees),
                degrees));
  }

  private static ClusterProfile createCluster(double secondsPerDiskRead) {
    return Fixtures.createCluster(
        20,
        256 * MIB,
        Fixtures.SPEED.toBuilder().setSecondsPerDiskRead(secondsPerDiskRead).build(),
        ClusterState.getDefaultInstance());
  }
}
