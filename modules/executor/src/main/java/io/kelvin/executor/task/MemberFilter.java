package io.kelvin.executor.task;

import io.kelvin.protocol.proto.ExcludedMembers;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.TaskKind;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which members of its segments a task scans. */
final class MemberFilter {
  /** Exclusive. */
  private final long minVersion;

  private final long maxVersion;
  private final Map<Long, List<Long>> excludedVersionsByBlob = new HashMap<>();

  MemberFilter(OpenQueryRequest query, RunTask task) {
    // Without a base its version is 0, and every task is of new tiles.
    long baseVersion = query.getShape().getBase().getSnapshotVersion();
    boolean isOfNewTiles = task.getKind() == TaskKind.TASK_KIND_NEW_TILES;
    minVersion = isOfNewTiles ? baseVersion : 0;
    maxVersion = isOfNewTiles ? query.getSpec().getSnapshotVersion() : baseVersion;
    for (ExcludedMembers members : task.getExcludedMembersList()) {
      excludedVersionsByBlob.put(members.getBlobId(), members.getVersionsList());
    }
  }

  boolean containsMember(long blobId, long version) {
    return version > minVersion
        && version <= maxVersion
        && Collections.binarySearch(excludedVersionsByBlob.getOrDefault(blobId, List.of()), version)
            < 0;
  }
}
