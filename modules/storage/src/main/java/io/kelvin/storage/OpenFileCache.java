package io.kelvin.storage;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently read blob files, kept open. Thread-safe. */
final class OpenFileCache {
  /** An open file and its header. */
  record Entry(BlobFile file, BlobStore.Info info) {}

  private final int capacity;
  private final LinkedHashMap<BlobKey, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  OpenFileCache(int capacity) {
    this.capacity = capacity;
  }

  /** Returns an entry whose file the caller releases. */
  synchronized @Nullable Entry acquire(BlobKey key) {
    Entry entry = entries.get(key);
    if (entry != null) {
      entry.file().retain();
    }
    return entry;
  }

  /** Adds the entry, with a reference of the cache's own to its file. */
  synchronized void put(BlobKey key, Entry entry) {
    entry.file().retain();
    release(entries.put(key, entry));
    if (entries.size() > capacity) {
      release(entries.pollFirstEntry().getValue());
    }
  }

  synchronized void remove(BlobKey key) {
    release(entries.remove(key));
  }

  synchronized void clear() {
    entries.values().forEach(OpenFileCache::release);
    entries.clear();
  }

  private static void release(@Nullable Entry entry) {
    if (entry != null) {
      entry.file().release();
    }
  }
}
