package io.kelvin.executor.partial;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.PartialInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PartialTableTest {
  private static final long SESSION_ID = 100;
  private static final int TASK = 5;

  private final QueryLayout layout = TestLayouts.createCountLayout();
  private final long sliceBytes = layout.getBlockBytes();
  private final AccumulatorPool pool = new AccumulatorPool(1 << 20, Path.of("unused"));
  private final PartialTable table =
      new PartialTable(layout, pool.openAccount(2 * sliceBytes, 2 * sliceBytes));
  private final SlicePartial partial;

  PartialTableTest() {
    table.beginSession(SESSION_ID);
    partial = table.findPartial(0, 101);
  }

  @Test
  void duplicateWaitsForTheFirstUpdateAndIsThenDropped() {
    assertEquals(List.of(partial), beginWrite(TASK, partial).resultNow());
    CompletableFuture<List<SlicePartial>> duplicate = beginWrite(TASK, partial);
    assertFalse(duplicate.isDone());
    table.endWrite(TASK, List.of(partial), null);
    assertEquals(List.of(), duplicate.resultNow());
  }

  @Test
  void readersAndWritersExcludeEachOther() {
    beginWrite(TASK, partial);
    CompletableFuture<Boolean> job = new CompletableFuture<>();
    List<RoaringBitmap> seenCoverages = new ArrayList<>();
    table.read(
        partial,
        () -> {
          seenCoverages.add(partial.coverage.clone());
          return job;
        });
    assertEquals(List.of(), seenCoverages);
    table.endWrite(TASK, List.of(partial), null);
    assertEquals(List.of(RoaringBitmap.bitmapOf(TASK)), seenCoverages);

    CompletableFuture<List<SlicePartial>> laterWrite = beginWrite(TASK + 1, partial);
    assertFalse(laterWrite.isDone());
    job.complete(true);
    assertEquals(List.of(partial), laterWrite.resultNow());
  }

  @Test
  void updateThatFailedMidwayMakesThePartialUnreadable() {
    KelvinException failure = new KelvinException(ErrorCode.DISK_FULL, "cannot spill");
    beginWrite(TASK, partial);
    table.endWrite(TASK, List.of(partial), failure);
    assertSame(
        failure, table.read(partial, () -> CompletableFuture.completedFuture(true)).exceptionNow());
    assertSame(failure, beginWrite(TASK, partial).exceptionNow());
  }

  @Test
  void lateMessageCannotReviveAPartial() {
    table.releasePartial(0, 101);
    assertNull(table.findPartial(0, 101));
    table.releasePartial(1, 105);
    assertNull(table.findPartial(1, 105), "the release overtook the first contribution");
    assertNull(table.findPartial(2, SESSION_ID - 1), "the id is from an earlier session");
    assertNotNull(table.findPartial(0, 106));
  }

  @Test
  void newSessionLearnsOfRunningUpdatesWithoutWaiting() {
    beginWrite(TASK, partial);
    table.endWrite(TASK, List.of(partial), null);
    beginWrite(TASK + 1, partial);
    table.findPartial(1, 102);
    List<PartialInfo> infos = table.beginSession(200).getPartialsList();
    assertEquals(1, infos.size(), "an empty partial is not adopted");
    assertEquals(RoaringBitmap.bitmapOf(TASK), TaskSets.decode(infos.getFirst().getCoverage()));
    assertEquals(
        RoaringBitmap.bitmapOf(TASK + 1), TaskSets.decode(infos.getFirst().getWritingTasks()));
  }

  @Test
  void releasedPartialIsChargedBesideNewOnesUntilItsUpdateEnds() {
    beginWrite(TASK, partial);
    partial.getOrCreateBlock(0).update(_ -> {});
    table.releasePartial(0, 101);
    for (int slice = 1; slice <= 2; slice++) {
      SlicePartial later = table.findPartial(slice, 101 + slice);
      beginWrite(TASK, later);
      later.getOrCreateBlock(slice).update(_ -> {});
    }
    assertEquals(3 * sliceBytes, pool.getReservedBytes());
    table.endWrite(TASK, List.of(partial), null);
    assertEquals(2 * sliceBytes, pool.getReservedBytes());
  }

  @Test
  void failedPartialIsNotAdopted() {
    beginWrite(TASK, partial);
    table.endWrite(TASK, List.of(partial), new KelvinException(ErrorCode.DISK_FULL, "no space"));
    assertEquals(List.of(), table.beginSession(200).getPartialsList());
  }

  @Test
  void closedTableKeepsTheMemoryOfARunningUpdate() {
    beginWrite(TASK, partial);
    partial.getOrCreateBlock(0).update(_ -> {});
    table.close();
    assertEquals(sliceBytes, pool.getReservedBytes());
    table.endWrite(TASK, List.of(partial), null);
    assertEquals(0, pool.getReservedBytes());
  }

  private CompletableFuture<List<SlicePartial>> beginWrite(int task, SlicePartial target) {
    return table.beginWrite(task, List.of(target), () -> {});
  }
}
