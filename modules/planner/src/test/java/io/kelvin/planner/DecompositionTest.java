package io.kelvin.planner;

import static io.kelvin.planner.Fixtures.CHUNK_READINGS;
import static io.kelvin.planner.Fixtures.DAY_MILLIS;
import static io.kelvin.planner.Fixtures.MIB;
import static io.kelvin.planner.Fixtures.START_MILLIS;
import static io.kelvin.planner.Fixtures.createBox;
import static io.kelvin.planner.Fixtures.createCluster;
import static io.kelvin.planner.Fixtures.createSections;
import static io.kelvin.planner.Fixtures.createSpec;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.FootprintColumns;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.protocol.proto.TilePage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DecompositionTest {
  /** Edges are whole degrees, so that many coincide with those of the grid and its blocks. */
  private record Example(QueryModel model, SectionTable sections, PlanShape shape) {
    static Example draw(long seed) {
      SplittableRandom random = new SplittableRandom(seed);
      int west = random.nextInt(-180, 180);
      int span = random.nextBoolean() ? 360 : random.nextInt(1, 360);
      int south = random.nextInt(-90, 60);
      int height = random.nextInt(1, 91 - south);
      int cellsPerDegree = random.nextInt(0, 3);
      String keys =
          """
          "bbox": [%d, %d, %d, %d], "time": ["2026-01-02T00:00:00Z", "2026-01-09T00:00:00Z"],
          "grid": {"width": %d, "height": %d, "time_step": "%s"},
          "strategy": "hybrid", "disabled_optimizations": [%s]"""
              .formatted(
                  span == 360 ? Math.min(west, 0) : west,
                  south,
                  span == 360
                      ? Math.min(west, 0) + 360
                      : west + span - (west + span > 360 ? 360 : 0),
                  south + height,
                  cellsPerDegree > 0 ? cellsPerDegree * span : random.nextInt(1, 300),
                  cellsPerDegree > 0 ? cellsPerDegree * height : random.nextInt(1, 300),
                  random.nextBoolean() ? "P1D" : "P7D",
                  List.of("", "\"task_locality\"", "\"sparse_replicas\"").get(random.nextInt(3)));
      if (seed % 3 == 0) {
        String crs =
            List.of("6931", "3976", "6933", "32601", "3035", "+proj=sinu").get(random.nextInt(6));
        String grid =
            "\"crs\": \"%s\", \"extent\": [-9e6, %d, 9e6, 9e6], \"width\""
                .formatted(crs, random.nextInt(-9_000_000, 8_000_000));
        keys = keys.replace("\"width\"", grid);
      }
      SectionTable sections =
          createSections(random.nextInt(120), random.nextInt(1, 9), 3, _ -> drawBounds(random));
      PlanShape shape =
          PlanShape.newBuilder()
              .setBlockWidthLog2(random.nextInt(2, 8))
              .setBlockHeightLog2(random.nextInt(2, 8))
              .setStepsPerBlock(random.nextInt(1, 4))
              .setTaskReadingCount(1L << random.nextInt(10, 21))
              .setTaskRowCount(1L << random.nextInt(10, 21))
              .setTaskBlockCount(random.nextInt(1, 20))
              .setRegions(random.nextInt(3) == 0 ? ByteString.EMPTY : sections.getRegions())
              .setSliceReadingCount(1L << random.nextInt(10, 24))
              .setSliceBlockCount(random.nextInt(1, 40))
              .build();
      return new Example(QueryModel.create(createSpec(keys)), sections, shape);
    }

    private static Bounds drawBounds(SplittableRandom random) {
      int west = random.nextInt(-180, 180);
      int south = random.nextInt(-90, 91);
      long startMillis = START_MILLIS + random.nextInt(20) * DAY_MILLIS / 2;
      return new Bounds(
          west,
          south,
          west + (random.nextInt(8) == 0 ? 360 : random.nextInt(40)),
          Math.min(90, south + random.nextInt(30)),
          startMillis,
          startMillis + random.nextInt(4) * DAY_MILLIS / 2);
    }

    Decomposition decompose() {
      return Decomposition.create(model, sections, shape, PlanningControl.UNLIMITED);
    }
  }

  @Test
  void pricesTheProjection() {
    String keys = "\"grid\": {\"crs\": %d, \"extent\": [0, 0, 1e6, 1e6], \"resolution\": 1e4}";
    double geographicCost = QueryModel.create(Fixtures.createGlobalSpec(1, "")).decodingCost();
    double polarCost = QueryModel.create(createSpec(keys.formatted(6931))).decodingCost();
    double utmCost = QueryModel.create(createSpec(keys.formatted(32633))).decodingCost();
    assertTrue(geographicCost < polarCost && polarCost < utmCost);
  }

  private static int getTileIndex(Task.ChunkRange range) {
    return (int) range.tile().blobId() - 1;
  }

  @Property(tries = 300)
  void putsEverySelectedChunkInExactlyOneTask(@ForAll long seed) {
    Example example = Example.draw(seed);
    SectionTable sections = example.sections();
    Set<List<Integer>> expected = new HashSet<>();
    for (int tile = 0; tile < sections.getTileCount(); tile++) {
      for (int chunk = 0; chunk < sections.getChunkCount(tile); chunk++) {
        if (example.model().query().intersects(sections.getBounds(tile))) {
          expected.add(List.of(tile, sections.getFirstChunk(tile) + chunk));
        }
      }
    }
    Set<List<Integer>> actual = new HashSet<>();
    for (Task task : example.decompose().tasks()) {
      for (Task.ChunkRange range : task.ranges()) {
        for (int chunk = 0; chunk < range.chunkCount(); chunk++) {
          assertTrue(actual.add(List.of(getTileIndex(range), range.firstChunk() + chunk)));
        }
      }
    }
    assertEquals(expected, actual);
  }

  @Test
  void segmentWithMembersOnBothSidesOfTheBaseIsInTasksOfBothKinds() {
    TilePage.Builder segments = Fixtures.createPage(2, 1, 3, Fixtures.drawUniformBoxes());
    segments.addAllIsInBase(List.of(true, true)).addAllIsBeyondBase(List.of(false, true));
    segments.addAllExcludedCounts(List.of(1, 2)).addAllExcludedVersions(List.of(3L, 4L, 8L));
    TilePage.Builder tile = Fixtures.createPage(1, 1, 3, Fixtures.drawUniformBoxes());
    tile.setBlobIds(0, 3).addIsInBase(false);
    SectionTable sections =
        new SectionTable(
            Stream.of(tile, segments).map(page -> Fixtures.addRegions(page, 1, 1)).toList());
    BaseRef base =
        BaseRef.newBuilder().setStartMillis(Long.MIN_VALUE).setEndMillis(Long.MAX_VALUE).build();
    PlanShape shape = Example.draw(1).shape().toBuilder().clearRegions().setBase(base).build();
    QueryModel model = QueryModel.create(Fixtures.createGlobalSpec(1, ""));

    Set<List<Object>> inputs = new HashSet<>();
    for (Task task : new Example(model, sections, shape).decompose().tasks()) {
      for (Task.ChunkRange range : task.ranges()) {
        inputs.add(List.of(task.kind(), range.tile().blobId(), range.tile().excludedVersions()));
      }
    }
    assertEquals(
        Set.of(
            List.of(TaskKind.TASK_KIND_KEPT, 1L, List.of(3L)),
            List.of(TaskKind.TASK_KIND_KEPT, 2L, List.of(4L, 8L)),
            List.of(TaskKind.TASK_KIND_NEW_TILES, 2L, List.of(4L, 8L)),
            List.of(TaskKind.TASK_KIND_NEW_TILES, 3L, List.of())),
        inputs);
  }

  @Property(tries = 100)
  void recomputationOfAnotherLayoutKeepsThePublishedSlices(@ForAll long seed) {
    Example example = Example.draw(seed);
    Decomposition first = example.decompose();
    List<Integer> blockCounts = first.slices().stream().map(Slice::blockCount).toList();
    PlanShape published =
        first.shape().toBuilder().addAllPublishedSliceBlockCounts(blockCounts).build();
    SectionTable otherFiles = Example.draw(seed + 1).sections();
    Set<Long> recomputationHashes = new HashSet<>(Set.of(first.shape().getRecomputationHash()));
    for (int layoutVersion = 1; layoutVersion <= 2; layoutVersion++) {
      QuerySpec spec = example.model().spec().toBuilder().setLayoutVersion(layoutVersion).build();
      Decomposition second =
          new Example(QueryModel.create(spec), otherFiles, published).decompose();
      assertEquals(blockCounts, second.slices().stream().map(Slice::blockCount).toList());
      assertEquals(first.shape(), second.shape().toBuilder().clearRecomputationHash().build());
      assertTrue(recomputationHashes.add(second.shape().getRecomputationHash()));
      assertTrue(
          second.getLargestSliceBytes() <= published.getSliceBlockCount() * first.blockBytes());
    }
  }

  @Property(tries = 100, seed = "1")
  void putsEveryChunkAndSliceOfFootprintsInOneBoundedTask(@ForAll long seed) {
    Example example = Example.draw(seed);
    QuerySpec.Builder spec = example.model().spec().toBuilder();
    spec.setQueryJson("{\"footprints\": true, " + spec.getQueryJson().substring(1));
    spec.addVariablesBuilder().setName(FootprintColumns.MAX_RADIUS_NAME).setMax(2);
    QueryModel model = QueryModel.create(spec.build());
    SectionTable sections = example.sections();
    Decomposition decomposition =
        Decomposition.create(model, sections, example.shape(), PlanningControl.UNLIMITED);
    int[] firstBlocks = decomposition.slices().stream().mapToInt(Slice::firstBlock).toArray();
    BlockLayout layout = BlockLayouts.create(model.query().grid(), example.shape());

    Map<List<Integer>, BitSet> expected = new HashMap<>();
    for (int tile = 0; tile < sections.getTileCount(); tile++) {
      BitSet slices = new BitSet();
      layout.forEachBlock(
          sections.getBounds(tile),
          block -> {
            int position = Arrays.binarySearch(firstBlocks, block);
            slices.set(position >= 0 ? position : -position - 2);
          });
      for (int chunk = 0; chunk < sections.getChunkCount(tile) && !slices.isEmpty(); chunk++) {
        expected.put(List.of(tile, sections.getFirstChunk(tile) + chunk), slices);
      }
    }
    Map<List<Integer>, BitSet> actual = new HashMap<>();
    for (Task task : decomposition.tasks()) {
      assertTrue(
          task.slices().length == 1
              || Arrays.stream(task.sliceBlockCounts()).sum()
                  <= example.shape().getTaskBlockCount());
      for (Task.ChunkRange range : task.ranges()) {
        for (int chunk = 0; chunk < range.chunkCount(); chunk++) {
          BitSet slices =
              actual.computeIfAbsent(
                  List.of(getTileIndex(range), range.firstChunk() + chunk), _ -> new BitSet());
          for (int slice : task.slices()) {
            assertFalse(slices.get(slice));
            slices.set(slice);
          }
        }
      }
    }
    // A task of several sections has the slices of all of them.
    actual.forEach((chunk, slices) -> slices.and(expected.getOrDefault(chunk, slices)));
    assertEquals(expected, actual);
  }

  @Property(tries = 300)
  void listsExactlyTheSlicesThatTheBoundsOfATaskReach(@ForAll long seed) {
    Example example = Example.draw(seed);
    Decomposition decomposition = example.decompose();
    BlockLayout layout = BlockLayouts.create(example.model().query().grid(), example.shape());
    int[] sliceOfBlock = new int[layout.getBlockCount()];
    int endBlock = 0;
    for (int index = 0; index < decomposition.slices().size(); index++) {
      Slice slice = decomposition.slices().get(index);
      assertEquals(endBlock, slice.firstBlock());
      endBlock += slice.blockCount();
      Arrays.fill(sliceOfBlock, slice.firstBlock(), endBlock, index);
    }
    assertEquals(layout.getBlockCount(), endBlock);

    Set<Integer> touchedBlocks = new HashSet<>();
    for (Task task : decomposition.tasks()) {
      Set<Integer> expected = new TreeSet<>();
      for (Task.ChunkRange range : task.ranges()) {
        Bounds bounds = example.sections().getBounds(getTileIndex(range));
        layout.forEachBlock(bounds, block -> expected.add(sliceOfBlock[block]));
        layout.forEachBlock(bounds, touchedBlocks::add);
      }
      assertEquals(List.copyOf(expected), Arrays.stream(task.slices()).boxed().toList());
      assertTrue(expected.contains(task.centerSlice()));
    }
    assertTrue(decomposition.getDenseBytes() >= touchedBlocks.size() * decomposition.blockBytes());
  }

  @Property(tries = 100)
  void givesTheSameHashOnAnyClusterOnceTheShapeIsFixed(@ForAll long seed) {
    Example example = Example.draw(seed);
    PlanShape shape = example.decompose().shape();
    for (int nodeCount : new int[] {1, 37}) {
      Planner planner =
          new Planner(
              example.model(),
              example.sections(),
              createCluster(nodeCount, 256 * MIB),
              shape,
              null,
              PlanningControl.UNLIMITED);
      assertEquals(shape, planner.getDecomposition().shape());
      assertTrue(planner.getPlan().prediction().seconds() > 0);
    }
  }

  @Property(tries = 300)
  void boundsTheRowsOrTheBlocksOfATask(@ForAll long seed) {
    Example example = Example.draw(seed);
    PlanShape shape = example.shape();
    for (Task task : example.decompose().tasks()) {
      long chunkCount = task.ranges().stream().mapToLong(Task.ChunkRange::chunkCount).sum();
      assertTrue(
          task.readingCount() <= shape.getTaskRowCount() + CHUNK_READINGS
              || Arrays.stream(task.sliceBlockCounts()).sum() <= shape.getTaskBlockCount(),
          task.readingCount() + " readings in " + chunkCount + " chunks");
    }
  }

  @Test
  void planHashCoversTheLimitsThatCutOnlyALaterWindow() {
    QueryModel model = QueryModel.create(Fixtures.createGlobalSpec(1, ""));
    SectionTable firstWindow = createSections(1, _ -> createBox(1, 1, 1));
    SectionTable laterWindow = createSections(100, tile -> createBox(tile, 0, 20));
    PlanShape.Builder shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(3)
            .setBlockHeightLog2(3)
            .setStepsPerBlock(1)
            .setTaskReadingCount(1L << 23)
            .setTaskBlockCount(4)
            .setSliceReadingCount(1L << 24)
            .setSliceBlockCount(4);
    Decomposition first =
        Decomposition.create(
            model, firstWindow, shape.setTaskRowCount(1 << 18).build(), PlanningControl.UNLIMITED);
    Decomposition second =
        Decomposition.create(
            model, firstWindow, shape.setTaskRowCount(1 << 20).build(), PlanningControl.UNLIMITED);

    assertNotEquals(
        first.cutTasks(model, laterWindow, PlanningControl.UNLIMITED).size(),
        second.cutTasks(model, laterWindow, PlanningControl.UNLIMITED).size());
    assertNotEquals(first.shape().getPlanHash(), second.shape().getPlanHash());
  }

  @Test
  void tasksOfOneBoxNestWhateverTheResolutionAndTaskSize() {
    SplittableRandom random = new SplittableRandom(1);
    SectionTable sections =
        createSections(
            20_000,
            _ -> {
              Bounds box = createBox(random.nextDouble(-180, 175), random.nextDouble(-90, 85), 5);
              long millis = START_MILLIS + random.nextLong(14 * DAY_MILLIS);
              return new Bounds(box.west(), box.south(), box.east(), box.north(), millis, millis);
            });
    List<Task> largeTasks = cutSharedTasks(sections, 1, 2_000_000);
    List<Task> smallTasks = cutSharedTasks(sections, 0.05, 300_000);
    Map<Integer, Integer> largeTaskOfTile = new HashMap<>();
    for (int task = 0; task < largeTasks.size(); task++) {
      for (Task.ChunkRange range : largeTasks.get(task).ranges()) {
        largeTaskOfTile.put(getTileIndex(range), task);
      }
    }
    assertTrue(smallTasks.size() > 4 * largeTasks.size());
    RegionTree regions = new RegionTree(sections.getRegions());
    for (Task small : smallTasks) {
      List<Integer> parents =
          small.ranges().stream()
              .map(range -> largeTaskOfTile.get(getTileIndex(range)))
              .distinct()
              .toList();
      assertEquals(1, parents.size());
      // Nested tasks meet only if they run on one node.
      assertEquals(
          regions.findRegion(largeTasks.get(parents.getFirst()).key()),
          regions.findRegion(small.key()));
    }
  }

  private static List<Task> cutSharedTasks(
      SectionTable sections, double resolution, long taskReadingCount) {
    QueryModel model = QueryModel.create(Fixtures.createGlobalSpec(resolution, ""));
    PlanShape.Builder shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(8)
            .setBlockHeightLog2(8)
            .setStepsPerBlock(1)
            .setTaskReadingCount(taskReadingCount)
            .setSliceReadingCount(1L << 24)
            .setSliceBlockCount(4);
    shape.setRegions(sections.getRegions());
    return Decomposition.create(model, sections, shape.build(), PlanningControl.UNLIMITED).tasks();
  }

  @Test
  void spreadsReadingsByOverlapAndDropsThoseOutsideTheGrid() {
    QueryModel model =
        QueryModel.create(createSpec("\"bbox\": [0, 0, 16, 8], \"grid\": {\"resolution\": 1}"));
    SectionTable sections = createSections(1, _ -> createBox(7, 6, 4));
    double[] counts =
        new SectionFootprints(
                sections,
                new BlockLayout(model.query().grid(), 3, 3, 1),
                true,
                PlanShape.getDefaultInstance(),
                PlanningControl.UNLIMITED)
            .getBlockReadingCounts();
    assertArrayEquals(new double[] {CHUNK_READINGS / 8.0, CHUNK_READINGS * 3 / 8.0}, counts, 0.1);
  }
}
