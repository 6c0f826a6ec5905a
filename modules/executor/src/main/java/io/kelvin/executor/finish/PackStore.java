package io.kelvin.executor.finish;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.peer.Peers;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Stores a slice pack on this node or, failing that, on another, and puts the slice's result in the
 * report. The driver or the leader adds a second copy if the pack is kept for long.
 */
final class PackStore {
  private final QuerySession session;
  private final ExecutorContext context;
  private final BlobId blob;
  private final AttemptReport.Builder report;
  private final Queue<String> targetAddresses = new ArrayDeque<>();
  private boolean isEveryFailureDiskFull = true;

  PackStore(QuerySession session, FinishSlice command, AttemptReport.Builder report) {
    this.session = session;
    this.report = report;
    context = session.resources.context();
    blob = BlobMessages.createPackId(session.layout.planHash(), command.getSlice());
    command.getTargetAddressesList().stream()
        .sorted(Comparator.comparing(session.resources.peers()::isSuspected))
        .forEach(targetAddresses::add);
  }

  CompletableFuture<?> store(ByteBuffer pack) {
    int[] starts = session.layout.sliceStarts();
    int slice = blob.getPart();
    SliceResult.Builder result =
        SliceResult.newBuilder()
            .setSlice(slice)
            .setFirstBlock(starts[slice])
            .setBlockCount(starts[slice + 1] - starts[slice])
            .setLength(pack.remaining());
    if (result.getLength() == 0) {
      return CompletableFuture.completedFuture(report.setResult(result));
    }
    long startNanos = session.resources.getNanos();
    return putCopy(pack)
        .thenAccept(
            copy -> {
              report.setResult(result.addCopies(copy));
              report.getStatsBuilder().setStoreNanos(session.resources.getNanos() - startNanos);
            });
  }

  /** Puts the pack on the first of the remaining targets that takes it. */
  private CompletableFuture<BlobCopy> putCopy(ByteBuffer pack) {
    String address = targetAddresses.poll();
    if (address == null) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              isEveryFailureDiskFull ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
              "no node could store slice %d of %d bytes; %s: %s"
                  .formatted(
                      blob.getPart(),
                      pack.remaining(),
                      isEveryFailureDiskFull ? "these disks are full" : "these nodes failed",
                      report.getFailedAddressesList())));
    }
    int length = pack.remaining();
    CompletableFuture<BlobCopy> write =
        address.equals(context.node().getAddress())
            ? writeLocally(pack)
            : BlobWriter.write(context.transport(), address, blob, pack, Peers.CALL_TIMEOUT_MILLIS);
    return session
        .resources
        .peers()
        .watchCall(
            address,
            write,
            session.request.getPeerTimeoutMillis(),
            !targetAddresses.isEmpty(),
            BlobWriter.getMaxTransferMillis(length, Peers.BACKUP_TIMEOUT_MILLIS),
            _ -> {})
        .exceptionallyCompose(
            failure -> {
              isEveryFailureDiskFull &=
                  KelvinException.from(failure).getCode() == ErrorCode.DISK_FULL;
              report.addFailedAddresses(address);
              return putCopy(pack);
            });
  }

  private CompletableFuture<BlobCopy> writeLocally(ByteBuffer pack) {
    CompletableFuture<BlobCopy> write = context.packWriter().apply(blob, pack);
    EventLoop.Timer timer =
        context
            .loop()
            .schedule(
                Peers.CALL_TIMEOUT_MILLIS,
                () ->
                    write.completeExceptionally(
                        new KelvinException(ErrorCode.TIMEOUT, "the local disk has stalled")));
    return write.whenComplete((_, _) -> timer.cancel());
  }
}
