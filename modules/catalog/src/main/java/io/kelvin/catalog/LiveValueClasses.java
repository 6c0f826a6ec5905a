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
import org.jspecify.annotations.Nullable;

/**
 * Counts the live tiles of one variable by {@link ValueClass}. A tile stores the id of its class,
 * so the statistics shrink again when it ends.
 *
 * <p>Each file can count time from its own start. Beyond {@link #MAX_EPOCH_COUNT} epochs, a class
 * therefore omits the epoch, and the tile stores its <em>omitted units</em> itself.
 */
final class LiveValueClasses {
  /** A replay uses this, so its value is frozen. */
  static final int MAX_EPOCH_COUNT = 64;

  /** An entry, its parsed units, its nodes in the maps, and its message in a snapshot. */
  private static final int CLASS_HEAP_BYTES = 800;

  private static final int HEAP_BYTES_PER_UNITS_CHARACTER = 6;

  private record Key(VariableStats stats, boolean omitsEpoch) {}

  private static final class Entry {
    final int id;
    final VariableStats stats;
    final boolean omitsEpoch;
    final Units units;
    long tileCount;

    Entry(int id, Key key) {
      this.id = id;
      stats = key.stats();
      omitsEpoch = key.omitsEpoch();
      units = Units.parse(stats.units());
    }

    long estimateHeapBytes() {
      return CLASS_HEAP_BYTES + (long) HEAP_BYTES_PER_UNITS_CHARACTER * stats.units().length();
    }
  }

  private final Map<Key, Entry> entriesByStats = new HashMap<>();
  private final NavigableMap<Integer, Entry> entriesById = new TreeMap<>();
  private final BitSet usedIds = new BitSet();

  // Tile counts by one property. There can be a class per tile, so no update scans the classes.
  private final NavigableMap<String, Long> spellingCounts = new TreeMap<>();
  private final Map<Units, Long> unitCounts = new HashMap<>();
  private final Map<String, Long> epochCounts = new HashMap<>();
  private final NavigableMap<Double, Long> minCounts = new TreeMap<>();
  private final NavigableMap<Double, Long> maxCounts = new TreeMap<>();
  private final NavigableMap<Integer, Long> lowestBitCounts = new TreeMap<>();
  private final TextTally omittedUnits = new TextTally();
  private long entryHeapBytes;
  private long float64TileCount;
  private long tileCount;

  long getTileCount() {
    return tileCount;
  }

  long estimateHeapBytes() {
    return entryHeapBytes + omittedUnits.estimateHeapBytes();
  }

  /** Two omitted units count as two epochs even if they differ only in their spelling. */
  boolean hasMixedEpochs() {
    if (omittedUnits.isEmpty() || epochCounts.size() > 1) {
      return epochCounts.size() > 1;
    }
    String units = omittedUnits.findCommonText();
    return units == null
        || !(epochCounts.isEmpty() || epochCounts.containsKey(Units.parse(units).epoch()));
  }

  /** Returns whether the tiles have {@code epoch}, unless {@link #hasMixedEpochs}. */
  boolean hasEpoch(String epoch) {
    String units = omittedUnits.findCommonText();
    return epochCounts.containsKey(epoch)
        || (units != null && Units.parse(units).epoch().equals(epoch));
  }

  /** Returns whether a class with {@code units} would exceed {@link #MAX_EPOCH_COUNT}. */
  boolean exceedsEpochLimit(String units) {
    if (epochCounts.size() < MAX_EPOCH_COUNT) {
      return false;
    }
    String epoch = Units.parse(units).epoch();
    return !epoch.isEmpty() && !epochCounts.containsKey(epoch);
  }

  /** Returns the distinct units, without their epochs. */
  Set<Units> getUnits() {
    return unitCounts.keySet();
  }

  /** Counts a tile, and returns the id of its class. */
  int addTile(VariableStats tileStats, boolean omitsEpoch) {
    VariableStats stats = ValueClass.classify(tileStats);
    if (omitsEpoch) {
      omittedUnits.addText(stats.units(), 1);
      stats = stats.withUnits(Units.eraseEpochText(stats.units()));
    }
    Key key = new Key(stats, omitsEpoch);
    Entry entry = entriesByStats.get(key);
    if (entry == null) {
      entry = addEntry(usedIds.nextClearBit(0), key);
    }
    addToCounts(entry, 1);
    return entry.id;
  }

  /** {@code tileUnits} is null unless the tile's class omits the epoch. */
  void removeTile(int id, @Nullable String tileUnits) {
    Entry entry = getEntry(id);
    addToCounts(entry, -1);
    if (entry.omitsEpoch) {
      omittedUnits.addText(Objects.requireNonNull(tileUnits), -1);
    }
    if (entry.tileCount == 0) {
      entriesByStats.remove(new Key(entry.stats, entry.omitsEpoch));
      entriesById.remove(id);
      usedIds.clear(id);
      entryHeapBytes -= entry.estimateHeapBytes();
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
        Objects.requireNonNullElse(
            omittedUnits.findCommonText(),
            Objects.requireNonNullElse(spellingCounts.higherKey(""), "")),
        minCounts.firstKey(),
        maxCounts.lastKey(),
        lowestBitCounts.firstKey(),
        float64TileCount == 0,
        0);
  }

  double getMax(int id) {
    return getEntry(id).stats.max();
  }

  TextTally getOmittedUnits() {
    return omittedUnits;
  }

  List<StoredValueClass> save() {
    return entriesById.values().stream()
        .map(
            entry ->
                StoredValueClass.newBuilder()
                    .setId(entry.id)
                    .setInfo(StatsMessages.toMessage(entry.stats))
                    .setTileCount(entry.tileCount)
                    .setOmitsEpoch(entry.omitsEpoch)
                    .build())
        .toList();
  }

  void load(StoredValueClass stored) {
    addToCounts(
        addEntry(
            stored.getId(),
            new Key(StatsMessages.fromMessage(stored.getInfo()), stored.getOmitsEpoch())),
        stored.getTileCount());
  }

  private Entry getEntry(int id) {
    return Objects.requireNonNull(entriesById.get(id));
  }

  private Entry addEntry(int id, Key key) {
    Entry entry = new Entry(id, key);
    entryHeapBytes += entry.estimateHeapBytes();
    entriesByStats.put(key, entry);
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
    if (!entry.omitsEpoch) {
      addToCount(epochCounts, entry.units.epoch(), change);
    }
    addToCount(minCounts, entry.stats.min(), change);
    addToCount(maxCounts, entry.stats.max(), change);
    addToCount(lowestBitCounts, entry.stats.lowestBitExponent(), change);
  }

  static <K> void addToCount(Map<K, Long> counts, K key, long change) {
    counts.merge(key, change, (count, _) -> count + change == 0 ? null : count + change);
  }
}
