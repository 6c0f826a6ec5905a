package io.kelvin.executor.partial;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccumulatorPoolTest {
  private final AccumulatorPool pool = new AccumulatorPool(8_000, Path.of("unused"));

  @Test
  void listenerLearnsOfEachChangeOfTheMemoryInUse() {
    List<Long> unusedBytes = new ArrayList<>();
    pool.watchUnusedBytes(unusedBytes::add);
    AccumulatorPool.Account account = pool.openAccount(5_000, 3_000, 100);
    account.addDenseBytes(2_000);
    assertTrue(account.tryReserve(500));
    assertTrue(pool.tryBorrowBytes(1_000));
    pool.returnBytes(1_000);
    account.close();
    account.close();
    account.release(500);
    account.addDenseBytes(-2_000);
    assertEquals(
        List.of(6_000L, 5_900L, 3_900L, 3_400L, 2_400L, 3_400L, 3_500L, 3_500L, 4_000L, 6_000L),
        unusedBytes);
  }

  @Test
  void refusalStatesTheNeededAndAvailableBytes() {
    pool.openAccount(5_000, 5_000);
    KelvinException refusal =
        assertThrows(KelvinException.class, () -> pool.openAccount(3_001, 3_001));
    assertEquals(ErrorCode.REFUSED, refusal.getCode());
    assertEquals("the query needs 3001 bytes, and 3000 are available", refusal.getMessage());
  }

  @Test
  void bulkStateLeavesRoomForOtherStateAndOtherQueries() {
    AccumulatorPool.Account account = pool.openAccount(1_000, 500);
    fillWithBulkState(account);
    assertEquals(3_000, pool.getReservedBytes());
    assertTrue(account.tryReserve(1_000));
    assertFalse(account.tryReserve(1));
    assertEquals(4_000, pool.openAccount(4_000, 4_000).getReservedBytes());
  }

  @Test
  void bulkStateLeavesPartOfItsOwnShareInAFullPool() {
    AccumulatorPool.Account account = pool.openAccount(8_000, 7_200);
    fillWithBulkState(account);
    assertTrue(account.tryReserve(100));
    assertFalse(account.tryReserve(1));
  }

  @Test
  void closedAccountCannotGrowIntoTheNextQuerysMemory() {
    AccumulatorPool.Account closed = pool.openAccount(8_000, 4_000);
    closed.close();
    pool.openAccount(8_000, 8_000);
    assertFalse(closed.tryReserve(1));
  }

  private static void fillWithBulkState(AccumulatorPool.Account account) {
    for (int pageCount = 0; account.tryReserveBulk(100); pageCount++) {
      assertTrue(pageCount < 80);
    }
  }
}
