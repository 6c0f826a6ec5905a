package io.kelvin.consensus;

import io.kelvin.consensus.proto.DigestRecord;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.ratis.server.raftlog.RaftLog;

/** The digests of a member's state after its latest log entries. Thread-safe. */
final class DigestHistory {
  /** Far more than the entries that a leader can append between a digest and its own entry. */
  private static final int MAX_DIGEST_COUNT = 256;

  private final NavigableMap<Long, Long> digestsByIndex = new TreeMap<>();
  private boolean hasDiverged;

  /** Records a state that has been loaded, and has no relation to the earlier digests. */
  synchronized void resetState(long index, long digest) {
    digestsByIndex.clear();
    digestsByIndex.put(index, digest);
    hasDiverged = false;
  }

  /** Records that there is no state until {@link #resetState}. */
  synchronized void discardDigests() {
    digestsByIndex.clear();
  }

  synchronized void addDigest(long index, long digest) {
    digestsByIndex.put(index, digest);
    if (digestsByIndex.size() > MAX_DIGEST_COUNT) {
      digestsByIndex.pollFirstEntry();
    }
  }

  /** Returns the index of the last entry that the state includes. */
  synchronized long getStateIndex() {
    return digestsByIndex.isEmpty() ? RaftLog.INVALID_LOG_INDEX : digestsByIndex.lastKey();
  }

  /** Returns nothing if the state has no digest. */
  synchronized Optional<DigestRecord> findLatest() {
    return Optional.ofNullable(digestsByIndex.lastEntry())
        .filter(latest -> latest.getValue() != 0)
        .map(
            latest ->
                DigestRecord.newBuilder()
                    .setIndex(latest.getKey())
                    .setValue(latest.getValue())
                    .build());
  }

  /**
   * Compares a leader's digest. One from before a loaded snapshot is skipped, since a difference
   * also shows in each later one.
   */
  synchronized void compareDigest(DigestRecord expected) {
    hasDiverged |=
        digestsByIndex.getOrDefault(expected.getIndex(), expected.getValue())
            != expected.getValue();
  }

  /** Returns whether a comparison has failed since {@link #resetState}. */
  synchronized boolean hasDiverged() {
    return hasDiverged;
  }
}
