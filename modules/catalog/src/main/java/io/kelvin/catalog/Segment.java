package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StoredSegment;
import io.kelvin.protocol.proto.TileSection;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file with chunks of several tiles, its <em>members</em>. Immutable. */
final class Segment implements SectionedFile {
  /** The end version of a live member. */
  static final long LIVE = Long.MAX_VALUE;

  /** The end version of a member that is not retained, or counts elsewhere. No snapshot sees it. */
  static final long PURGED = 0;

  private static final long[] ALL_LIVE = {};

  private final SegmentContent content;
  private final long compactionId;
  private final long version;
  private final long retiredVersion;
  private final long[] endVersions;
  private final int replicaSetId;
  private final long readingCount;
  private final @Nullable Bounds bounds;

  Segment(StoredSegment stored) {
    content = stored.getContent();
    compactionId = stored.getCompactionId();
    version = stored.getVersion();
    retiredVersion = stored.getRetiredVersion();
    List<Long> ends = stored.getMemberEndVersionsList();
    endVersions =
        ends.stream().allMatch(end -> end == LIVE)
            ? ALL_LIVE
            : ends.stream().mapToLong(Long::longValue).toArray();
    replicaSetId = stored.getReplicaSetId();
    readingCount = content.getMemberReadingCountsList().stream().mapToLong(Long::longValue).sum();
    bounds =
        content.getSectionsList().stream()
            .map(DatasetSummary::getBounds)
            .reduce(Bounds::union)
            .orElse(null);
  }

  private Segment(Segment original, long retiredVersion, long[] endVersions, int replicaSetId) {
    content = original.content;
    compactionId = original.compactionId;
    version = original.version;
    bounds = original.bounds;
    readingCount = original.readingCount;
    this.retiredVersion = retiredVersion;
    this.endVersions = endVersions;
    this.replicaSetId = replicaSetId;
  }

  Segment withRetiredVersion(long newVersion) {
    return new Segment(this, newVersion, endVersions, replicaSetId);
  }

  Segment withReplicaSetId(int newId) {
    return new Segment(this, retiredVersion, endVersions, newId);
  }

  Segment withEndVersions(Map<Long, Long> endVersionsByMember) {
    long[] changed = IntStream.range(0, getMemberCount()).mapToLong(this::getEndVersion).toArray();
    endVersionsByMember.forEach((member, endVersion) -> changed[findMember(member)] = endVersion);
    return new Segment(this, retiredVersion, changed, replicaSetId);
  }

  /** Returns whether some snapshot can see the tile in this segment. */
  boolean countsMember(long memberVersion) {
    int index = findMember(memberVersion);
    return index >= 0 && getEndVersion(index) != PURGED;
  }

  SegmentContent getContent() {
    return content;
  }

  @Override
  public long getBlobId() {
    return content.getBlobId();
  }

  long getCompactionId() {
    return compactionId;
  }

  long getVersion() {
    return version;
  }

  /** Returns 0 unless a swap has replaced the segment. */
  long getRetiredVersion() {
    return retiredVersion;
  }

  int getReplicaSetId() {
    return replicaSetId;
  }

  /** Returns null if the segment has no section. */
  @Nullable Bounds getBounds() {
    return bounds;
  }

  int getMemberCount() {
    return content.getMemberVersionsCount();
  }

  long getMemberVersion(int index) {
    return content.getMemberVersions(index);
  }

  long getEndVersion(int index) {
    return endVersions.length == 0 ? LIVE : endVersions[index];
  }

  /** Returns the member's index, or {@code -insertionIndex - 1} if it is none. */
  int findMember(long memberVersion) {
    return Collections.binarySearch(content.getMemberVersionsList(), memberVersion);
  }

  long getReadingCount() {
    return readingCount;
  }

  /** Returns {@link #LIVE} if any member is live, and {@link #PURGED} if none is retained. */
  long getLastEndVersion() {
    return Arrays.stream(endVersions).max().orElse(LIVE);
  }

  boolean hasPurgedMember() {
    return Arrays.stream(endVersions).anyMatch(end -> end == PURGED);
  }

  boolean isInLayout(long layoutVersion) {
    return version <= layoutVersion && (retiredVersion == 0 || retiredVersion > layoutVersion);
  }

  /**
   * Returns whether the snapshot sees a member above {@code afterVersion} and up to {@code
   * maxVersion}.
   */
  boolean hasMemberBetween(long afterVersion, long maxVersion, long snapshotVersion) {
    int end = countMembersUpTo(Math.min(maxVersion, snapshotVersion));
    for (int index = countMembersUpTo(afterVersion); index < end; index++) {
      if (getEndVersion(index) > snapshotVersion) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the ascending versions up to {@code snapshotVersion} that the snapshot does not see.
   */
  long[] listExcludedVersions(long snapshotVersion) {
    return IntStream.range(0, Math.min(endVersions.length, countMembersUpTo(snapshotVersion)))
        .filter(index -> endVersions[index] <= snapshotVersion)
        .mapToLong(this::getMemberVersion)
        .toArray();
  }

  private int countMembersUpTo(long memberVersion) {
    int index = findMember(memberVersion);
    return index >= 0 ? index + 1 : -index - 1;
  }

  @Override
  public int visitSections(TileDetails.SectionVisitor visitor) {
    for (TileSection section : content.getSectionsList()) {
      visitor.visitSection(
          section.getFirstChunk(),
          section.getChunkCount(),
          section.getReadingCount(),
          section.getBox(),
          section.getMinTimeMillis(),
          section.getMaxTimeMillis());
    }
    return content.getIndexLength();
  }

  StoredSegment save() {
    StoredSegment.Builder stored =
        StoredSegment.newBuilder()
            .setContent(content)
            .setCompactionId(compactionId)
            .setVersion(version)
            .setRetiredVersion(retiredVersion)
            .setReplicaSetId(replicaSetId);
    Arrays.stream(endVersions).forEach(stored::addMemberEndVersions);
    return stored.build();
  }
}
