package io.kelvin.cluster;

import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.CatalogPositions;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.transport.ChecksummedLine;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest position of the catalog that a storage node has been sent, by which a leader detects a
 * rollback of the coordinators' disks. The file {@code catalog-position} has one line: {@code
 * kelvin-position 1 GENERATION_ID VERSION BRANCH_ID CRC32C}. Format 2, for a position with
 * administrative changes, adds {@code CHANGE_COUNT CHANGE_BRANCH_ID}. Confined to the event loop.
 */
public final class CatalogWitness {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogWitness.class);
  private static final String FILE_NAME = "catalog-position";
  private static final Pattern LINE =
      Pattern.compile("kelvin-position (?:1(?: [0-9a-f]{16}){3}|2(?: [0-9a-f]{16}){5})");

  /** No acknowledgement waits for the position in a heartbeat's response. */
  private static final long BACKGROUND_SAVE_INTERVAL_MILLIS = 5_000;

  private final @Nullable Path file;
  private final EventLoop loop;
  private final Executor diskExecutor;
  private CatalogPosition position;
  private CatalogPosition savedPosition;
  private CompletableFuture<Void> save = CompletableFuture.completedFuture(null);
  private long nextBackgroundSaveMillis;
  private boolean isSaveFailing;

  /** Reads the position of {@code dataDirectory}; without one, it is kept only in memory. */
  public CatalogWitness(
      @Nullable Path dataDirectory, Transport transport, EventLoop loop, Executor diskExecutor) {
    this.loop = loop;
    this.diskExecutor = diskExecutor;
    file = dataDirectory == null ? null : dataDirectory.resolve(FILE_NAME);
    position =
        dataDirectory == null ? CatalogPosition.getDefaultInstance() : readPosition(dataDirectory);
    savedPosition = position;
    nextBackgroundSaveMillis = loop.getMillis();
    transport.register(BlobMethods.RECORD_POSITION, loop, this::recordPosition);
  }

  public CatalogPosition getPosition() {
    return position;
  }

  /** Adopts the position of a leader that has accepted this node's lineage and position. */
  public void applyResponse(HeartbeatResponse response) {
    CatalogPosition received = response.getCatalogPosition();
    boolean isNewGeneration = received.getGenerationId() != position.getGenerationId();
    if (isNewGeneration || CatalogPositions.isAfter(received, position)) {
      position = received;
    }
    if (!position.equals(savedPosition)
        && save.isDone()
        && loop.getMillis() >= nextBackgroundSaveMillis) {
      nextBackgroundSaveMillis = loop.getMillis() + BACKGROUND_SAVE_INTERVAL_MILLIS;
      startSave();
    }
  }

  private CompletableFuture<CatalogPosition> recordPosition(CatalogPosition received) {
    if (received.getGenerationId() == 0
        || received.getGenerationId() != position.getGenerationId()) {
      return CompletableFuture.completedFuture(position);
    }
    if (CatalogPositions.isAfter(received, position)) {
      position = received;
    }
    if (isSaved(received)) {
      return CompletableFuture.completedFuture(position);
    }
    // A running write can have an earlier position. All calls that wait for it share the next one.
    return save.thenCompose(_ -> awaitSave(received)).thenApply(_ -> savedPosition);
  }

  private CompletableFuture<Void> awaitSave(CatalogPosition received) {
    if (isSaved(received)) {
      return CompletableFuture.completedFuture(null);
    }
    return save.isDone() ? startSave() : save;
  }

  private boolean isSaved(CatalogPosition received) {
    return CatalogPositions.includes(savedPosition, received);
  }

  /** A node with a full or read-only disk must still serve its tiles, so a failure is not fatal. */
  private CompletableFuture<Void> startSave() {
    CatalogPosition written = position;
    save =
        CompletableFuture.runAsync(() -> writePosition(written), diskExecutor)
            .handleAsync(
                (_, failure) -> {
                  if (failure == null) {
                    savedPosition = written;
                  } else if (!isSaveFailing) {
                    LOG.warn("cannot write {} yet: {}", file, failure.toString());
                  }
                  isSaveFailing = failure != null;
                  return null;
                },
                loop);
    return save;
  }

  private void writePosition(CatalogPosition written) {
    if (file == null) {
      return;
    }
    String text =
        "%016x %016x %016x"
            .formatted(written.getGenerationId(), written.getVersion(), written.getBranchId());
    try {
      ChecksummedLine.writeLineOnFullDisk(
          file,
          written.getChangeCount() == 0
              ? "kelvin-position 1 " + text
              : "kelvin-position 2 %s %016x %016x"
                  .formatted(text, written.getChangeCount(), written.getChangeBranchId()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Other nodes have the position too, so a damaged file does not keep this one from starting. */
  static CatalogPosition readPosition(Path dataDirectory) {
    Path file = dataDirectory.resolve(FILE_NAME);
    try {
      Optional<String> text = ChecksummedLine.readLine(file);
      if (text.isEmpty()) {
        return CatalogPosition.getDefaultInstance();
      }
      if (!LINE.matcher(text.get()).matches()) {
        throw new IOException("its format is unknown");
      }
      long[] fields =
          Arrays.copyOf(
              Stream.of(text.get().split(" "))
                  .skip(2)
                  .mapToLong(HexFormat::fromHexDigitsToLong)
                  .toArray(),
              5);
      return CatalogPosition.newBuilder()
          .setGenerationId(fields[0])
          .setVersion(fields[1])
          .setBranchId(fields[2])
          .setChangeCount(fields[3])
          .setChangeBranchId(fields[4])
          .build();
    } catch (IOException failure) {
      LOG.warn("ignoring {}: {}", file, failure.toString());
      return CatalogPosition.getDefaultInstance();
    }
  }
}
