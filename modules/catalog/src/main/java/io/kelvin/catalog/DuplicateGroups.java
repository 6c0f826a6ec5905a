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

  /** A member without the characters of its id. */
  private static final int MEMBER_HEAP_BYTES = 104;

  private final Map<String, Long> groupIdsByTileId = new TreeMap<>();
  private long heapBytes;

  long estimateHeapBytes() {
    return heapBytes;
  }

  long getGroupId(String tileId) {
    return groupIdsByTileId.getOrDefault(tileId, NO_GROUP);
  }

  void addMember(String tileId, long groupId) {
    if (groupIdsByTileId.put(tileId, groupId) == null) {
      heapBytes += MEMBER_HEAP_BYTES + tileId.length();
    }
  }

  void removeMember(String tileId) {
    if (groupIdsByTileId.remove(tileId) != null) {
      heapBytes -= MEMBER_HEAP_BYTES + tileId.length();
    }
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
