package io.kelvin.catalog;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CoordinateHash;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Compares a commit's coordinates other than position and time with those of stored tiles. */
final class CoordinateComparator {
  /** In ascending order of precedence among the coordinates of two tiles. */
  enum Relation {
    EQUAL,
    /** Only one tile states the coordinate. */
    UNKNOWN,
    /** The coordinate varies within the commit, and the other tile has another range. */
    OTHER_RANGE,
    /** The values differ, but are not a variable of both tiles. */
    DIFFERENT,
    /** The values differ, and a query can select the readings of either tile by them. */
    SELECTABLE
  }

  /** The relation of two tiles, and the coordinate that decides it. */
  record Comparison(Relation relation, String name) {}

  private final CommitTile commit;
  private final Map<String, VariableInfo> variables = new HashMap<>();
  private final Map<String, Long> statedHashes = new HashMap<>();

  CoordinateComparator(CommitTile commit) {
    this.commit = commit;
    commit.getVariablesList().forEach(info -> variables.put(info.getName(), info));
    commit
        .getMetadata()
        .getCoordinatesList()
        .forEach(coordinate -> statedHashes.put(coordinate.getName(), coordinate.getHash()));
  }

  /** Returns {@link TileDetails#coordinateHashes}. */
  List<Long> listHashes() {
    return commit.getMetadata().getCoordinatesList().stream()
        .map(coordinate -> getHash(coordinate.getName()))
        .toList();
  }

  /** Returns whether a coordinate of the commit is a variable of {@code tile} without a hash. */
  boolean needsComputedHashes(Tile tile) {
    TileSchema schema = tile.getSummary().getSchema(tile.getDetails());
    return schema.variableNames().stream()
        .anyMatch(
            name -> statedHashes.containsKey(name) && !schema.coordinateNames().contains(name));
  }

  /**
   * Returns whether the commit changes or omits an attribute or a coordinate of {@code tile} that
   * is not a variable. The content hash does not cover these.
   */
  boolean changesMetadataOf(Tile tile) {
    TileDetails details = tile.getDetails();
    TileSchema schema = tile.getSummary().getSchema(details);
    for (int index = 0; index < schema.coordinateNames().size(); index++) {
      String name = schema.coordinateNames().get(index);
      if (!schema.variableNames().contains(name)
          && getHash(name) != details.coordinateHashes().get(index)) {
        return true;
      }
    }
    return false;
  }

  Comparison compareWith(Tile tile, List<CoordinateHash> computedHashes) {
    TileDetails details = tile.getDetails();
    TileSchema schema = tile.getSummary().getSchema(details);
    Map<String, Long> otherHashes = new HashMap<>();
    computedHashes.forEach(computed -> otherHashes.put(computed.getName(), computed.getHash()));
    for (int index = 0; index < schema.coordinateNames().size(); index++) {
      otherHashes.put(schema.coordinateNames().get(index), details.coordinateHashes().get(index));
    }
    Set<String> names = new TreeSet<>(statedHashes.keySet());
    names.addAll(otherHashes.keySet());
    Set<String> otherVariableNames = Set.copyOf(schema.variableNames());
    return names.stream()
        .map(
            name ->
                new Comparison(
                    compareValues(
                        name,
                        otherHashes.getOrDefault(name, CoordinateHashes.UNKNOWN),
                        otherVariableNames.contains(name)),
                    name))
        .max(Comparator.comparing(Comparison::relation))
        .orElse(new Comparison(Relation.EQUAL, ""));
  }

  private Relation compareValues(String name, long otherHash, boolean isVariableOfOther) {
    VariableInfo info = variables.get(name);
    return compareHashes(
        name,
        getHash(name),
        otherHash,
        info != null && isVariableOfOther,
        info != null && info.getMin() == info.getMax());
  }

  static Relation compareHashes(
      String name, long hash, long otherHash, boolean isVariableOfBoth, boolean isConstant) {
    if (hash == CoordinateHashes.UNKNOWN || otherHash == CoordinateHashes.UNKNOWN) {
      return name.startsWith(CoordinateHashes.ATTRIBUTE_PREFIX) ? Relation.EQUAL : Relation.UNKNOWN;
    }
    if (hash == otherHash) {
      return Relation.EQUAL;
    }
    if (!isVariableOfBoth) {
      return Relation.DIFFERENT;
    }
    return isConstant ? Relation.SELECTABLE : Relation.OTHER_RANGE;
  }

  private long getHash(String name) {
    VariableInfo info = variables.get(name);
    return info == null
        ? statedHashes.getOrDefault(name, CoordinateHashes.UNKNOWN)
        : CoordinateHashes.hashRange(info.getMin(), info.getMax(), info.getUnits());
  }
}
