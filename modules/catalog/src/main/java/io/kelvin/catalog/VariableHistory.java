package io.kelvin.catalog;

import io.kelvin.core.Units;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.StoredVariable;
import io.kelvin.protocol.proto.StoredVariablePeriod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of one variable over the tiles that each retained version sees.
 *
 * <p>A <em>legacy</em> tile was committed by a release that recorded no value class. Only the
 * merged statistics of all legacy tiles are known, and they apply while one of them is live.
 */
final class VariableHistory {
  /** The statistics of some versions. They have no units if the tiles' epochs or units differ. */
  record Period(VariableStats stats, boolean hasMixedEpochs, boolean hasMixedUnits) {}

  private final String name;
  private final LiveValueClasses classes = new LiveValueClasses();
  private final Timeline<Period> periods = new Timeline<>();
  private @Nullable VariableStats legacyStats;
  private long legacyTileCount;

  VariableHistory(String name) {
    this.name = name;
  }

  VariableHistory(StoredVariable stored) {
    this(stored.getInfo().getName());
    stored.getValueClassesList().forEach(classes::load);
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

  /** Counts a tile, and returns the id of its value class. */
  int addTile(VariableStats stats) {
    return classes.addTile(stats);
  }

  void removeTile(int classId) {
    classes.removeTile(classId);
  }

  void addLegacyTile(VariableStats stats) {
    legacyStats = legacyStats == null ? stats : legacyStats.merge(stats);
    legacyTileCount++;
  }

  void removeLegacyTile() {
    legacyTileCount--;
  }

  /** Records the statistics of the live tiles, unless all tiles so far were legacy tiles. */
  void recordPeriod(long version, long oldestVersion) {
    if (!periods.isEmpty() || classes.getTileCount() > 0) {
      periods.setValue(version, computePeriod(), oldestVersion);
    }
  }

  /** Returns whether the tiles that stay live have {@code units}, as far as that is known. */
  boolean acceptsUnits(String units, List<Integer> endedClassIds, long endedLegacyTileCount) {
    String legacyUnits =
        legacyStats == null || legacyTileCount == endedLegacyTileCount ? "" : legacyStats.units();
    return classes.hasOnlyUnits(units, endedClassIds)
        && (legacyUnits.isEmpty()
            || legacyUnits.equals(units)
            || Units.parse(legacyUnits).isSameUnit(Units.parse(units)));
  }

  /** Returns a spelling of the units that {@link #acceptsUnits} requires. */
  String getRequiredUnits() {
    return legacyStats != null && legacyTileCount > 0 && !legacyStats.units().isEmpty()
        ? legacyStats.units()
        : classes.mergeStats(name).units();
  }

  private Period computePeriod() {
    VariableStats stats = classes.mergeStats(name);
    String units = stats.units();
    boolean hasMixedEpochs = classes.getEpochs().size() > 1;
    boolean hasMixedUnits = classes.hasMixedUnits();
    if (legacyStats != null && legacyTileCount > 0) {
      stats = stats.merge(legacyStats);
      // Empty units can also mean that the legacy tiles differ.
      units = legacyStats.units();
      hasMixedEpochs |=
          !units.isEmpty()
              && classes.getTileCount() > 0
              && !classes.getEpochs().contains(Units.parse(units).epoch());
      hasMixedUnits |= !units.isEmpty() && !classes.hasOnlyUnits(units, List.of());
    }
    return new Period(
        stats.withUnits(hasMixedEpochs || hasMixedUnits ? "" : units),
        hasMixedEpochs,
        hasMixedUnits);
  }

  void save(StoredVariable.Builder stored) {
    stored.addAllValueClasses(classes.save());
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
    if (legacyStats != null && !periods.isEmpty()) {
      stored.setLegacyInfo(StatsMessages.toMessage(legacyStats));
    }
  }
}
