package io.kelvin.catalog;

import io.kelvin.catalog.CoordinateComparator.Comparison;
import io.kelvin.catalog.CoordinateComparator.Relation;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.GranuleKey;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares the coordinates of two tiles other than position and time, and their platforms. */
final class LevelComparator {
  private final @Nullable TileProfile upload;

  /** By blob id and name, the hashes of variables that their tile does not state as coordinates. */
  private final Map<Long, Map<String, Long>> computedHashes = new HashMap<>();

  /** Only an {@code upload} shows which variables of two stored tiles may be their level. */
  LevelComparator(@Nullable TileProfile upload, List<TileComparison> comparisons) {
    this.upload = upload;
    for (TileComparison comparison : comparisons) {
      for (TileComparison.Side side : List.of(comparison.getFirst(), comparison.getSecond())) {
        Map<String, Long> hashes =
            computedHashes.computeIfAbsent(side.getBlobId(), _ -> new HashMap<>());
        side.getCoordinatesList().forEach(hash -> hashes.put(hash.getName(), hash.getHash()));
      }
    }
  }

  Set<String> listCoordinateNames(TileProfile first, TileProfile second) {
    Set<String> names = new TreeSet<>(first.coordinateHashes().keySet());
    names.addAll(second.coordinateHashes().keySet());
    if (upload != null) {
      upload.coordinateHashes().keySet().stream()
          .filter(first.variableNames()::contains)
          .forEach(names::add);
    }
    names.removeAll(GranuleKey.CORRECTABLE_NAMES);
    return names;
  }

  /** A variable whose hash has not been computed yet is UNKNOWN. */
  Comparison compareLevels(TileProfile first, TileProfile second) {
    return listCoordinateNames(first, second).stream()
        .map(name -> new Comparison(compareCoordinate(first, second, name), name))
        .max(Comparator.comparing(Comparison::relation))
        .orElse(new Comparison(Relation.EQUAL, ""));
  }

  /** Returns whether a query can tell the tiles apart by a height, a member or a wavelength. */
  boolean haveDifferentLevels(TileProfile first, TileProfile second) {
    return listCoordinateNames(first, second).stream()
        .filter(CoordinateHashes::isLevelName)
        .anyMatch(name -> compareCoordinate(first, second, name) == Relation.SELECTABLE);
  }

  /**
   * Returns the levels by which a tile that states another hash has {@link #haveDifferentLevels}.
   */
  Map<String, Long> mapLevelHashes(TileProfile tile) {
    return mapConstantHashes(tile, CoordinateHashes::isLevelName);
  }

  /** Returns the other coordinates by which a tile that states another hash is SELECTABLE. */
  Map<String, Long> mapRunHashes(TileProfile tile) {
    return mapConstantHashes(
        tile,
        name -> tile.coordinateHashes().containsKey(name) && !CoordinateHashes.isLevelName(name));
  }

  private Map<String, Long> mapConstantHashes(TileProfile tile, Predicate<String> isIncluded) {
    Map<String, Long> hashesByName = new TreeMap<>();
    tile.variableNames().stream()
        .filter(name -> isIncluded.test(name) && isConstant(name))
        .forEach(name -> hashesByName.put(name, getHash(tile, name)));
    hashesByName.values().removeIf(hash -> hash == CoordinateHashes.UNKNOWN);
    return hashesByName;
  }

  private boolean isConstant(String name) {
    VariableInfo info = upload == null ? null : upload.variableInfos().get(name);
    return info == null || info.getMin() == info.getMax();
  }

  private Relation compareCoordinate(TileProfile first, TileProfile second, String name) {
    return CoordinateComparator.compareHashes(
        name,
        getHash(first, name),
        getHash(second, name),
        first.variableNames().contains(name) && second.variableNames().contains(name),
        isConstant(name));
  }

  private long getHash(TileProfile tile, String name) {
    VariableInfo info = tile.variableInfos().get(name);
    if (info != null && !tile.coordinateHashes().containsKey(name)) {
      return CoordinateHashes.hashRange(info.getMin(), info.getMax(), info.getUnits());
    }
    Map<String, Long> computed = computedHashes.getOrDefault(tile.getBlobId(), Map.of());
    return tile.coordinateHashes()
        .getOrDefault(name, computed.getOrDefault(name, CoordinateHashes.UNKNOWN));
  }
}
