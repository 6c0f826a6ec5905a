package io.kelvin.storage;

import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The order in which the scrub visits tiles, pass after pass. It lists a shard only when it reaches
 * it, so that no new tile waits for longer than a pass. Blocking, and not thread-safe.
 */
final class ScrubPass {
  /**
   * @param key the tile to verify, or null at the end of a pass
   * @param progress what holds once this step and all earlier ones are complete
   */
  record Step(@Nullable BlobKey key, long length, ScrubProgress progress) {}

  private final BlobStore store;
  private final EventLoop clock;
  private final Queue<BlobKey> shardKeys = new ArrayDeque<>();
  private ScrubProgress progress;
  private int nextShard;
  private long shardStartSeconds;

  /** Whether the first listing, which resumes the pass of an earlier process, is still to come. */
  private boolean isResuming;

  ScrubPass(BlobStore store, EventLoop clock, ScrubProgress progress) {
    this.store = store;
    this.clock = clock;
    this.progress = progress;
    nextShard = Shard.getIndex(progress.cursorId());
    isResuming = progress.cursorId() != 0;
  }

  Step takeStep() {
    while (shardKeys.isEmpty() && nextShard < Shard.COUNT) {
      listNextShard();
    }
    BlobKey key = shardKeys.poll();
    if (key == null) {
      nextShard = 0;
      progress = progress.withCursor(0, shardStartSeconds);
      return new Step(null, 0, progress);
    }
    progress = progress.withCursor(key.id(), shardStartSeconds);
    if (shardKeys.isEmpty()) {
      progress = progress.withVerifiedShards(nextShard - 1, nextShard, shardStartSeconds);
    }
    return new Step(key, Math.max(0, store.getStoredLength(key)), progress);
  }

  /** Queues the tiles of the next shard that has any to verify. */
  private void listNextShard() {
    long nowSeconds = clock.getEpochMillis() / 1000;
    BlobStore.Page page = store.list(BlobKind.BLOB_KIND_TILE, nextShard);
    int endShard = page.nextPosition() == 0 ? Shard.COUNT : page.nextPosition();
    int shard =
        isResuming
            ? nextShard
            : page.keys().stream()
                .mapToInt(key -> Shard.getIndex(key.id()))
                .filter(index -> index >= nextShard)
                .min()
                .orElse(endShard - 1);
    List<BlobKey> keys =
        page.keys().stream()
            .filter(key -> Shard.getIndex(key.id()) == shard)
            .filter(key -> !isResuming || key.id() > progress.cursorId())
            .sorted(Comparator.comparingLong(BlobKey::id))
            .toList();
    shardKeys.addAll(keys);
    shardStartSeconds = isResuming ? progress.shardStartSeconds() : nowSeconds;
    progress =
        progress.withVerifiedShards(
            nextShard, keys.isEmpty() ? shard + 1 : shard, shardStartSeconds);
    nextShard = shard + 1;
    isResuming = false;
  }
}
