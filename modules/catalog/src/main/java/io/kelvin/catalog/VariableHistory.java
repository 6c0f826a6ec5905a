package io.kelvin.catalog;

import io.kelvin.core.Units;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.StoredVariable;
import io.kelvin.protocol.proto.StoredVariablePeriod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of one variable over the tiles that each retained version sees.
 *
 * <p>A <em>legacy</em> tile was committed by a release that recorded no value class. The merged
 * statistics of all legacy tiles apply until each live one has been classified. Such tiles may
 * differ in their units, so their classes are counted separately.
 */
final class VariableHistory {
  /** The statistics of some versions. They have no units if the tiles' epochs or units differ. */
  record Period(VariableStats stats, boolean hasMixedEpochs, boolean hasMixedUnits) {}

  private static final int PERIOD_HEAP_BYTES = 256;

  private final String name;
  private final LiveValueClasses classes = new LiveValueClasses();
  private final LiveValueClasses legacyClasses = new LiveValueClasses();
  private final Timeline<Period> periods = new Timeline<>();
  private @Nullable VariableStats legacyStats;
  private long legacyTileCount;

  /** The empty units of {@link #legacyStats} are those of every tile, not a result of merging. */
  private boolean hasOnlyUnitlessLegacyTiles;

  /** The last version that ended a tile while the units were mixed, or 0. */
  private long mixedLegacyEndVersion;

  VariableHistory(String name) {
    this.name = name;
  }

  VariableHistory(StoredVariable stored) {
    this(stored.getInfo().getName());
    stored.getValueClassesList().forEach(classes::load);
    classes.getOmittedUnits().load(stored.getOmittedUnits());
    stored.getLegacyValueClassesList().forEach(legacyClasses::load);
    for (StoredVariablePeriod period : stored.getPeriodsList()) {
      periods.setValue(
          period.getFirstVersion(),
          new Period(
              StatsMessages.fromMessage(period.getInfo()),
              period.getHasMixedEpochs(),
              period.getHasMixedUnits()),
          0);
    }
    if (periods.isEmpty() || stored.hasLegacyInfo()) {
      legacyStats =
          StatsMessages.fromMessage(periods.isEmpty() ? stored.getInfo() : stored.getLegacyInfo());
    }
    hasOnlyUnitlessLegacyTiles = stored.getHasOnlyUnitlessLegacyTiles();
    mixedLegacyEndVersion = stored.getMixedLegacyEndVersion();
    legacyTileCount = stored.getLiveTileCount() - classes.getTileCount();
  }

  Period getPeriod(long version) {
    return periods
        .findValue(version)
        .orElseGet(
            () ->
                new Period(
                    legacyStats == null ? ValueClass.createEmpty(name, "") : legacyStats,
                    false,
                    false));
  }

  long estimateHeapBytes() {
    return classes.estimateHeapBytes()
        + legacyClasses.estimateHeapBytes()
        + (long) periods.getValuesByFirstVersion().size() * PERIOD_HEAP_BYTES;
  }

  double getClassMax(int classId) {
    return classes.getMax(classId);
  }

  /** See {@link LiveValueClasses#exceedsEpochLimit}. */
  boolean exceedsEpochLimit(String units) {
    return classes.exceedsEpochLimit(units);
  }

  /** Counts a tile, and returns the id of its value class. */
  int addTile(VariableStats stats, boolean omitsEpoch) {
    return classes.addTile(stats, omitsEpoch);
  }

  /** {@code omittedUnits} is null unless the tile's class omits the epoch. */
  void removeTile(int classId, @Nullable String omittedUnits) {
    classes.removeTile(classId, omittedUnits);
  }

  void addLegacyTile(VariableStats stats) {
    hasOnlyUnitlessLegacyTiles =
        stats.units().isEmpty() && (legacyStats == null || hasOnlyUnitlessLegacyTiles);
    legacyStats = legacyStats == null ? stats : legacyStats.merge(stats);
    legacyTileCount++;
  }

  /** Returns the id of the value class of a legacy tile that has been added. */
  int classifyLegacyTile(VariableStats stats) {
    return legacyClasses.addTile(stats, /* omitsEpoch= */ false);
  }

  boolean hasUnclassifiedTiles() {
    return legacyTileCount > legacyClasses.getTileCount();
  }

  /** {@code classId} is null if the tile has not been classified. */
  void removeLegacyTile(@Nullable Integer classId) {
    legacyTileCount--;
    if (classId != null) {
      legacyClasses.removeTile(classId, /* tileUnits= */ null);
    }
  }

  /** Returns the number of live legacy tiles if all are known to have no units, and otherwise 0. */
  long countUnitlessLegacyTiles() {
    boolean areUnitless =
        hasUnclassifiedTiles()
            ? hasOnlyUnitlessLegacyTiles
            : legacyClasses.hasOnlyUnits("", List.of());
    return areUnitless ? legacyTileCount : 0;
  }

