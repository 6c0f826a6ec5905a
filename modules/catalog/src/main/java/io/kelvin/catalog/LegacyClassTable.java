package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredLegacyClasses;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The class ids of a dataset's live legacy tiles by version, since their records are immutable. */
final class LegacyClassTable {
  private static final int ENTRY_HEAP_BYTES = 64;
  private static final int ID_HEAP_BYTES = 8;

  private final Map<Long, List<Integer>> classIdsByVersion = new TreeMap<>();
  private final Map<List<Integer>, List<Integer>> distinctClassIds = new HashMap<>();

  private long distinctHeapBytes;

  long estimateHeapBytes() {
    return (long) classIdsByVersion.size() * ENTRY_HEAP_BYTES + distinctHeapBytes;
  }

  boolean containsTile(long version) {
    return classIdsByVersion.containsKey(version);
  }

  @Nullable List<Integer> findIds(long version) {
    return classIdsByVersion.get(version);
  }

  void addTile(long version, List<Integer> classIds) {
    if (!distinctClassIds.containsKey(classIds)) {
      distinctHeapBytes += ENTRY_HEAP_BYTES + (long) classIds.size() * ID_HEAP_BYTES;
    }
    classIdsByVersion.put(
        version, distinctClassIds.computeIfAbsent(List.copyOf(classIds), ids -> ids));
  }

  /** Returns the tile's class ids, or null if it had none. */
  @Nullable List<Integer> removeTile(long version) {
    return classIdsByVersion.remove(version);
  }

  List<StoredLegacyClasses> save() {
    Map<List<Integer>, StoredLegacyClasses.Builder> groups = new LinkedHashMap<>();
    classIdsByVersion.forEach(
        (version, classIds) ->
            groups
                .computeIfAbsent(
                    classIds, ids -> StoredLegacyClasses.newBuilder().addAllClassIds(ids))
                .addVersions(version));
    return groups.values().stream().map(StoredLegacyClasses.Builder::build).toList();
  }

  void load(StoredLegacyClasses stored) {
    stored.getVersionsList().forEach(version -> addTile(version, stored.getClassIdsList()));
  }
}
