package io.kelvin.storage;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently read blob files, kept open. Thread-safe. */
final class OpenFileCache {
  /** An open file and its header. */
  record Entry(BlobFile file, BlobStore.Info info) {}

  private static final int VERSION_COUNT = 256;

  private final int capacity;

  /** Counts the removals of keys, by their hashes. */
  private final long[] versions = new long[VERSION_COUNT];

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

  synchronized long getVersion(BlobKey key) {
    return versions[getVersionIndex(key)];
  }

  /**
   * Adds the entry, with a reference of the cache's own to its file, unless the key was removed
   * since it had {@code version}: the file can then have been deleted or replaced while it opened.
   */
  void put(BlobKey key, Entry entry, long version) {
    Entry displaced;
    synchronized (this) {
      if (version != getVersion(key)) {
        return;
      }
      entry.file().retain();
      displaced = entries.put(key, entry);
      if (entries.size() > capacity) {
        displaced = entries.pollFirstEntry().getValue();
      }
    }
    release(displaced);
  }

  /** Closes the file outside the monitor, which network threads take, since that can block. */
  void remove(BlobKey key) {
    Entry removed;
    synchronized (this) {
      versions[getVersionIndex(key)]++;
      removed = entries.remove(key);
    }
    release(removed);
  }

  synchronized void clear() {
    entries.values().forEach(OpenFileCache::release);
    entries.clear();
  }

  private static int getVersionIndex(BlobKey key) {
    return Math.floorMod(key.id() + key.part(), VERSION_COUNT);
  }

  private static void release(@Nullable Entry entry) {
    if (entry != null) {
      entry.file().release();
    }
  }
}
