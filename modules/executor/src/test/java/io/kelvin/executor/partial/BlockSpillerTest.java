package io.kelvin.executor.partial;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockSpillerTest {
  private static final int SLICE_COUNT = 4;
  private static final int UPDATE_COUNT = 2_000;

  private final QueryLayout layout = TestLayouts.createCountLayout();
  private AccumulatorPool pool;
  private PartialTable table;
  private List<SlicePartial> partials;
  @TempDir private Path directory;

  /** The pool has memory for one of the four blocks. */
  @BeforeEach
  void createPartials() {
    pool = new AccumulatorPool(layout.getBlockBytes(), directory);
    table =
        new PartialTable(layout, pool.openAccount(layout.getBlockBytes(), layout.getBlockBytes()));
    partials =
        IntStream.range(0, SLICE_COUNT).mapToObj(slice -> table.findPartial(slice, 1)).toList();
  }

  @Test
  void concurrentUpdatesBeyondTheMemoryAreAllCounted() {
    IntStream.range(0, UPDATE_COUNT)
        .parallel()
        .forEach(update -> addReadings(update % SLICE_COUNT));
    assertTrue(table.getSpilledBytes() > 0);
    assertEquals(layout.getBlockBytes(), pool.getReservedBytes());
    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      assertEquals(UPDATE_COUNT / SLICE_COUNT, readCount(slice));
    }
    table.close();
    assertEquals(0, pool.getReservedBytes());
    assertEquals(0, directory.toFile().list().length);
  }

  @Test
  void blockThatIsUpdatedDuringASpillIsSpilledAfterwards() {
    pool = new AccumulatorPool(2 * layout.getBlockBytes(), directory);
    table = new PartialTable(layout, pool.openAccount(0, 0));
    partials = List.of(table.findPartial(0, 1), table.findPartial(1, 1));
    addReadings(0);
    assertTrue(pool.tryBorrowBytes(layout.getBlockBytes()));
    partials
        .getFirst()
        .getOrCreateBlock(0)
        .update(_ -> CompletableFuture.runAsync(() -> addReadings(1)).join());
    assertEquals(0, table.getAccount().getReservedBytes());
    assertEquals(1, readCount(0));
  }

  @Test
  void blockThatHasBeenReadKeepsItsPieces() {
    addReadings(0);
    SharedBlock sealed = partials.getFirst().sealBlocks().get(0);
    addReadings(1);
    assertEquals(List.of(), sealed.getSpilledPieces());
    assertEquals(1, readCount(1));
  }

  /** A merge reads the partials, fails for a lost holder, and that holder's tasks are run again. */
  @Test
  void partialsThatAreUpdatedAfterAReadStayWithinTheMemory() {
    partials.forEach(SlicePartial::sealBlocks);
    List<SlicePartial> writable = table.beginWrite(0, partials, () -> {}).join();
    IntStream.range(0, SLICE_COUNT).forEach(this::addReadings);
    table.endWrite(0, writable, null);
    assertEquals(layout.getBlockBytes(), pool.getReservedBytes());
    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      assertEquals(1, readCount(slice));
    }
  }

  @Test
  void releaseDoesNotWaitForASpill() throws Exception {
    addReadings(0);
    SlicePartial partial = partials.getFirst();
    Thread spill = new Thread(() -> partial.spillBlock(partial.getOrCreateBlock(0)));
    // A spill holds this monitor while it writes.
    synchronized (partial) {
      spill.start();
      while (spill.getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      CompletableFuture.runAsync(table::close).get(60, TimeUnit.SECONDS);
    }
    spill.join();

    assertEquals(0, pool.getReservedBytes());
    assertEquals(0, directory.toFile().list().length);
  }

  @Test
  void failedSpillLeavesTheOtherBlockIntact() throws IOException {
    addReadings(0);
    Files.delete(directory);
    assertEquals(
        ErrorCode.DISK_FULL, assertThrows(KelvinException.class, () -> addReadings(1)).getCode());
    assertEquals(1, readCount(0));
  }

  @Test
  void corruptSpillFileIsDetected() throws IOException {
    addReadings(0);
    addReadings(1);
    for (File file : directory.toFile().listFiles()) {
      byte[] bytes = Files.readAllBytes(file.toPath());
      bytes[bytes.length - 1] ^= 1;
      Files.write(file.toPath(), bytes);
    }
    assertThrows(KelvinException.class, () -> readCount(0));
  }

  /** Adds one reading to each cell of the slice. */
  private void addReadings(int slice) {
    Batch batch = new Batch(layout.query().getInputs().size());
    batch.count = TestLayouts.CELLS_PER_BLOCK;
    Arrays.setAll(batch.cells, index -> index % TestLayouts.CELLS_PER_BLOCK);
    partials.get(slice).getOrCreateBlock(slice).update(partial -> partial.add(batch));
  }

  private int readCount(int slice) {
    SharedBlock block = partials.get(slice).sealBlocks().get(slice);
    try (BlockPartial merged = layout.newBlockPartial(table.getAccount())) {
      block.getStripes().forEach(merged::merge);
      block.getSpilledPieces().forEach(piece -> merged.importPiece(piece.get()));
      return (int)
          layout
              .schema()
              .getArrays()
              .getFirst()
              .dataType()
              .getElement(merged.finish()[0].order(ByteOrder.LITTLE_ENDIAN), 0);
    }
  }
}
