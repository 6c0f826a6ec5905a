package io.kelvin.catalog;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.kelvin.core.Bounds;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.PackedSegment;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StoredSegment;
import io.kelvin.protocol.proto.TileSection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A file with chunks of several tiles, its <em>members</em>. Immutable. A catalog can have
 * millions, so each is three objects.
 */
final class Segment implements SectionedFile, CatalogSnapshot.Frame {
  /** The end version of a live member. */
  static final long LIVE = Long.MAX_VALUE;

  /** The end version of a member that is not retained, or counts elsewhere. No snapshot sees it. */
  static final long PURGED = 0;

  /** The heap of a segment with 16 sections and 20 members. */
  static final int TYPICAL_HEAP_BYTES = 750;

  /** This object, the headers of its arrays, and its entries in the indexes. */
  private static final int OVERHEAD_BYTES = 176;

  private static final int MAX_VARINT_BYTES = 10;
  private static final long[] ALL_LIVE = {};

  private final long blobId;
  private final long length;
  private final long compactionId;
  private final long version;
  private final long retiredVersion;
  private final long readingCount;
  private final int replicaSetId;
  private final int sectionCount;

  // The union of the sections.
  private final long box;
  private final long minTimeMillis;
  private final long maxTimeMillis;

  private final long[] memberVersions;
  private final long[] endVersions;

  /** The {@link SectionCodec sections}, and then each member's reading count as a varint. */
  private final byte[] details;

  Segment(StoredSegment stored) {
    SegmentContent content = stored.getContent();
    blobId = content.getBlobId();
    length = content.getLength();
    compactionId = stored.getCompactionId();
    version = stored.getVersion();
    retiredVersion = stored.getRetiredVersion();
    replicaSetId = stored.getReplicaSetId();

    memberVersions = new long[content.getMemberVersionsCount()];
    Arrays.setAll(memberVersions, content::getMemberVersions);
    long[] ends = new long[stored.getMemberEndVersionsCount()];
    Arrays.setAll(ends, stored::getMemberEndVersions);
    endVersions = omitIfAllLive(ends);
    PackedSegment packed = stored.hasPacked() ? stored.getPacked() : packContent(content);
    details = packed.getDetails().toByteArray();
    sectionCount = packed.getSectionCount();
    readingCount = packed.getExtent().getReadingCount();
    box = packed.getExtent().getBox();
    minTimeMillis = packed.getExtent().getMinTimeMillis();
    maxTimeMillis = packed.getExtent().getMaxTimeMillis();
  }

  private Segment(Segment original, long retiredVersion, long[] endVersions, int replicaSetId) {
    blobId = original.blobId;
    length = original.length;
    compactionId = original.compactionId;
    version = original.version;
    readingCount = original.readingCount;
    sectionCount = original.sectionCount;
    box = original.box;
    minTimeMillis = original.minTimeMillis;
    maxTimeMillis = original.maxTimeMillis;
    memberVersions = original.memberVersions;
    details = original.details;
    this.retiredVersion = retiredVersion;
    this.endVersions = endVersions;
    this.replicaSetId = replicaSetId;
  }

