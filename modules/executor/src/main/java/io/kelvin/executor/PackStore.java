package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Stores a slice pack on two nodes, and puts the slice's result in the report. */
final class PackStore {
  private final QuerySession session;
  private final int slice;
  private final AttemptReport.Builder report;
  private final Queue<String> targetAddresses = new ArrayDeque<>();
  private boolean isEveryFailureDiskFull = true;

  PackStore(QuerySession session, FinishSlice command, AttemptReport.Builder report) {
    this.session = session;
    this.report = report;
    slice = command.getSlice();
    Peers peers = session.resources.peers();
    command.getTargetAddressesList().stream()
        .filter(address -> !peers.isSuspected(address))
        .forEach(targetAddresses::add);
    command.getTargetAddressesList().stream()
        .filter(peers::isSuspected)
        .forEach(targetAddresses::add);
  }

  CompletableFuture<?> store(PackEncoder.Pack pack) {
    int[] starts = session.layout.sliceStarts();
    SliceResult.Builder result =
        SliceResult.newBuilder()
            .setSlice(slice)
            .setFirstBlock(starts[slice])
            .setBlockCount(starts[slice + 1] - starts[slice])
            .setLength(pack.bytes().remaining());
    if (result.getLength() == 0) {
      return CompletableFuture.completedFuture(report.setResult(result));
    }
    long startNanos = session.resources.getNanos();
    return putCopy(pack)
        .thenAcceptBoth(
            putCopy(pack),
            (first, second) -> {
              report.setResult(result.addCopies(first).addCopies(second));
              report.getStatsBuilder().setStoreNanos(session.resources.getNanos() - startNanos);
            });
  }

  /** Puts the pack on the first of the remaining targets that takes it. */
  private CompletableFuture<BlobCopy> putCopy(PackEncoder.Pack pack) {
    String address = targetAddresses.poll();
    if (address == null) {
      boolean isDiskFull = isEveryFailureDiskFull && report.getFailedAddressesCount() > 0;
      return CompletableFuture.failedFuture(
          new KelvinException(
              isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
              "fewer than 2 nodes could store slice %d of %d bytes; %s: %s"
                  .formatted(
                      slice,
                      pack.bytes().remaining(),
                      isDiskFull ? "these disks are full" : "these nodes failed",
                      report.getFailedAddressesList())));
    }
    PutBlobRequest request =
        PutBlobRequest.newBuilder()
            .setBlob(
                BlobId.newBuilder()
                    .setKind(BlobKind.BLOB_KIND_RESULT)
                    .setId(session.layout.planHash())
                    .setPart(slice))
            .setTotalLength(pack.bytes().remaining())
            .setChecksum(pack.checksum())
            .build();
    return session
        .callPeer(
            address,
            BlobMethods.PUT_BLOB,
            new Envelope<>(request, Payload.wrap(pack.bytes())),
            !targetAddresses.isEmpty())
        .thenApply(
            response -> {
              if (!response.message().getIsComplete()) {
                throw new KelvinException(ErrorCode.UNAVAILABLE, "the blob is incomplete");
              }
              return response.message().getCopy();
            })
        .exceptionallyCompose(
            failure -> {
              isEveryFailureDiskFull &=
                  KelvinException.from(failure).getCode() == ErrorCode.DISK_FULL;
              report.addFailedAddresses(address);
              return putCopy(pack);
            });
  }
}
