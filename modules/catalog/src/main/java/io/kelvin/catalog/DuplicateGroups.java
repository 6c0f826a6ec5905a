package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredGroupMember;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The groups of a dataset's live tile ids whose readings coincided, and were kept. Their members
 * can be corrected one after another, although they differ meanwhile. A group is recorded at the
 * first replacement of a member, so other tiles take no memory.
 */
final class DuplicateGroups {
  static final long NO_GROUP = 0;

  private final Map<String, Long> groupIdsByTileId = new TreeMap<>();

  long getGroupId(String tileId) {
    return groupIdsByTileId.getOrDefault(tileId, NO_GROUP);
  }

  void addMember(String tileId, long groupId) {
    groupIdsByTileId.put(tileId, groupId);
  }

  void removeMember(String tileId) {
    groupIdsByTileId.remove(tileId);
  }

  List<StoredGroupMember> save() {
    return groupIdsByTileId.entrySet().stream()
        .map(
            entry ->
                StoredGroupMember.newBuilder()
                    .setTileId(entry.getKey())
                    .setGroupId(entry.getValue())
                    .build())
        .toList();
  }
}
