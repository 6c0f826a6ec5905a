package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredCatalog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** The catalog's version counter, the retention of old versions, and what purges have forgotten. */
final class VersionHistory {
  private static final int PURGE_BUCKET_COUNT = 1024;

  private record Commit(long version, long timeMillis) {}

  private long version;
  private long oldestVersion;

  /** The last commit of each second, above the oldest version. */
  private final Deque<Commit> commits = new ArrayDeque<>();

  /** By hash of the tile id: the highest end version of a purged tile. */
  private final long[] purgedEndVersions = new long[PURGE_BUCKET_COUNT];

  private long maxPurgedEndVersion;

  long getVersion() {
    return version;
  }

  long getOldestVersion() {
    return oldestVersion;
  }

  /** Returns the version of a change at {@code timeMillis}. */
  long incrementVersion(long timeMillis) {
    if (!commits.isEmpty() && commits.getLast().timeMillis() / 1000 == timeMillis / 1000) {
      commits.removeLast();
    }
    commits.addLast(new Commit(++version, timeMillis));
    return version;
  }

  /** Stops retaining the versions that were superseded at or before {@code timeMillis}. */
  void expireVersions(long timeMillis) {
    while (!commits.isEmpty() && commits.getFirst().timeMillis() <= timeMillis) {
      oldestVersion = commits.removeFirst().version();
    }
  }

  void recordPurge(int tileIdHash, long endVersion) {
    purgedEndVersions[tileIdHash & (PURGE_BUCKET_COUNT - 1)] = endVersion;
    maxPurgedEndVersion = endVersion;
  }

  /** Returns an upper bound on the end version of any purged tile with this hash. */
  long getPurgedEndVersion(int tileIdHash) {
    return purgedEndVersions[tileIdHash & (PURGE_BUCKET_COUNT - 1)];
  }

  /** Returns the lowest version none of whose tiles has been purged. */
  long getOldestCompleteVersion() {
    return maxPurgedEndVersion;
  }

  void save(StoredCatalog.Builder stored) {
    stored.setVersion(version).setOldestVersion(oldestVersion);
    for (Commit commit : commits) {
      stored.addHistoryVersions(commit.version()).addHistoryTimeMillis(commit.timeMillis());
    }
    Arrays.stream(purgedEndVersions).forEach(stored::addPurgedEndVersions);
  }

  void load(StoredCatalog stored) {
    version = stored.getVersion();
    oldestVersion = stored.getOldestVersion();
    for (int index = 0; index < stored.getHistoryVersionsCount(); index++) {
      commits.add(new Commit(stored.getHistoryVersions(index), stored.getHistoryTimeMillis(index)));
    }
    Arrays.setAll(purgedEndVersions, stored::getPurgedEndVersions);
    maxPurgedEndVersion = Arrays.stream(purgedEndVersions).max().orElseThrow();
  }
}
