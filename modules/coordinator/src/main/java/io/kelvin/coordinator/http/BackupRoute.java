package io.kelvin.coordinator.http;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kelvin.catalog.CatalogState;
import io.kelvin.consensus.ReplicatedState;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The catalog's backup. The leader authorizes it and names its generation and command count; the
 * coordinator that received the request sends its own copy, once that has every such command.
 */
final class BackupRoute {
  static final String PATH = "/v1/cluster/backup";
  private static final int BUFFER_BYTES = 256 << 10;
  private static final long CATCH_UP_DELAY_MILLIS = 50;
  private static final int MAX_CATCH_UP_COUNT = 100;

  private final CatalogState catalog;
  private final EventLoop loop;
  private final Executor worker;
  private final Path temporaryFile;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  BackupRoute(CatalogState catalog, EventLoop loop, Executor worker, Path dataDirectory) {
    this.catalog = catalog;
    this.loop = loop;
    this.worker = worker;
    temporaryFile = dataDirectory.resolve("backup.tmp");
  }

  void addTo(HttpRouter localRouter, LeaderRouter leaderRouter, Forwarder forwarder) {
    leaderRouter.addRoute(
        "GET",
        PATH,
        UserRole.USER_ROLE_ADMIN,
        call ->
            CompletableFuture.completedFuture(
                HttpResponse.json(
                    200,
                    Map.of(
                        "generation",
                        Long.toHexString(catalog.getGenerationId()),
                        "command_count",
                        catalog.getCommandCount()))));
    localRouter.add("GET", PATH, request -> sendBackup(request, forwarder));
  }

  private CompletableFuture<HttpResponse> sendBackup(HttpRequest request, Forwarder forwarder) {
    return forwarder
        .sendToLeader(request, Map.of())
        .thenComposeAsync(
            approval -> {
              if (approval.status() != 200) {
                return CompletableFuture.completedFuture(approval);
              }
              Map<String, Object> position = Json.parseObject(approval.getBodyBytes());
              return captureSnapshot(
                      Json.getString(position, "generation"),
                      Json.getLong(position, "command_count"),
                      MAX_CATCH_UP_COUNT)
                  .thenApplyAsync(this::createResponse, worker);
            },
            loop);
  }

  private CompletableFuture<ReplicatedState.Snapshot> captureSnapshot(
      String generation, long commandCount, int remainingCount) {
    String ownGeneration = Long.toHexString(catalog.getGenerationId());
    if (catalog.getGenerationId() != 0
        && ownGeneration.equals(generation)
        && catalog.getCommandCount() >= commandCount) {
      return CompletableFuture.completedFuture(catalog.captureSnapshot());
    }
    if (remainingCount == 0) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "this coordinator has %d commands of generation %s, and the leader %d of %s"
              .formatted(catalog.getCommandCount(), ownGeneration, commandCount, generation));
    }
    return Delays.createDelay(loop, CATCH_UP_DELAY_MILLIS)
        .thenCompose(_ -> captureSnapshot(generation, commandCount, remainingCount - 1));
  }

  /** Writes the snapshot to a file first, so that the response can state its length. */
  private HttpResponse createResponse(ReplicatedState.Snapshot snapshot) {
    if (isRunning.getAndSet(true)) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, "this coordinator is already sending a backup");
    }
    FileSource source = null;
    try {
      source =
          new FileSource(
              FileChannel.open(
                  temporaryFile, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE));
      OutputStream output =
          new BufferedOutputStream(Channels.newOutputStream(source.file), BUFFER_BYTES);
      snapshot.writeTo(output);
      output.flush();
      source.file.position(0);
      return HttpResponse.stream(
          HttpResponse.BINARY_TYPE, source.file.size(), Payload.EMPTY, source);
    } catch (IOException | RuntimeException failure) {
      if (source != null) {
        source.close();
      }
      isRunning.set(false);
      throw new KelvinException(ErrorCode.INTERNAL, "cannot write the backup: " + failure, failure);
    }
  }

  private final class FileSource implements PayloadSource {
    private final FileChannel file;

    FileSource(FileChannel file) {
      this.file = file;
    }

    @Override
    public CompletableFuture<Payload> read() {
      return CompletableFuture.supplyAsync(this::readBuffer, worker);
    }

    @Override
    public void close() {
      try {
        file.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      } finally {
        isRunning.set(false);
      }
    }

    private Payload readBuffer() {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      try {
        file.read(buffer);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      return Payload.wrap(buffer.flip());
    }
  }
}
