package io.kelvin.executor.state;

import io.kelvin.core.Checksums;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.DiskCaller;
import io.kelvin.executor.state.StateTable.Location;
import io.kelvin.executor.state.StateTable.State;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.FetchStateRequest;
import io.kelvin.protocol.proto.FetchStateResponse;
import io.kelvin.protocol.proto.ListStatesRequest;
import io.kelvin.protocol.proto.ListStatesResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.StateRef;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the merged states of slices on the local disk. It starts empty, verifies what it reads, and
 * drops a state at any failure or timeout. Confined to the event loop, on which its futures
 * complete.
 */
public final class StateStore {
  private static final long DISK_TIMEOUT_MILLIS = 2_000;

  /** On a small node, the heap beyond the budget provides the rest of this. */
  private static final long MIN_TABLE_BYTES = 256 << 10;

  /** The file takes at most this part of the disk space that is free or its own. */
  private static final int SPACE_DIVISOR = 8;

  /** Stores the state of one slice. */
  public final class Writer {
    private final State state;

    private Writer(State state) {
      this.state = state;
    }

    /** Appends segments whose blocks follow the earlier ones. */
    public CompletableFuture<?> writeSegments(List<StateSegment> segments) {
      int firstIndex = state.locations.size();
      segments.forEach(segment -> table.placeSegment(state, segment));
      List<Location> locations =
          List.copyOf(state.locations.subList(firstIndex, state.locations.size()));
      return accessState(
          state,
          () -> {
            for (int index = 0; index < locations.size(); index++) {
              writeSegment(segments.get(index), locations.get(index));
            }
            return Payload.EMPTY;
          });
    }

    /** Makes the state available if {@code isComplete}, and otherwise drops it. */
    public void close(boolean isComplete) {
      state.isComplete = isComplete;
      if (!isComplete) {
        table.removeState(state);
      }
    }
  }

  private final NodeInfo node;
  private final EventLoop loop;
  private final Transport transport;
  private final RandomGenerator random;
  private final CacheDisk disk;
  private final DiskCaller diskCaller;
  private final StateTable table;
  private int overdueCallCount;

  public StateStore(
      NodeInfo node, EventLoop loop, Transport transport, RandomGenerator random, CacheDisk disk) {
    this.node = node;
    this.loop = loop;
    this.transport = transport;
    this.random = random;
    this.disk = disk;
    diskCaller =
        new DiskCaller(loop, disk, "the file of kept states failed, so queries scan their tiles");
    MemoryBudget budget = new MemoryBudget(node.getMemoryBudgetBytes());
    table = new StateTable(Math.max(MIN_TABLE_BYTES, budget.getStateTableBytes()));
    if (disk.maxBytes() > 0) {
      loop.execute(this::startResizing);
    }
  }

  /** Returns null if the file has no space, or its disk is stalled. */
  public @Nullable Writer openWriter(long planHash, int firstBlock, int blockCount) {
    if (table.getCapacityBytes() == 0 || overdueCallCount > 0) {
      return null;
    }
    State state =
        new State(
            planHash,
            StateRef.newBuilder()
                .setStateId(random.nextLong())
                .setFirstBlock(firstBlock)
                .setBlockCount(blockCount)
                .setAddress(node.getAddress())
                .build());
    table.addState(state);
    return new Writer(state);
  }

  /** Drops all states, including those that are being written. */
  public void clear() {
    table.clear();
  }

  public ListStatesResponse listStates(ListStatesRequest request) {
    return ListStatesResponse.newBuilder()
        .addAllStates(
            overdueCallCount > 0 ? List.of() : table.listCompleteStates(request.getPlanHash()))
        .build();
  }

  /** Returns the length of the payload of {@link #readSegment}, or throws NOT_FOUND. */
  public int getSegmentLength(FetchStateRequest request) {
    State state = getState(request);
    int index = findSegment(state, request, request.getFirstSegment());
    return index < 0 ? 0 : state.locations.get(index).length;
  }

  public CompletableFuture<Envelope<FetchStateResponse>> readSegment(FetchStateRequest request) {
    State state = getState(request);
    int index = findSegment(state, request, request.getFirstSegment());
    if (index < 0) {
      return CompletableFuture.completedFuture(
          Envelope.of(FetchStateResponse.getDefaultInstance()));
    }
    Location location = state.locations.get(index);
    FetchStateResponse response =
        FetchStateResponse.newBuilder()
            .setNextSegment(Math.max(0, findSegment(state, request, index + 1)))
            .build();
    return accessState(state, () -> readLocation(location))
        .thenApply(payload -> new Envelope<>(response, payload));
  }

  private State getState(FetchStateRequest request) {
    State state = table.findState(request.getStateId());
    if (state == null) {
      throw createLostError();
    }
    return state;
  }

  /**
   * Returns the first segment from {@code firstIndex} with blocks of the request's range, or -1.
   */
  private static int findSegment(State state, FetchStateRequest request, int firstIndex) {
    return IntStream.range(firstIndex, state.locations.size())
        .filter(
            index ->
                state.locations.get(index).lastBlock >= request.getFirstBlock()
                    && state.locations.get(index).firstBlock < request.getEndBlock())
        .findFirst()
        .orElse(-1);
  }

  /**
   * Runs {@code access} on a disk thread. Fails with NOT_FOUND unless the state exists throughout.
   */
  private CompletableFuture<Payload> accessState(State state, CacheDisk.Call<Payload> access) {
    if (overdueCallCount > 0 || !table.containsState(state)) {
      return CompletableFuture.failedFuture(createLostError());
    }
    CompletableFuture<Payload> result = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            DISK_TIMEOUT_MILLIS,
            () -> {
              overdueCallCount++;
              diskCaller.logFailure(
                  "an access exceeded its timeout of " + DISK_TIMEOUT_MILLIS + " ms");
              result.completeExceptionally(createLostError());
            });
    diskCaller
        .callDisk(access)
        .whenComplete(
            (payload, failure) -> {
              timer.cancel();
              overdueCallCount -= result.isDone() ? 1 : 0;
              if (failure != null) {
                table.removeState(state);
              } else if (!table.containsState(state) || !result.complete(payload)) {
                payload.close();
              }
              if (!result.isDone()) {
                result.completeExceptionally(createLostError());
              }
            });
    return result;
  }

  /** Runs on a disk thread. */
  private void writeSegment(StateSegment segment, Location location) throws IOException {
    try (Payload payload = transport.allocate(location.length)) {
      ByteBuffer buffer = payload.getBuffer();
      segment.encode(buffer);
      location.checksum = Checksums.computeCrc32c(buffer);
      disk.file().write(location.position, new ByteBuffer[] {buffer});
    }
  }

  /** Runs on a disk thread. */
  private Payload readLocation(Location location) throws IOException {
    Payload payload = transport.allocate(location.length);
    try {
      disk.file().read(location.position, payload.getBuffer().duplicate());
      if (Checksums.computeCrc32c(payload.getBuffer()) != location.checksum) {
        throw new IOException("a segment does not match its checksum");
      }
      return payload;
    } catch (IOException | RuntimeException failure) {
      payload.close();
      throw failure;
    }
  }

  private void startResizing() {
    diskCaller.resizeFilePeriodically(
        () -> disk.computeCapacityBytes(SPACE_DIVISOR),
        capacityBytes -> {
          table.setCapacityBytes(capacityBytes);
          return true;
        });
  }

  private KelvinException createLostError() {
    return new KelvinException(
        ErrorCode.NOT_FOUND,
        "a kept state on node " + node.getNodeId() + " is evicted or unreadable");
  }
}
