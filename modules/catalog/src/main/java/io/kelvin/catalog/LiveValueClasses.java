package io.kelvin.catalog;

import io.kelvin.core.Units;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.StoredValueClass;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Counts the live tiles of one variable by {@link ValueClass}. A tile stores the id of its class,
 * so the statistics shrink again when it ends.
 */
final class LiveValueClasses {
  private static final class Entry {
    final int id;
    final VariableStats stats;
    final Units units;
    long tileCount;

    Entry(int id, VariableStats stats) {
      this.id = id;
      this.stats = stats;
      units = Units.parse(stats.units());
    }
  }

  private final Map<VariableStats, Entry> entriesByStats = new HashMap<>();
  private final NavigableMap<Integer, Entry> entriesById = new TreeMap<>();
  private final BitSet usedIds = new BitSet();

  // Tile counts by one property. There can be a class per tile, so no update scans the classes.
  private final NavigableMap<String, Long> spellingCounts = new TreeMap<>();
  private final Map<Units, Long> unitCounts = new HashMap<>();
  private final Map<String, Long> epochCounts = new HashMap<>();
  private final NavigableMap<Double, Long> minCounts = new TreeMap<>();
  private final NavigableMap<Double, Long> maxCounts = new TreeMap<>();
  private final NavigableMap<Integer, Long> lowestBitCounts = new TreeMap<>();
  private long float64TileCount;
  private long tileCount;

  long getTileCount() {
    return tileCount;
  }

  Set<String> getEpochs() {
    return epochCounts.keySet();
  }

  /** Returns the distinct units, without their epochs. */
  Set<Units> getUnits() {
    return unitCounts.keySet();
  }

  /** Counts a tile, and returns the id of its class. */
  int addTile(VariableStats tileStats) {
    VariableStats stats = ValueClass.classify(tileStats);
    Entry entry = entriesByStats.get(stats);
    if (entry == null) {
      entry = addEntry(usedIds.nextClearBit(0), stats);
    }
    addToCounts(entry, 1);
    return entry.id;
  }

  void removeTile(int id) {
    Entry entry = getEntry(id);
    addToCounts(entry, -1);
    if (entry.tileCount == 0) {
      entriesByStats.remove(entry.stats);
      entriesById.remove(id);
      usedIds.clear(id);
    }
  }

  /** Returns whether all tiles, except one for each of {@code excludedIds}, have {@code units}. */
  boolean hasOnlyUnits(String units, List<Integer> excludedIds) {
    if (spellingCounts.size() == 1 && spellingCounts.containsKey(units)) {
      return true;
    }
    Map<Units, Long> remainingCounts = new HashMap<>(unitCounts);
    excludedIds.forEach(id -> addToCount(remainingCounts, getEntry(id).units.eraseEpoch(), -1));
    return remainingCounts.keySet().stream().allMatch(Units.parse(units)::isSameUnit);
  }

  /** Returns whether two tiles have different units, as they do while a dataset is relabelled. */
  boolean hasMixedUnits() {
    return areMixed(unitCounts.keySet());
  }

  static boolean areMixed(Set<Units> units) {
    return units.stream().anyMatch(first -> !units.stream().allMatch(first::isSameUnit));
  }

  /** Returns the bounds of all tiles, with the first of the spellings that is not empty. */
  VariableStats mergeStats(String name) {
    if (tileCount == 0) {
      return ValueClass.createEmpty(name, "");
    }
    return new VariableStats(
        name,
        Objects.requireNonNullElse(spellingCounts.higherKey(""), ""),
        minCounts.firstKey(),
        maxCounts.lastKey(),
        lowestBitCounts.firstKey(),
        float64TileCount == 0,
        0);
  }

  List<StoredValueClass> save() {
    return entriesById.values().stream()
        .map(
            entry ->
                StoredValueClass.newBuilder()
                    .setId(entry.id)
                    .setInfo(StatsMessages.toMessage(entry.stats))
                    .setTileCount(entry.tileCount)
                    .build())
        .toList();
  }

  void load(StoredValueClass stored) {
    addToCounts(
        addEntry(stored.getId(), StatsMessages.fromMessage(stored.getInfo())),
        stored.getTileCount());
  }

  private Entry getEntry(int id) {
    return Objects.requireNonNull(entriesById.get(id));
  }

  private Entry addEntry(int id, VariableStats stats) {
    Entry entry = new Entry(id, stats);
    entriesByStats.put(stats, entry);
    entriesById.put(id, entry);
    usedIds.set(id);
    return entry;
  }

  private void addToCounts(Entry entry, long change) {
    entry.tileCount += change;
    tileCount += change;
    float64TileCount += entry.stats.isFloat32() ? 0 : change;
    addToCount(spellingCounts, entry.stats.units(), change);
    addToCount(unitCounts, entry.units.eraseEpoch(), change);
    addToCount(epochCounts, entry.units.epoch(), change);
    addToCount(minCounts, entry.stats.min(), change);
    addToCount(maxCounts, entry.stats.max(), change);
    addToCount(lowestBitCounts, entry.stats.lowestBitExponent(), change);
  }

  static <K> void addToCount(Map<K, Long> counts, K key, long change) {
    counts.merge(key, change, (count, _) -> count + change == 0 ? null : count + change);
  }
}
