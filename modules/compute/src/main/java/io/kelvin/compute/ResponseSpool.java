package io.kelvin.compute;

import io.kelvin.core.KelvinException;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of verified bytes that wait for their clients. Bytes beyond the bound wait in
 * temporary files, so that a client that reads slowly or not at all delays no other one.
 */
final class ResponseSpool {
  private final BlobContext context;
  private final long maxMemoryBytes;
  private final AtomicLong memoryBytes = new AtomicLong();

  ResponseSpool(BlobContext context, long maxMemoryBytes) {
    this.context = context;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  /** Returns a payload with the same bytes, which replaces {@code bytes}. */
  CompletableFuture<Payload> spoolPayload(Payload bytes) {
    if (!(bytes instanceof PackReader.BudgetedPayload budgeted)) {
      return CompletableFuture.completedFuture(bytes);
    }
    int length = bytes.getLength();
    if (memoryBytes.addAndGet(length) <= maxMemoryBytes) {
      return CompletableFuture.completedFuture(
          new CountedPayload(budgeted.releaseBudget(), memoryBytes));
    }
    memoryBytes.addAndGet(-length);
    return CompletableFuture.supplyAsync(() -> moveToFile(bytes), context.resultExecutor());
  }

  private Payload moveToFile(Payload bytes) {
    Payload file;
    try (BlobStore.Draft draft = context.store().createDraft(bytes.getLength())) {
      draft.write(0, bytes.getBuffer());
      file = draft.read(0, bytes.getLength());
    } catch (KelvinException _) {
      // With a full or failing disk, the bytes stay in the budget of reads.
      return bytes;
    }
    bytes.close();
    return file;
  }

  private record CountedPayload(Payload bytes, AtomicLong memoryBytes) implements Payload {
    @Override
    public int getLength() {
      return bytes.getLength();
    }

    @Override
    public ByteBuffer getBuffer() {
      return bytes.getBuffer();
    }

    @Override
    public void close() {
      memoryBytes.addAndGet(-bytes.getLength());
      bytes.close();
    }
  }
}
