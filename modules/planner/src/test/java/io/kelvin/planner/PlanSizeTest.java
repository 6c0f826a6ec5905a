package io.kelvin.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryIdentity;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.StateRef;
import io.kelvin.protocol.proto.TilePage;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PlanSizeTest {
  private static final class RecordingControl implements PlanningControl {
    long maxCheckCount = Long.MAX_VALUE;
    long checkCount;
    long peakBytes;

    @Override
    public void checkCancelled() {
      if (++checkCount > maxCheckCount) {
        throw new CancellationException();
      }
    }

    @Override
    public void reserveBytes(long totalBytes) {
      peakBytes = Math.max(peakBytes, totalBytes);
    }
  }

  private final RecordingControl control = new RecordingControl();

  @Test
  void slicesThatTasksReachAreCharged() {
    Planner planner = planScatteredTiles(1000, 0.005);
    long arrayBytes =
        planner.getDecomposition().tasks().stream()
            .mapToLong(task -> 3L * Integer.BYTES * task.slices().length)
            .sum();

    assertTrue(arrayBytes > 1 << 20);
    assertTrue(control.peakBytes > arrayBytes);
    assertTrue(planner.getDriverBytes() > arrayBytes);
  }

  @Test
  void planLargerThanTheHeapIsRefusedBeforeItsBlocksAreVisited() {
    KelvinException refusal =
        assertThrows(KelvinException.class, () -> planScatteredTiles(60_000, 0.001));

    assertEquals(ErrorCode.REFUSED, refusal.getCode());
    assertEquals(0, control.checkCount);
  }

  @Test
  void distinctOperationsAreChargedToTheDriverAndTheExecutors() {
    String aggregates =
        IntStream.range(0, 64)
            .mapToObj(
                index ->
                    "\"a%d\": {\"op\": \"max\", \"value\": \"%s(sst+%d)\"}"
                        .formatted(index, "-".repeat(15), index))
            .collect(Collectors.joining(", "));
    String json =
        """
        {"dataset": "d", "bbox": [-180, -90, 180, 90], "grid": {"resolution": 30},
         "aggregates": {%s}}
        """
            .formatted(aggregates);
    QuerySpec spec = Fixtures.createGlobalSpec(30, "").toBuilder().setQueryJson(json).build();
    Planner planner =
        Fixtures.planQuery(
            spec,
            Fixtures.createSections(10, Fixtures.drawUniformBoxes()),
            Fixtures.createCluster(2, 256 * Fixtures.MIB));

    // The greatest measured heap of 1,024 operations, when parsed and when also compiled.
    assertTrue(PlanSize.estimateFixedBytes(spec) > 122_000);
    assertTrue(planner.getPlan().sessionBytes() > 606_000);
  }

  @Test
  void plannerEndsWhenItIsCancelled() {
    control.maxCheckCount = 10;
    assertThrows(CancellationException.class, () -> planScatteredTiles(400, 0.01));
  }

  @Test
  void onlyASampleOfManyPassesIsPlaced() {
    Planner planner = planScatteredTiles(100, 0.002);
    long passCount = planner.getPlan().prediction().passCount();
    long taskCount = planner.getDecomposition().tasks().size();

    assertTrue(passCount > 500);
    assertTrue(control.checkCount < 2 * passCount * taskCount);
  }

  @Test
  void acceptedQueryIsPlannedAgainAfterASmallerNodeJoins() {
    Planner first = planScatteredTiles(1, 0.005);
    Decomposition expected = first.getDecomposition();
    List<Member> members =
        Stream.of(256, 256, 8)
            .map(mebibytes -> Fixtures.createComputeNode(mebibytes * Fixtures.MIB))
            .map(info -> Member.newBuilder().setInfo(info).setIsLive(true).build())
            .toList();
    ClusterProfile cluster = new ClusterProfile(members, ClusterState.getDefaultInstance());
    Planner second =
        new Planner(
            first.getModel(), expected.sections(), cluster, expected.shape(), null, control);
    assertEquals(expected.shape(), second.getDecomposition().shape());
  }

  @Test
  void regionAssignmentEndsWhenItIsCancelled() {
    RegionTree regions =
        new RegionTree(Fixtures.createSections(1000, Fixtures.drawUniformBoxes()).getRegions());
    List<Member> nodes = Fixtures.createCluster(3, 256 * Fixtures.MIB).regionNodes;
    control.maxCheckCount = 10;

    assertThrows(
        CancellationException.class, () -> new RegionAssignment(regions, "d", nodes, control));
  }

  @Test
  void partsOfATaskWithFootprintsAreCharged() {
    QuerySpec.Builder spec = Fixtures.createGlobalSpec(1, ", \"footprints\": true").toBuilder();
    spec.addVariablesBuilder().setName(FootprintColumns.MAX_RADIUS_NAME).setMax(0.04);
    PlanShape shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(5)
            .setBlockHeightLog2(5)
            .setStepsPerBlock(1)
            .setTaskReadingCount(100)
            .setTaskBlockCount(1)
            .setSliceReadingCount(1)
            .setSliceBlockCount(1)
            .build();
    SectionTable sections = Fixtures.createSections(1, 200, 2, _ -> Fixtures.createBox(0, 0, 80));
    List<Task> tasks =
        Decomposition.create(QueryModel.create(spec.build()), sections, shape, control).tasks();

    assertTrue(tasks.size() > 1000);
    assertTrue(control.peakBytes >= tasks.size() * PlanSize.BYTES_PER_TASK);
  }

  @Test
  void keptStatesAndRemovedTilesAreCharged() {
    Planner plain = planWithBase(null);
    long plainPeakBytes = control.peakBytes;
    BaseState base = createBase(plain, 0);
    Planner reusing = planWithBase(base);
    assertTrue(reusing.isMostlyReused());
    assertTrue(control.peakBytes > plainPeakBytes);
    int stateCount = plain.getDecomposition().slices().size();
    assertTrue(
        reusing.getDriverBytes()
            >= plain.getDriverBytes() + stateCount * PlanSize.BYTES_PER_KEPT_STATE);

    BaseState shrunkBase = createBase(plain, 100_000);
    assertTrue(shrunkBase.estimateBytes(0) > 100_000 * PlanSize.BYTES_PER_SECTION);
    planWithBase(shrunkBase);
    assertTrue(control.peakBytes > 2 * shrunkBase.estimateBytes(0));
  }

  @Test
  void searchForReusableSlicesEndsWhenItIsCancelled() {
    Planner plain = planWithBase(null);
    BaseState base = createBase(plain, 0);
    control.maxCheckCount = control.checkCount + 10;

    assertThrows(
        CancellationException.class,
        () -> base.findReusableSlices(plain.getModel(), plain.getDecomposition(), control));
  }

  private Planner planWithBase(@Nullable BaseState base) {
    TilePage.Builder page = Fixtures.createPage(1000, 1, 2, Fixtures.drawUniformBoxes());
    page.addAllIsInBase(Collections.nCopies(1000, true));
    return new Planner(
        QueryModel.create(Fixtures.createGlobalSpec(0.05, "")),
        new SectionTable(List.of(Fixtures.addRegions(page, 1, Fixtures.MIN_REGION_COUNT))),
        Fixtures.createCluster(3, 256 * Fixtures.MIB),
        null,
        base,
        control);
  }

  /** Returns a base with the state of every slice of {@code earlier}. */
  private static BaseState createBase(Planner earlier, int removedTileCount) {
    PlanShape shape = earlier.getDecomposition().shape();
    Query query = earlier.getModel().query();
    BaseListing.Builder listing =
        BaseListing.newBuilder()
            .setRemovedTiles(
                Fixtures.addRegions(
                    Fixtures.createPage(removedTileCount, 1, 2, Fixtures.drawUniformBoxes()),
                    1,
                    1));
    listing
        .getRefBuilder()
        .setStartMillis(query.grid().startMillis())
        .setEndMillis(query.grid().endMillis());
    listing
        .getStateBuilder()
        .setTimeJson(QueryIdentity.getTimeJson(query))
        .setEmptyBlocks(TaskSets.encode(new RoaringBitmap()))
        .setBlockWidthLog2(shape.getBlockWidthLog2())
        .setBlockHeightLog2(shape.getBlockHeightLog2())
        .setStepsPerBlock(shape.getStepsPerBlock());
    BaseState base = new BaseState(query, listing.build());
    for (Slice slice : earlier.getDecomposition().slices()) {
      base.addState(
          StateRef.newBuilder()
              .setFirstBlock(slice.firstBlock())
              .setBlockCount(slice.blockCount())
              .build());
    }
    return base;
  }

  private Planner planScatteredTiles(int tileCount, double resolution) {
    Bounds globe = new Bounds(-180, -90, 180, 90, Fixtures.START_MILLIS, Fixtures.START_MILLIS);
    return new Planner(
        QueryModel.create(Fixtures.createGlobalSpec(resolution, "")),
        Fixtures.createSections(tileCount, _ -> globe),
        Fixtures.createCluster(3, 256 * Fixtures.MIB),
        null,
        null,
        control);
  }
}
