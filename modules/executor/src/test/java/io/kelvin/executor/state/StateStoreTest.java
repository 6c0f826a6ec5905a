package io.kelvin.executor.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.FetchStateRequest;
import io.kelvin.protocol.proto.ListStatesRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.StateRef;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateStoreTest {
  private static final long PLAN_HASH = 7;
  private static final long MEMORY_BYTES = 256 << 20;
  private static final ByteBuffer PIECE = ByteBuffer.allocate(1000).putLong(500, 42);

  @TempDir Path directory;

  private final FakeLoop clock = new FakeLoop();
  private LocalCacheFile file;
  private StateStore store;
  private long diskDelayMillis;

  @AfterEach
  void closeFile() throws IOException {
    file.close();
  }

  @Test
  void corruptOrTruncatedStateIsDropped() throws IOException {
    startStore(1 << 20);
    Path path = directory.resolve("states");
    for (boolean truncates : new boolean[] {false, true}) {
      assertTrue(writeState());
      assertEquals(List.of(PIECE), readPieces(listStates().getFirst()).join());
      byte[] bytes = Files.readAllBytes(path);
      bytes[bytes.length - 1] ^= 1;
      Files.write(path, truncates ? new byte[10] : bytes);
      assertIsLost(readPieces(listStates().getFirst()));
      assertEquals(List.of(), listStates());
    }
  }

  @Test
  void failedWriteKeepsNothing() throws IOException {
    startStore(1 << 20);
    file.close();
    assertFalse(writeState());
    assertEquals(List.of(), listStates());
  }

  @Test
  void stalledDiskIsBypassedUntilItResponds() {
    startStore(1 << 20);
    writeState();
    StateRef state = listStates().getFirst();
    diskDelayMillis = 60_000;
    assertIsLost(readPieces(state));
    assertEquals(List.of(), listStates());
    assertNull(store.openWriter(PLAN_HASH, 0, 1));
    diskDelayMillis = 0;
    clock.runFor(60_000);
    assertEquals(List.of(PIECE), readPieces(state).join());
  }

  @Test
  void fileStaysWithinItsLimit() throws IOException {
    startStore(10_000);
    for (int count = 0; count < 30; count++) {
      assertTrue(writeState());
    }
    assertEquals(9, listStates().size());
    assertTrue(Files.size(directory.resolve("states")) <= 10_000);
  }

  @Test
  void tableStaysWithinItsPartOfTheMemoryBudget() {
    startStore(100 << 20);
    long maxCount =
        new MemoryBudget(MEMORY_BYTES).getStateTableBytes() / StateTable.LOCATION_MEMORY_BYTES;
    for (int count = 0; count < maxCount + 100; count++) {
      writeState();
    }
    assertEquals((double) maxCount, listStates().size(), 1);
  }

  @Test
  void limitOfZeroKeepsNothing() {
    startStore(0);
    assertNull(store.openWriter(PLAN_HASH, 0, 1));
  }

  @Test
  void clearDropsCompleteAndUnfinishedStates() {
    startStore(1 << 20);
    writeState();
    StateRef state = listStates().getFirst();
    StateStore.Writer writer = store.openWriter(PLAN_HASH, 1, 1);
    assertNotNull(writer);
    store.clear();
    writer.close(true);
    assertEquals(List.of(), listStates());
    assertThrows(KelvinException.class, () -> readPieces(state));
    assertTrue(writeState());
    assertEquals(List.of(PIECE), readPieces(listStates().getFirst()).join());
  }

  private void startStore(long maxBytes) {
    file = new LocalCacheFile(directory.resolve("states"), 0);
    store =
        new StateStore(
            NodeInfo.newBuilder().setMemoryBudgetBytes(MEMORY_BYTES).build(),
            clock,
            new FakeNetwork(clock).connect("compute", clock),
            new SplittableRandom(1),
            new CacheDisk(file, job -> clock.schedule(diskDelayMillis, job), maxBytes));
    clock.runFor(10);
  }

  /** Returns whether the write succeeded. */
  private boolean writeState() {
    StateStore.Writer writer = store.openWriter(PLAN_HASH, 0, 1);
    assertNotNull(writer);
    StateSegment segment = new StateSegment();
    segment.addPiece(0, PIECE);
    CompletableFuture<?> write = writer.writeSegments(List.of(segment));
    clock.runUntil(write::isDone, 3_000);
    writer.close(!write.isCompletedExceptionally());
    return !write.isCompletedExceptionally();
  }

  private List<StateRef> listStates() {
    return store
        .listStates(ListStatesRequest.newBuilder().setPlanHash(PLAN_HASH).build())
        .getStatesList();
  }

  private CompletableFuture<List<ByteBuffer>> readPieces(StateRef state) {
    FetchStateRequest request =
        FetchStateRequest.newBuilder().setStateId(state.getStateId()).setEndBlock(1).build();
    CompletableFuture<List<ByteBuffer>> read =
        store
            .readSegment(request)
            .thenApply(
                response -> {
                  List<ByteBuffer> pieces = new ArrayList<>();
                  StateSegment.forEachPiece(
                      response.payload().getBuffer(), (piece, _) -> pieces.add(piece));
                  return pieces;
                });
    clock.runUntil(read::isDone, 3_000);
    return read;
  }

  private static void assertIsLost(CompletableFuture<?> read) {
    assertEquals(ErrorCode.NOT_FOUND, KelvinException.from(read.exceptionNow()).getCode());
  }
}
