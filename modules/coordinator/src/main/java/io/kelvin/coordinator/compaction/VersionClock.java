package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.term.LeaderTerm;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells the age of catalog versions, from samples of this term. Those of earlier terms count as
 * arbitrarily old, so that changes of leader can hasten compaction but never postpone it.
 */
final class VersionClock {
  private static final int SAMPLES_PER_QUIET_TIME = 16;

  private final LeaderTerm term;
  private final NavigableMap<Long, Long> versionsByMillis = new TreeMap<>();

  VersionClock(LeaderTerm term) {
    this.term = term;
    versionsByMillis.put(term.getMillis(), term.getCatalog().getVersion());
  }

  /** Call this periodically. */
  void sampleVersion() {
    long nowMillis = term.getMillis();
    long intervalMillis = term.getOptions().compaction().quietMillis() / SAMPLES_PER_QUIET_TIME;
    if (nowMillis - versionsByMillis.lastKey() >= intervalMillis) {
      versionsByMillis.put(nowMillis, term.getCatalog().getVersion());
      long oldestMillis = findSample(term.getOptions().compaction().maxDelayMillis()).getKey();
      versionsByMillis.headMap(oldestMillis).clear();
    }
  }

  /** Returns a version that is at least {@code ageMillis} old, as are all earlier ones. */
  long getVersionOfAge(long ageMillis) {
    return findSample(ageMillis).getValue();
  }

  private Map.Entry<Long, Long> findSample(long ageMillis) {
    Map.Entry<Long, Long> sample = versionsByMillis.floorEntry(term.getMillis() - ageMillis);
    return sample == null ? versionsByMillis.firstEntry() : sample;
  }
}
