package io.kelvin.coordinator.http;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the bodies of responses to temporary files, which are unlinked at once. Thread-safe. */
final class ResponseFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseFiles.class);

  /** The JDK copies each write into a direct buffer, which the thread then keeps. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final Path directory;
  private final LongSupplier freeDiskBytes;
  private final Executor worker;
  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong fileBytes = new AtomicLong();
  private final AtomicLong nextFileNumber = new AtomicLong();

  /**
   * @param maxQueuedBytes bounds the bodies that wait for {@code worker}. The caller's thread
   *     writes further ones, which slows their source down.
   */
  ResponseFiles(Path directory, LongSupplier freeDiskBytes, Executor worker, long maxQueuedBytes) {
    this.directory = directory;
    this.freeDiskBytes = freeDiskBytes;
    this.worker = worker;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Closes {@code body}, and returns a payload of its bytes or fails with UNAVAILABLE. */
  CompletableFuture<Payload> moveToFile(Payload body) {
    int length = body.getLength();
    Executor executor = queuedBytes.addAndGet(length) <= maxQueuedBytes ? worker : Runnable::run;
    return CompletableFuture.supplyAsync(() -> writeFile(body.getBuffer()), executor)
        .whenComplete(
            (_, _) -> {
              body.close();
              queuedBytes.addAndGet(-length);
            });
  }

  private Payload writeFile(ByteBuffer bytes) {
    int length = bytes.remaining();
    FileChannel file = null;
    try {
      // The Raft log is on the same disk, so the files leave at least their own size free.
      if (fileBytes.addAndGet(length) + length > freeDiskBytes.getAsLong()) {
        throw new IOException("such files would take over half of the free disk space");
      }
      Path path = directory.resolve("response-" + nextFileNumber.getAndIncrement() + ".tmp");
      file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
      for (int offset = 0; offset < length; ) {
        offset += file.write(bytes.slice(offset, Math.min(MAX_WRITE_BYTES, length - offset)));
      }
      return createPayload(file, length);
    } catch (IOException failure) {
      closeFile(file, length);
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          ("a response of %d bytes does not fit beside those that other clients are still reading,"
                  + " and cannot be written to a temporary file: %s")
              .formatted(length, failure.getMessage()),
          failure);
    }
  }

  private Payload createPayload(FileChannel file, int length) {
    return new FilePayload(
        List.of(new FilePayload.Range(file, 0, length)),
        byteCount -> Payload.wrap(ByteBuffer.allocate(byteCount)),
        () -> closeFile(file, length));
  }

  private void closeFile(@Nullable FileChannel file, int length) {
    fileBytes.addAndGet(-length);
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException failure) {
      LOG.warn("cannot close a temporary file in {}: {}", directory, failure.toString());
    }
  }
}
