package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A temporary file of one task, which a restart deletes. Each access is a step of the task. */
record Spool(BlobStore.Draft draft, TaskState task) {
  /** The JDK copies each heap buffer to a direct one that it keeps. */
  private static final int WRITE_PIECE_LENGTH = 256 << 10;

  /** Runs {@code work} with a file of {@code length} bytes, or fails with DISK_FULL. */
  static <T> CompletableFuture<T> runWithSpool(
      TaskContext context, long length, Function<Spool, CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(
            () -> new Spool(createDraft(context.blobs().store(), length), context.state()),
            context.blobs().tileExecutor())
        .thenCompose(
            spool ->
                CompletableFuture.completedFuture(spool)
                    .thenCompose(work)
                    .whenCompleteAsync(
                        (_, _) -> spool.draft().close(), context.blobs().tileExecutor()));
  }

  /** Results and uploads need the disk too, so a spool takes at most half of its free space. */
  private static BlobStore.Draft createDraft(BlobStore store, long length) {
    long freeBytes = store.getFreeBytes();
    if (length > freeBytes / 2) {
      throw new KelvinException(
          ErrorCode.DISK_FULL,
          "a compaction's spool of %d bytes exceeds half of the %d free bytes of a compute node"
              .formatted(length, freeBytes));
    }
    return store.createDraft(length);
  }

  /** Writes the remaining bytes, without changing the buffer's position. */
  void writeRange(long offset, ByteBuffer bytes) {
    task.recordStep();
    for (int start = 0; start < bytes.remaining(); start += WRITE_PIECE_LENGTH) {
      int length = Math.min(WRITE_PIECE_LENGTH, bytes.remaining() - start);
      draft.write(offset + start, bytes.slice(bytes.position() + start, length));
    }
  }

  Payload openRange(long offset, int length) {
    task.recordStep();
    return draft.read(offset, length);
  }

  ByteBuffer copyRange(long offset, int length) {
    try (Payload bytes = openRange(offset, length)) {
      return ByteBuffer.allocate(length).put(bytes.getBuffer()).flip();
    }
  }
}
