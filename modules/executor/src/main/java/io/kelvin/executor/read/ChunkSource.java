package io.kelvin.executor.read;

import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.peer.Peers;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.ReadState;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Supplies a node's jobs with verified indexes and column chunks, from memory, the local disk or
 * the storage nodes. Confined to the event loop.
 */
public final class ChunkSource {
  /** Parsed indexes count toward the cache's limit, and take at most this part of it. */
  private static final int INDEX_SHARE_DIVISOR = 8;

  /** If their part is smaller, they serve only running queries, which need more. */
  private static final long MIN_RETAINED_INDEX_BYTES = 2 << 20;

  /** For a smaller index, waiting for another job's request costs more than a second copy. */
  private static final int MIN_SHARED_INDEX_BYTES = 64 << 10;

  private static final double MIN_SLOW_LATENCY_MILLIS = 50;

  /**
   * What a query may use of the caches. It sees the parsed indexes from a sequence number on, and
   * nothing once {@link #clear} has ended its generation.
   */
  public record CacheAccess(boolean usesDisk, long minIndexSequence, int generation) {
    /** Returns what a job of both queries may use. */
    public CacheAccess intersect(CacheAccess other) {
      return new CacheAccess(
          usesDisk && other.usesDisk,
          Math.max(minIndexSequence, other.minIndexSequence),
          Math.min(generation, other.generation));
    }
  }

  final ReplicaReader reader;
  final IndexCache indexCache;
  final DiskCache diskCache;
  final Transport transport;
  final PrefetchBuffer prefetchBuffer = new PrefetchBuffer();
  private final boolean hasDiskCache;
  private final boolean retainsIndexes;
  private long storageLatenessMillis;
  private int generation;

  /** The indexes yield to running tasks, which leave {@code freeIndexPoolBytes} of their pool. */
  public ChunkSource(
      EventLoop loop,
      Transport transport,
      RandomGenerator random,
      Peers peers,
      MemoryBudget budget,
      LongSupplier freeIndexPoolBytes,
      CacheDisk disk) {
    long memoryBytes = budget.getTileCacheMemoryBytes();
    long retainedBytes = Math.min(memoryBytes, disk.maxBytes() / INDEX_SHARE_DIVISOR);
    hasDiskCache = disk.maxBytes() > 0;
    retainsIndexes = retainedBytes >= Math.min(memoryBytes, MIN_RETAINED_INDEX_BYTES);
    long maxIndexBytes = retainsIndexes ? retainedBytes : memoryBytes;
    long maxFileBytes = disk.maxBytes() - (retainsIndexes ? retainedBytes : 0);
    long addedBytes = budget.getExtraCacheMemoryBytes() - budget.getStateTableBytes();
    this.transport = transport;
    reader = new ReplicaReader(loop, transport, random, peers);
    diskCache = new DiskCache(loop, transport, disk, maxFileBytes, budget);
    indexCache =
        new IndexCache(
            () -> {
              long heapBytes = Math.min(memoryBytes, freeIndexPoolBytes.getAsLong() + addedBytes);
              return Math.min(maxIndexBytes, heapBytes - diskCache.getMemoryBytes());
            });
  }

  /**
   * Empties the caches, because blob ids may now name other tiles. Queries that are running no
   * longer read or fill them.
   */
  public void clear() {
    generation++;
    indexCache.clear();
    diskCache.clear();
  }

  boolean isCurrent(CacheAccess access) {
    return access.generation() == generation;
  }

  /** Returns whether all jobs that see such an index in the cache share one read and one copy. */
  public static boolean isIndexShared(int indexLength) {
    return indexLength >= MIN_SHARED_INDEX_BYTES;
  }

  /** Returns whether recent jobs waited for storage far longer than a scan takes. */
  public boolean isStorageSlow() {
    return reader.getMeanLatencyMillis() > MIN_SLOW_LATENCY_MILLIS;
  }

  /** Its capacity is 0 until it is set. */
  public PrefetchBuffer getPrefetchBuffer() {
    return prefetchBuffer;
  }

  /**
   * Returns the input that jobs should prefetch in all, which is none unless disks have a queue.
   */
  public long getPrefetchBytes() {
    return getDiskLoad().hasBacklog() ? prefetchBuffer.getCapacityBytes() : 0;
  }

  public ReadState getReadState() {
    return reader.getMonitor().getState();
  }

  public DiskLoad getDiskLoad() {
    return reader.getDiskLoad();
  }

  /** Returns the access of a query that starts now, given its {@code cache} field. */
  public CacheAccess createCacheAccess(boolean usesCache) {
    return new CacheAccess(
        usesCache && hasDiskCache,
        usesCache && retainsIndexes ? 0 : indexCache.getNextSequence(),
        generation);
  }

  /** Extends the probe timeout of later jobs, because the storage nodes' links are congested. */
  public void setStorageLatenessMillis(long millis) {
    storageLatenessMillis = millis;
  }

  /** Begins the reads of one job. */
  public ChunkLease openLease(long deadlineMillis, long probeTimeoutMillis, CacheAccess access) {
    return new ChunkLease(this, deadlineMillis, probeTimeoutMillis + storageLatenessMillis, access);
  }
}