  /**
   * Returns whether a legacy tile that {@code version} may see is known to have other units than
   * another tile. The periods do not have this, since earlier releases accepted such queries.
   */
  boolean hasMixedLegacyUnits(long version) {
    return getPeriod(version).stats().units().isEmpty()
        && (version < mixedLegacyEndVersion || hasLiveMixedLegacyUnits());
  }

  /** Returns whether only classifying the legacy tiles can show that their units agree. */
  boolean hasUnknownLegacyUnits(long version) {
    return hasUnclassifiedTiles()
        && !hasOnlyUnitlessLegacyTiles
        && getPeriod(version).stats().units().isEmpty();
  }

  /** Must precede the removal of a tile. */
  void recordMixedLegacyUnits(long endVersion) {
    if (hasLiveMixedLegacyUnits()) {
      mixedLegacyEndVersion = endVersion;
    }
  }

  private boolean hasLiveMixedLegacyUnits() {
    Set<Units> units = new HashSet<>(legacyClasses.getUnits());
    if (legacyTileCount > 0 && hasOnlyUnitlessLegacyTiles) {
      units.add(Units.parse(""));
    }
    if (units.isEmpty()) {
      return false;
    }
    units.addAll(classes.getUnits());
    return LiveValueClasses.areMixed(units) || legacyClasses.hasMixedEpochs();
  }

  /** Returns null if no legacy tile is live. The units are empty if those of the tiles differ. */
  private @Nullable VariableStats getLiveLegacyStats() {
    if (legacyTileCount == 0 || hasUnclassifiedTiles()) {
      return legacyTileCount == 0 ? null : legacyStats;
    }
    VariableStats stats = legacyClasses.mergeStats(name);
    return legacyClasses.hasMixedUnits() || legacyClasses.hasMixedEpochs()
        ? stats.withUnits("")
        : stats;
  }

  /** Records the statistics of the live tiles, unless all tiles so far are unclassified. */
  void recordPeriod(long version, long oldestVersion) {
    if (!periods.isEmpty() || classes.getTileCount() + legacyClasses.getTileCount() > 0) {
      periods.setValue(version, computePeriod(), oldestVersion);
    }
  }

  /** Returns whether the tiles that stay live have {@code units}, as far as that is known. */
  boolean acceptsUnits(String units, List<Integer> endedClassIds, long endedLegacyTileCount) {
    VariableStats legacy = getLiveLegacyStats();
    String legacyUnits =
        legacy == null || legacyTileCount == endedLegacyTileCount ? "" : legacy.units();
    return classes.hasOnlyUnits(units, endedClassIds)
        && (legacyUnits.isEmpty()
            || legacyUnits.equals(units)
            || Units.parse(legacyUnits).isSameUnit(Units.parse(units)));
  }

  /** Returns a spelling of the units that {@link #acceptsUnits} requires. */
  String getRequiredUnits() {
    VariableStats legacy = getLiveLegacyStats();
    return legacy != null && !legacy.units().isEmpty()
        ? legacy.units()
        : classes.mergeStats(name).units();
  }

  private Period computePeriod() {
    VariableStats stats = classes.mergeStats(name);
    String units = stats.units();
    boolean hasMixedEpochs = classes.hasMixedEpochs();
    boolean hasMixedUnits = classes.hasMixedUnits();
    VariableStats legacy = getLiveLegacyStats();
    if (legacy != null) {
      stats = stats.merge(legacy);
      // Empty units can also mean that the legacy tiles differ.
      units = legacy.units();
      hasMixedEpochs |=
          !units.isEmpty()
              && classes.getTileCount() > 0
              && !classes.hasEpoch(Units.parse(units).epoch());
      hasMixedUnits |= !units.isEmpty() && !classes.hasOnlyUnits(units, List.of());
    }
    return new Period(
        stats.withUnits(hasMixedEpochs || hasMixedUnits ? "" : units),
        hasMixedEpochs,
        hasMixedUnits);
  }

  void save(StoredVariable.Builder stored) {
    stored.addAllValueClasses(classes.save()).addAllLegacyValueClasses(legacyClasses.save());
    stored
        .setHasOnlyUnitlessLegacyTiles(hasOnlyUnitlessLegacyTiles)
        .setMixedLegacyEndVersion(mixedLegacyEndVersion);
    periods
        .getValuesByFirstVersion()
        .forEach(
            (version, period) ->
                stored
                    .addPeriodsBuilder()
                    .setFirstVersion(version)
                    .setInfo(StatsMessages.toMessage(period.stats()))
                    .setHasMixedEpochs(period.hasMixedEpochs())
                    .setHasMixedUnits(period.hasMixedUnits()));
    if (!classes.getOmittedUnits().isEmpty()) {
      stored.setOmittedUnits(classes.getOmittedUnits().save());
    }
    if (legacyStats != null && !periods.isEmpty()) {
      stored.setLegacyInfo(StatsMessages.toMessage(legacyStats));
    }
  }
}
