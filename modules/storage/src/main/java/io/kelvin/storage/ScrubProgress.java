package io.kelvin.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How far the scrub has come. Times are Unix seconds, so that the time for which a node is down
 * counts.
 *
 * @param cursorId the tile after which the pass resumes, or 0 at its start
 * @param shardStartSeconds when the pass listed the shard of that tile
 * @param verifiedSeconds by shard, a time since which all its tiles have been written or verified
 */
public record ScrubProgress(long cursorId, long shardStartSeconds, List<Long> verifiedSeconds) {
  /** Returns the progress of a store that has no record of earlier verifications. */
  public static ScrubProgress createInitial(long cursorId, long nowSeconds) {
    return new ScrubProgress(cursorId, nowSeconds, Collections.nCopies(Shard.COUNT, nowSeconds));
  }

  long getOldestSeconds() {
    return Collections.min(verifiedSeconds);
  }

  ScrubProgress withCursor(long id, long startSeconds) {
    return new ScrubProgress(id, startSeconds, verifiedSeconds);
  }

  ScrubProgress withVerifiedShards(int firstShard, int endShard, long seconds) {
    List<Long> changed = new ArrayList<>(verifiedSeconds);
    Collections.fill(changed.subList(firstShard, endShard), seconds);
    return new ScrubProgress(cursorId, shardStartSeconds, changed);
  }
}
