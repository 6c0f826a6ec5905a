package io.kelvin.executor.read;

import static io.kelvin.executor.read.FakeStorage.INDEX;
import static io.kelvin.executor.read.FakeStorage.TILE_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.peer.Peers;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the coordinates of {@link FakeStorage}'s tiles as a job does, and checks their bytes. */
final class TestReader {
  static final long PROBE_TIMEOUT_MILLIS = 1_000;
  private static final int[] COLUMNS = {TileIndex.LAT_COLUMN, TileIndex.LON_COLUMN};

  final ChunkSource source;

  /** Every chunk whose number is a multiple of this is read. */
  int chunkStride = 1;

  /** The buckets of lon that are requested, and those that must be returned. */
  BucketFilter lonFilter = BucketFilter.ALL;

  BucketFilter expectedLonFilter = BucketFilter.ALL;

  /** The buffer space that a job would have reserved for the last read. */
  long reservedBytes;

  long freeIndexPoolBytes = Integer.MAX_VALUE;
  List<String> addresses;

  /** If set, the columns are prefetched, and this runs before they are read. */
  @Nullable Runnable afterPrefetch;

  private final FakeLoop clock;

  TestReader(FakeLoop clock, Transport transport, CacheDisk disk, List<String> addresses) {
    this.clock = clock;
    this.addresses = addresses;
    Peers peers = new Peers(transport, clock);
    MemoryBudget budget = new MemoryBudget(256 << 20);
    source =
        new ChunkSource(
            clock,
            transport,
            new SplittableRandom(1),
            peers,
            budget,
            () -> freeIndexPoolBytes,
            disk);
  }

  CompletableFuture<ChunkLease.Demand> readTiles(
      long firstBlobId, int tileCount, long deferralMillis, ChunkSource.CacheAccess access) {
    RunTask.Builder task = RunTask.newBuilder().addAllStorageAddresses(addresses);
    ColumnSelection.Builder columns = new ColumnSelection.Builder();
    for (long blobId = firstBlobId; blobId < firstBlobId + tileCount; blobId++) {
      task.addBlobIds(blobId).addIndexLengths(INDEX.getIndexLength());
      task.addReplicaCounts(addresses.size());
      IntStream.range(0, addresses.size()).forEach(task::addReplicas);
      for (int chunk = 0; chunk < INDEX.getChunkCount(); chunk += chunkStride) {
        columns.addColumn(blobId, INDEX, chunk, TileIndex.LAT_COLUMN, BucketFilter.ALL);
        columns.addColumn(blobId, INDEX, chunk, TileIndex.LON_COLUMN, lonFilter);
      }
    }
    ColumnSelection selection = columns.build();
    ChunkLease lease =
        source.openLease(clock.getMillis() + deferralMillis, PROBE_TIMEOUT_MILLIS, access);
    lease.expectSparseBuckets();
    reservedBytes = lease.estimateBytes(selection);
    return lease
        .readIndexes(List.of(task.build()))
        .thenCompose(
            _ ->
                afterPrefetch == null
                    ? CompletableFuture.completedFuture(null)
                    : lease.prefetchColumns(selection).thenRun(afterPrefetch))
        .thenCompose(_ -> lease.readColumns(selection))
        .thenApply(
            chunks -> {
              task.getBlobIdsList().forEach(blobId -> checkColumns(chunks, blobId));
              return lease.measureDemand(task.build(), selection);
            })
        .whenComplete((_, _) -> lease.close());
  }

  private void checkColumns(ColumnChunks chunks, long blobId) {
    for (int chunk = 0; chunk < INDEX.getChunkCount(); chunk += chunkStride) {
      for (int column : COLUMNS) {
        ByteBuffer stored =
            ByteBuffer.wrap(
                TILE_BYTES, INDEX.getOffset(chunk, column), INDEX.getLength(chunk, column));
        assertEquals(
            column == TileIndex.LAT_COLUMN || expectedLonFilter.isAll()
                ? stored
                : new BucketDirectory().selectBuckets(stored, expectedLonFilter),
            chunks.getColumn(blobId, INDEX, chunk, column));
      }
    }
  }
}
