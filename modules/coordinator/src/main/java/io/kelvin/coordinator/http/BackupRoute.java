package io.kelvin.coordinator.http;

import io.kelvin.catalog.CatalogSnapshot;
import io.kelvin.catalog.CatalogState;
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
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
  private final AtomicBoolean isRunning = new AtomicBoolean();

  BackupRoute(CatalogState catalog, EventLoop loop, Executor worker) {
    this.catalog = catalog;
    this.loop = loop;
    this.worker = worker;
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

  private CompletableFuture<CatalogSnapshot> captureSnapshot(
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

  /**
   * Encodes the snapshot twice, first for its length. A file would make the first byte wait for the
   * disk, which takes a large catalog longer than the client waits.
   */
  private HttpResponse createResponse(CatalogSnapshot snapshot) {
    if (isRunning.getAndSet(true)) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, "this coordinator is already sending a backup");
    }
    try {
      return HttpResponse.stream(
          HttpResponse.BINARY_TYPE,
          snapshot.computeLength(),
          Payload.EMPTY,
          new SnapshotSource(snapshot.openStream()));
    } catch (RuntimeException failure) {
      isRunning.set(false);
      throw failure;
    }
  }

  private final class SnapshotSource implements PayloadSource {
    private final InputStream input;

    SnapshotSource(InputStream input) {
      this.input = input;
    }

    @Override
    public CompletableFuture<Payload> read() {
      return CompletableFuture.supplyAsync(this::readBuffer, worker);
    }

    /** Closing {@code input} would encode its remaining frames. */
    @Override
    public void close() {
      isRunning.set(false);
    }

    private Payload readBuffer() {
      byte[] bytes = new byte[BUFFER_BYTES];
      try {
        return Payload.wrap(ByteBuffer.wrap(bytes, 0, input.readNBytes(bytes, 0, bytes.length)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
