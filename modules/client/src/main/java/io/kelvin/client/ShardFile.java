package io.kelvin.client;

import io.kelvin.core.Checksums;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One Zarr shard: encoded chunks in any order, then a little-endian uint64 offset and length for
 * each slot, then the CRC32C of that index. Thread-safe.
 *
 * <p>The file is open only during a call, because a result can have thousands of unfinished shards.
 * It only grows, so what an interrupted process has left is either adopted or unreferenced.
 */
final class ShardFile {
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  /** Every byte of the offset and the length of an absent chunk. */
  private static final byte ABSENT = -1;

  /** A verified chunk for the index entry {@code slot}. */
  record Chunk(String key, int slot, FileDigest digest) {}

  private final OutputFiles files;
  private final String key;
  private final Path path;
  private final int slotCount;
  private final Map<Integer, StoredChunk> chunksBySlot = new ConcurrentHashMap<>();
  private FileDigest digest;

  ShardFile(OutputFiles files, String key, int slotCount) {
    this.files = files;
    this.key = key;
    this.slotCount = slotCount;
    path = files.getRoot().resolve(key);
    try {
      digest = Files.exists(path) ? FileDigest.readFile(path) : FileDigest.EMPTY;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Appends the start of {@code values}, which concatenates {@code chunks}, unless the file has
   * them all. Without the monitor, concurrent writers would spin on the kernel's lock of the file.
   */
  synchronized List<StoredChunk> appendChunks(List<Chunk> chunks, byte[] values) {
    FileDigest batch = FileDigest.EMPTY;
    List<StoredChunk> storedChunks = new ArrayList<>();
    boolean hasNewChunk = false;
    for (Chunk chunk : chunks) {
      StoredChunk stored = chunksBySlot.get(chunk.slot());
      if (stored == null) {
        hasNewChunk = true;
        stored =
            new StoredChunk(
                chunk.key(), key, true, digest.length() + batch.length(), chunk.digest());
      }
      storedChunks.add(stored);
      batch = batch.concatenate(chunk.digest());
    }
    if (hasNewChunk) {
      appendBytes(values, batch);
      for (int index = 0; index < chunks.size(); index++) {
        adoptChunk(chunks.get(index).slot(), storedChunks.get(index));
      }
    }
    return storedChunks;
  }

  /** Indexes a chunk that the file already has. */
  void adoptChunk(int slot, StoredChunk chunk) {
    chunksBySlot.put(slot, chunk);
  }

  /** Makes every slot without a chunk refer to one copy of {@code value}. */
  synchronized void fillAbsentSlots(byte[] value) {
    if (chunksBySlot.size() < slotCount) {
      var chunk = new StoredChunk("", key, true, digest.length(), FileDigest.of(value));
      appendBytes(value, chunk.digest());
      for (int slot = 0; slot < slotCount; slot++) {
        chunksBySlot.putIfAbsent(slot, chunk);
      }
    }
  }

  /** Completes the file. */
  synchronized void appendIndex() {
    int checksumOffset = slotCount * SLOT_BYTES;
    byte[] bytes = new byte[checksumOffset + Integer.BYTES];
    Arrays.fill(bytes, ABSENT);
    ByteBuffer index = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    chunksBySlot.forEach(
        (slot, chunk) ->
            index
                .position(slot * SLOT_BYTES)
                .putLong(chunk.offset())
                .putLong(chunk.digest().length()));
    index.putInt(checksumOffset, Checksums.computeCrc32c(index.slice(0, checksumOffset)));
    chunksBySlot.clear();
    appendBytes(bytes, FileDigest.of(bytes));
    files.registerFile(key, digest);
  }

  private void appendBytes(byte[] bytes, FileDigest appended) {
    try (var output = new FileOutputStream(path.toFile(), /* append= */ true)) {
      output.write(bytes, 0, (int) appended.length());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    digest = digest.concatenate(appended);
    files.recordWrite(key, appended.length());
  }
}
