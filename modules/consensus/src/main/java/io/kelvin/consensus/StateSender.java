package io.kelvin.consensus;

import com.google.protobuf.ByteString;
import io.kelvin.consensus.proto.ReadStateRequest;
import io.kelvin.consensus.proto.ReadStateResponse;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Streams this member's state to members whose own has diverged. Ratis cannot do that, since it
 * installs no snapshot on a member that has the log. Confined to the event loop.
 */
final class StateSender implements AutoCloseable {
  private static final int PART_BYTES = 512 << 10;
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private static final class Transfer {
    final long index;
    final Pipe pipe;
    long offset;

    Transfer(long index, Pipe pipe) {
      this.index = index;
      this.pipe = pipe;
    }
  }

  private final ReplicatedState<?, ?> state;
  private final DigestHistory digests;
  private final EventLoop loop;
  private final Map<String, Transfer> transfersByMemberId = new ConcurrentHashMap<>();
  private final Executor threadStarter =
      task -> Thread.ofPlatform().name("raft-state-sender").daemon().start(task);

  StateSender(
      ReplicatedState<?, ?> state, DigestHistory digests, EventLoop loop, Transport transport) {
    this.state = state;
    this.digests = digests;
    this.loop = loop;
    transport.register(RaftMethods.READ_STATE, loop, this::readState);
  }

  private CompletableFuture<ReadStateResponse> readState(ReadStateRequest request) {
    String memberId = request.getMemberId();
    Transfer transfer =
        request.getOffset() == 0 ? startTransfer(request) : transfersByMemberId.get(memberId);
    if (transfer == null || transfer.offset != request.getOffset()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, "no transfer of the state is at offset " + request.getOffset());
    }
    loop.schedule(
        IDLE_TIMEOUT_MILLIS,
        () -> {
          if (transfer.offset <= request.getOffset() + PART_BYTES) {
            endTransfer(memberId, transfer);
          }
        });
    return CompletableFuture.supplyAsync(() -> readPart(transfer), threadStarter)
        .thenApplyAsync(
            data -> {
              transfer.offset += data.size();
              if (data.isEmpty()) {
                endTransfer(memberId, transfer);
              }
              return ReadStateResponse.newBuilder().setIndex(transfer.index).setData(data).build();
            },
            loop);
  }

  private Transfer startTransfer(ReadStateRequest request) {
    if (digests.hasDiverged() || digests.getStateIndex() < request.getMinIndex()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "its state has diverged too, or lacks log entry " + request.getMinIndex());
    }
    Transfer transfer;
    try {
      transfer = new Transfer(digests.getStateIndex(), Pipe.open());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Optional.ofNullable(transfersByMemberId.put(request.getMemberId(), transfer))
        .ifPresent(StateSender::closeSource);
    ReplicatedState.Snapshot snapshot = state.captureSnapshot();
    threadStarter.execute(() -> writeSnapshot(snapshot, transfer));
    return transfer;
  }

  private static void writeSnapshot(ReplicatedState.Snapshot snapshot, Transfer transfer) {
    try (OutputStream output =
        new BufferedOutputStream(Channels.newOutputStream(transfer.pipe.sink()))) {
      snapshot.writeTo(output);
    } catch (IOException _) {
      // The transfer has been ended, and its receiver starts another.
    }
  }

  private static ByteString readPart(Transfer transfer) {
    try {
      return ByteString.copyFrom(
          Channels.newInputStream(transfer.pipe.source()).readNBytes(PART_BYTES));
    } catch (IOException e) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "the transfer of the state has ended", e);
    }
  }

  private void endTransfer(String memberId, Transfer transfer) {
    transfersByMemberId.remove(memberId, transfer);
    closeSource(transfer);
  }

  private static void closeSource(Transfer transfer) {
    try {
      transfer.pipe.source().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Any thread can call this. */
  @Override
  public void close() {
    transfersByMemberId.values().forEach(StateSender::closeSource);
  }
}
