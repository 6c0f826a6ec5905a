package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredCatalog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The catalog's version counter, the retention of old versions, and what purges have forgotten. */
final class VersionHistory {
  private static final int PURGE_BUCKET_COUNT = 1024;

  /** A restore skips this many versions, and a random number below 2^44; 500 stay below 2^53. */
  private static final long MIN_SKIPPED_VERSION_COUNT = 1L << 32;

  private static final int SKIPPED_VERSION_BITS = 44;

  private record Commit(long version, long timeMillis) {}

  private long version;
  private long oldestVersion;

  /** The last commit of each second, above the oldest version. */
  private final Deque<Commit> commits = new ArrayDeque<>();

  /** By hash of the tile id: the highest end version of a purged tile. */
  private final long[] purgedEndVersions = new long[PURGE_BUCKET_COUNT];

  /**
   * The end versions of the latest purged tiles, by hash of the tile id, oldest first. A bucket
   * would make their purge a conflict for pending uploads of other tiles.
   */
  private final LinkedHashMap<Integer, Long> exactEndVersions = new LinkedHashMap<>();

  private long maxPurgedEndVersion;

  /** The versions that may have been assigned between a backup and its restore. */
  private final IdRanges skippedVersions = new IdRanges();

  private final NavigableMap<Long, Long> branchIdsByFirstVersion = new TreeMap<>();

  private boolean hasRunningTime;
  private long runningTimeMillis;

  /** The number of commands that had a running time. */
  private long commandCount;

  long getVersion() {
    return version;
  }

  long getOldestVersion() {
    return oldestVersion;
  }

  long getRunningTimeMillis() {
    return runningTimeMillis;
  }

  long getCommandCount() {
    return commandCount;
  }

  /** Records the running time of a command. */
  void advanceRunningTime(long timeMillis) {
    if (!hasRunningTime && !commits.isEmpty()) {
      // These commits have the times of wall clocks, so their retention starts anew.
      commits.clear();
      commits.add(new Commit(version, timeMillis));
    }
    hasRunningTime = true;
    runningTimeMillis = Math.max(runningTimeMillis, timeMillis);
    commandCount++;
  }

  /** Makes the next version differ from all that a replaced generation can have assigned. */
  void skipVersions(long entropy) {
    long start = getNextVersion();
    skippedVersions.addRange(
        start,
        start + MIN_SKIPPED_VERSION_COUNT + (entropy >>> (Long.SIZE - SKIPPED_VERSION_BITS)));
  }

  /** Returns whether a restore has happened, and {@code candidate} is not of this catalog. */
  boolean isLostInRestore(long candidate) {
    return skippedVersions.contains(candidate)
        || (candidate > version && skippedVersions.getEnd() > 0);
  }

  /** Assigns the later versions under {@code branchId}, unless that is 0. */
  void startBranch(long branchId) {
    if (branchId != 0) {
      branchIdsByFirstVersion.put(version + 1, branchId);
    }
  }

  /** Returns the id of the branch that assigned {@code assignedVersion}, or 0. */
  long getBranchId(long assignedVersion) {
    Map.Entry<Long, Long> branch = branchIdsByFirstVersion.floorEntry(assignedVersion);
    return branch == null ? 0 : branch.getValue();
  }

  private long getNextVersion() {
    return Math.max(version + 1, skippedVersions.getEnd());
  }

  /** Returns the version of a change at {@code timeMillis}. */
  long incrementVersion(long timeMillis) {
    if (!commits.isEmpty() && commits.getLast().timeMillis() / 1000 == timeMillis / 1000) {
      commits.removeLast();
    }
    version = getNextVersion();
    commits.addLast(new Commit(version, timeMillis));
    return version;
  }

  /** Returns the version of a change that every snapshot reads alike, and that supersedes none. */
  long incrementLayoutVersion() {
    version = getNextVersion();
    return version;
  }

  /** Stops retaining the versions that were superseded at or before {@code timeMillis}. */
  void expireVersions(long timeMillis) {
    while (!commits.isEmpty() && commits.getFirst().timeMillis() <= timeMillis) {
      oldestVersion = commits.removeFirst().version();
    }
  }

  void recordPurge(int tileIdHash, long endVersion, int exactPurgeCount) {
    // The tiles of a deleted dataset end at a version below those that were purged before them.
    exactEndVersions.putLast(
        tileIdHash, Math.max(endVersion, exactEndVersions.getOrDefault(tileIdHash, 0L)));
    while (exactEndVersions.size() > exactPurgeCount) {
      Map.Entry<Integer, Long> oldest = exactEndVersions.pollFirstEntry();
      int bucket = oldest.getKey() & (PURGE_BUCKET_COUNT - 1);
      purgedEndVersions[bucket] = Math.max(purgedEndVersions[bucket], oldest.getValue());
    }
    maxPurgedEndVersion = Math.max(maxPurgedEndVersion, endVersion);
  }

  /** Returns an upper bound on the end version of any purged tile with this hash. */
  long getPurgedEndVersion(int tileIdHash) {
    return exactEndVersions.getOrDefault(
        tileIdHash, purgedEndVersions[tileIdHash & (PURGE_BUCKET_COUNT - 1)]);
  }

  /** Returns the lowest version none of whose tiles has been purged. */
  long getOldestCompleteVersion() {
    return maxPurgedEndVersion;
  }

  void save(StoredCatalog.Builder stored) {
    stored
        .setVersion(version)
        .setOldestVersion(oldestVersion)
        .addAllSkippedVersionBounds(skippedVersions.getBounds())
        .addAllBranchFirstVersions(branchIdsByFirstVersion.keySet())
        .addAllBranchIds(branchIdsByFirstVersion.values())
        .setCommandCount(commandCount);
    if (hasRunningTime) {
      stored.setRunningTimeMillis(runningTimeMillis);
    }
    for (Commit commit : commits) {
      stored.addHistoryVersions(commit.version()).addHistoryTimeMillis(commit.timeMillis());
    }
    Arrays.stream(purgedEndVersions).forEach(stored::addPurgedEndVersions);
    stored
        .addAllExactPurgeHashes(exactEndVersions.keySet())
        .addAllExactPurgeEndVersions(exactEndVersions.values());
  }

  void load(StoredCatalog stored) {
    version = stored.getVersion();
    oldestVersion = stored.getOldestVersion();
    skippedVersions.addBounds(stored.getSkippedVersionBoundsList());
    for (int index = 0; index < stored.getBranchIdsCount(); index++) {
      branchIdsByFirstVersion.put(stored.getBranchFirstVersions(index), stored.getBranchIds(index));
    }
    hasRunningTime = stored.hasRunningTimeMillis();
    runningTimeMillis = stored.getRunningTimeMillis();
    commandCount = stored.getCommandCount();
    for (int index = 0; index < stored.getHistoryVersionsCount(); index++) {
      commits.add(new Commit(stored.getHistoryVersions(index), stored.getHistoryTimeMillis(index)));
    }
    Arrays.setAll(purgedEndVersions, stored::getPurgedEndVersions);
    maxPurgedEndVersion = Arrays.stream(purgedEndVersions).max().orElseThrow();
    for (int index = 0; index < stored.getExactPurgeHashesCount(); index++) {
      recordPurge(
          stored.getExactPurgeHashes(index),
          stored.getExactPurgeEndVersions(index),
          Integer.MAX_VALUE);
    }
  }
}
