package io.kelvin.cluster;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ReadBackupResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Serves {@link BackupMethods} from a storage node's {@link BackupFiles}. */
public final class BackupService {
  /** A snapshot, commands and a deletion can be written at once. */
  private static final int THREAD_COUNT = 3;

  /** Bounds the memory of the calls that wait for a disk that hangs. */
  private static final int MAX_CALL_COUNT = 8;

  private interface Operation<Q, R> {
    R run(Q request) throws IOException;
  }

  private final Transport transport;
  private final Executor diskExecutor;
  private final Semaphore callPermits = new Semaphore(MAX_CALL_COUNT);

  private BackupService(Transport transport, Executor diskExecutor) {
    this.transport = transport;
    this.diskExecutor = diskExecutor;
  }

  /** Backups may take half of the space that tiles leave free, so that full disks have them too. */
  public static void start(NodeRuntime runtime) {
    NodeConfig config = runtime.getConfig();
    long minFreeBytes = config.cluster().get(Setting.MIN_FREE_DISK_BYTES) / 2;
    start(
        new BackupFiles(config.dataDirectory(), minFreeBytes),
        runtime.getTransport(),
        runtime.createThreadPool("backup-disk", THREAD_COUNT));
  }

  public static void start(BackupFiles files, Transport transport, Executor diskExecutor) {
    BackupService service = new BackupService(transport, diskExecutor);
    service.register(
        BackupMethods.WRITE_BACKUP,
        request -> {
          files.writePart(request);
          return Empty.getDefaultInstance();
        });
    service.register(
        BackupMethods.READ_BACKUP,
        request ->
            ReadBackupResponse.newBuilder()
                .setData(files.readPart(request.getName(), request.getOffset()))
                .build());
    service.register(BackupMethods.LIST_BACKUPS, _ -> files.listFiles());
    service.register(
        BackupMethods.DELETE_BACKUPS,
        request -> {
          files.deleteFiles(request.getNamesList());
          return Empty.getDefaultInstance();
        });
  }

  private <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Operation<Q, R> operation) {
    transport.register(
        method,
        request -> {
          request.payload().close();
          if (!callPermits.tryAcquire()) {
            throw new KelvinException(
                ErrorCode.UNAVAILABLE, MAX_CALL_COUNT + " backup calls are waiting for the disk");
          }
          return CompletableFuture.supplyAsync(
              () -> {
                try {
                  return Envelope.of(operation.run(request.message()));
                } catch (IOException failure) {
                  throw new KelvinException(
                      ErrorCode.UNAVAILABLE, method.name() + " failed: " + failure, failure);
                } finally {
                  callPermits.release();
                }
              },
              diskExecutor);
        });
  }
}
