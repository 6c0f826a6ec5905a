package io.kelvin.executor.partial;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.Batch;
import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedBlockTest {
  private static final int THREAD_COUNT = 6;
  private static final int BATCHES_PER_THREAD = 3_000;

  @TempDir private Path directory;
  private final QueryLayout layout = TestLayouts.createCountLayout();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 16})
  void concurrentUpdatesAreAllCountedWithinTheBudget(int maxStripeCount) throws Exception {
    long capacityBytes = maxStripeCount * layout.getBlockBytes();
    AccumulatorPool pool = new AccumulatorPool(capacityBytes, directory);
    AccumulatorPool.Account account = pool.openAccount(capacityBytes, layout.getBlockBytes());
    SharedBlock block = createBlock(account);
    CyclicBarrier start = new CyclicBarrier(THREAD_COUNT);
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Future<Integer> result :
          threads.invokeAll(
              Collections.<Callable<Integer>>nCopies(
                  THREAD_COUNT, () -> addBatches(block, start)))) {
        assertEquals(BATCHES_PER_THREAD, result.get());
      }
    }

    assertTrue(block.getStripes().size() <= maxStripeCount);
    try (BlockPartial merged = layout.newBlockPartial(account)) {
      block.getStripes().forEach(merged::merge);
      block.getSpilledPieces().forEach(piece -> merged.importPiece(piece.get()));
      ByteBuffer counts = merged.finish()[0].order(ByteOrder.LITTLE_ENDIAN);
      DataType dataType = layout.schema().getArrays().getFirst().dataType();
      for (int cell = 0; cell < TestLayouts.CELLS_PER_BLOCK; cell++) {
        assertEquals(THREAD_COUNT * BATCHES_PER_THREAD, dataType.getElement(counts, cell));
      }
    }
    block.close();
    account.close();
    assertEquals(0, pool.getReservedBytes());
  }

  @Test
  void contendedBlockGetsAnotherStripe() {
    AccumulatorPool pool = new AccumulatorPool(1 << 20, Path.of("unused"));
    SharedBlock block = createBlock(pool.openAccount(1 << 20, 1 << 10));
    block.update(
        first ->
            CompletableFuture.runAsync(() -> block.update(second -> assertNotSame(first, second)))
                .join());
    assertEquals(2, block.getStripes().size());
  }

  @Test
  void stripeThatIsNeverUpdatedReleasesItsMemory() throws InterruptedException {
    AccumulatorPool pool = new AccumulatorPool(1 << 20, directory);
    AccumulatorPool.Account account = pool.openAccount(1 << 20, 1 << 19);
    SharedBlock block = createBlock(account);
    // A thread with an even id prefers the first of two stripes.
    Thread contender =
        Stream.generate(() -> new Thread(() -> block.update(_ -> {})))
            .filter(thread -> thread.threadId() % 2 == 0)
            .findFirst()
            .orElseThrow();
    // The monitor delays the addition of the second stripe until the first is unlocked.
    synchronized (block) {
      block.update(
          _ -> {
            contender.start();
            while (contender.getState() == Thread.State.RUNNABLE) {
              Thread.onSpinWait();
            }
          });
    }
    contender.join();
    assertEquals(1, block.getStripes().size());
    assertTrue(account.getPeakBytes() >= layout.getBlockBytes());
    block.close();
    account.close();
    assertEquals(0, pool.getReservedBytes());
  }

  @Test
  void spillRecordsAStepForEachPiece() {
    QueryLayout medianLayout = TestLayouts.createLayout("{\"op\": \"median\", \"value\": \"1.5\"}");
    AtomicInteger stepCount = new AtomicInteger();
    AccumulatorPool pool = new AccumulatorPool(1 << 20, directory, stepCount::incrementAndGet);
    PartialTable table = new PartialTable(medianLayout, pool.openAccount(1 << 19, 1 << 18));
    SharedBlock block = table.findPartial(0, 1).getOrCreateBlock(0);
    Batch batch = new Batch(1);
    batch.count = Batch.CAPACITY;
    Arrays.setAll(batch.cells, index -> index % TestLayouts.CELLS_PER_BLOCK);
    Arrays.fill(batch.getValues(0), 1.5);
    for (int index = 0; index < 500; index++) {
      block.update(partial -> partial.add(batch));
    }
    stepCount.set(0);
    block.spillStripes();

    int pieceCount = block.getSpilledPieces().size();
    assertTrue(pieceCount > 10, "pieceCount is " + pieceCount);
    assertEquals(pieceCount, stepCount.get());
  }

  /** Adds one reading to each cell per batch, and returns the number of batches. */
  private int addBatches(SharedBlock block, CyclicBarrier start) throws Exception {
    Batch batch = new Batch(layout.query().getInputs().size());
    batch.count = TestLayouts.CELLS_PER_BLOCK;
    Arrays.setAll(batch.cells, index -> index % TestLayouts.CELLS_PER_BLOCK);
    start.await();
    int batchCount = 0;
    for (; batchCount < BATCHES_PER_THREAD; batchCount++) {
      block.update(partial -> partial.add(batch));
    }
    return batchCount;
  }

  private SharedBlock createBlock(AccumulatorPool.Account account) {
    return new PartialTable(layout, account).findPartial(0, 1).getOrCreateBlock(0);
  }
}
