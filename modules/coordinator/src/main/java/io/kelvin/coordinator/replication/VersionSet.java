package io.kelvin.coordinator.replication;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A set of catalog versions that takes one bit for each where they are dense. */
final class VersionSet {
  private static final int PAGE_LENGTH = 1 << 12;

  private final Map<Long, BitSet> pages = new HashMap<>();

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** Returns false if the set already has {@code version}. */
  boolean addVersion(long version) {
    boolean isNew = !containsVersion(version);
    pages.computeIfAbsent(version / PAGE_LENGTH, _ -> new BitSet()).set(getBitIndex(version));
    return isNew;
  }

  boolean containsVersion(long version) {
    BitSet page = pages.get(version / PAGE_LENGTH);
    return page != null && page.get(getBitIndex(version));
  }

  private static int getBitIndex(long version) {
    return Math.floorMod(version, PAGE_LENGTH);
  }
}