  private static PackedSegment packContent(SegmentContent content) {
    TileSection.Builder extent = TileSection.newBuilder();
    content.getSectionsList().stream()
        .map(DatasetSummary::getBounds)
        .reduce(Bounds::union)
        .ifPresent(
            bounds ->
                extent
                    .setBox(PackedBox.pack(bounds))
                    .setMinTimeMillis(bounds.minTimeMillis())
                    .setMaxTimeMillis(bounds.maxTimeMillis()));
    int memberCount = content.getMemberReadingCountsCount();
    byte[] bytes =
        new byte
            [SectionCodec.getMaxLength(content.getSectionsCount())
                + MAX_VARINT_BYTES * memberCount];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      SectionCodec.encodeSections(
          output, content.getIndexLength(), content.getSectionsList(), extent.getMinTimeMillis());
      for (int index = 0; index < memberCount; index++) {
        output.writeUInt64NoTag(content.getMemberReadingCounts(index));
        extent.setReadingCount(extent.getReadingCount() + content.getMemberReadingCounts(index));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return PackedSegment.newBuilder()
        .setDetails(UnsafeByteOperations.unsafeWrap(bytes, 0, output.getTotalBytesWritten()))
        .setSectionCount(content.getSectionsCount())
        .setExtent(extent)
        .build();
  }

  Segment withRetiredVersion(long newVersion) {
    return new Segment(this, newVersion, endVersions, replicaSetId);
  }

  Segment withReplicaSetId(int newId) {
    return new Segment(this, retiredVersion, endVersions, newId);
  }

  Segment withEndVersions(Map<Long, Long> endVersionsByMember) {
    long[] changed = Arrays.copyOf(endVersions, getMemberCount());
    Arrays.fill(changed, endVersions.length, changed.length, LIVE);
    endVersionsByMember.forEach((member, endVersion) -> changed[findMember(member)] = endVersion);
    return withEndVersions(changed);
  }

  /** Takes ownership of {@code memberEndVersions}, which has one for each member. */
  Segment withEndVersions(long[] memberEndVersions) {
    return new Segment(this, retiredVersion, omitIfAllLive(memberEndVersions), replicaSetId);
  }

  /** Equal segments must have equal frames, whether or not they were loaded from a snapshot. */
  private static long[] omitIfAllLive(long[] endVersions) {
    return Arrays.stream(endVersions).allMatch(end -> end == LIVE) ? ALL_LIVE : endVersions;
  }

  /** Returns those of the ascending {@code versions} that some snapshot can see in this segment. */
  List<Long> selectCountedMembers(long[] versions) {
    List<Long> selected = List.of();
    for (int index = countMembersUpTo(versions[0] - 1);
        index < memberVersions.length && memberVersions[index] <= versions[versions.length - 1];
        index++) {
      if (getEndVersion(index) != PURGED
          && Arrays.binarySearch(versions, memberVersions[index]) >= 0) {
        selected = selected.isEmpty() ? new ArrayList<>() : selected;
        selected.add(memberVersions[index]);
      }
    }
    return selected;
  }

  SegmentContent toContent() {
    SegmentContent.Builder content =
        SegmentContent.newBuilder().setBlobId(blobId).setLength(length);
    List<TileSection> sections = new ArrayList<>(sectionCount);
    CodedInputStream input = CodedInputStream.newInstance(details);
    try {
      content.setIndexLength(
          SectionCodec.decodeSections(
              input, minTimeMillis, SectionVisitor.createCollector(sections)));
      for (long memberVersion : memberVersions) {
        content.addMemberVersions(memberVersion).addMemberReadingCounts(input.readUInt64());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content.addAllSections(sections).build();
  }

  @Override
  public long getBlobId() {
    return blobId;
  }

  long getLength() {
    return length;
  }

  int getSectionCount() {
    return sectionCount;
  }

  long getMinTimeMillis() {
    return minTimeMillis;
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + details.length
        + ((long) memberVersions.length + endVersions.length) * Long.BYTES;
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
    return sectionCount == 0 ? null : PackedBox.unpack(box, minTimeMillis, maxTimeMillis);
  }

  int getMemberCount() {
    return memberVersions.length;
  }

  long getMemberVersion(int index) {
    return memberVersions[index];
  }

  long getEndVersion(int index) {
    return endVersions.length == 0 ? LIVE : endVersions[index];
  }

  /** Returns the member's index, or {@code -insertionIndex - 1} if it is none. */
  int findMember(long memberVersion) {
    return Arrays.binarySearch(memberVersions, memberVersion);
  }

  long getReadingCount() {
    return readingCount;
  }

  /** Returns {@link #LIVE} if any member is live, and {@link #PURGED} if none is retained. */
  long getLastEndVersion() {
    return Arrays.stream(endVersions).max().orElse(LIVE);
  }

  boolean hasPurgedMember() {
    return endVersions.length > 0 && Arrays.stream(endVersions).anyMatch(end -> end == PURGED);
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
  public int visitSections(SectionVisitor visitor) {
    try {
      return SectionCodec.decodeSections(
          CodedInputStream.newInstance(details), minTimeMillis, visitor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Encodes a StoredSegment. */
  @Override
  public byte[] encodeFrame(int featureLevel) {
    StoredSegment.Builder stored =
        StoredSegment.newBuilder()
            .setCompactionId(compactionId)
            .setVersion(version)
            .setRetiredVersion(retiredVersion)
            .setReplicaSetId(replicaSetId);
    if (featureLevel >= FeatureLevels.PACKED_SEGMENTS) {
      SegmentContent.Builder content =
          stored.getContentBuilder().setBlobId(blobId).setLength(length);
      Arrays.stream(memberVersions).forEach(content::addMemberVersions);
      stored
          .getPackedBuilder()
          .setDetails(UnsafeByteOperations.unsafeWrap(details))
          .setSectionCount(sectionCount)
          .getExtentBuilder()
          .setReadingCount(readingCount)
          .setBox(box)
          .setMinTimeMillis(minTimeMillis)
          .setMaxTimeMillis(maxTimeMillis);
    } else {
      stored.setContent(toContent());
    }
    Arrays.stream(endVersions).forEach(stored::addMemberEndVersions);
    return stored.build().toByteArray();
  }
}
