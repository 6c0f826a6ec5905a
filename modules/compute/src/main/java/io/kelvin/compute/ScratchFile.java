package io.kelvin.compute;

import io.kelvin.storage.BlobStore;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A mapped file of zeros, which counts towards the store's space and which a restart discards. */
final class ScratchFile implements AutoCloseable {
  private final BlobStore.Draft draft;
  private final Arena arena;
  private final ByteBuffer bytes;

  /** Fails with a KelvinException if the disk is full or faulty. */
  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  ScratchFile(BlobStore store, int byteCount) {
    draft = store.createPackDraft(byteCount);
    arena = Arena.ofShared();
    try {
      bytes = draft.mapZeroedBytes(arena).order(ByteOrder.nativeOrder());
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** The buffer must not be accessed after {@link #close}. */
  ByteBuffer getBytes() {
    return bytes;
  }

  @Override
  public void close() {
    arena.close();
    draft.close();
  }
}
