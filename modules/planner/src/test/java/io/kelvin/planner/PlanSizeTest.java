package io.kelvin.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
        new Planner(first.getModel(), expected.sections(), cluster, expected.shape(), control);
    assertEquals(expected.shape(), second.getDecomposition().shape());
  }

  private Planner planScatteredTiles(int tileCount, double resolution) {
    Bounds globe = new Bounds(-180, -90, 180, 90, Fixtures.START_MILLIS, Fixtures.START_MILLIS);
    return new Planner(
        QueryModel.create(Fixtures.createGlobalSpec(resolution, "")),
        Fixtures.createSections(tileCount, _ -> globe),
        Fixtures.createCluster(3, 256 * Fixtures.MIB),
        null,
        control);
  }
}
