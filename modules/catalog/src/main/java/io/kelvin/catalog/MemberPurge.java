package io.kelvin.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Marks several tiles of one dataset as purged in their segments. It searches the segments once,
 * and copies the end versions of each once, with the outcome of doing both for each tile in turn.
 */
final class MemberPurge {
  private static final class Change {
    final Segment original;
    final long[] endVersions;
    int countedMemberCount;
    boolean isPending;

    Change(Segment original) {
      this.original = original;
      endVersions = new long[original.getMemberCount()];
      for (int index = 0; index < endVersions.length; index++) {
        endVersions[index] = original.getEndVersion(index);
        countedMemberCount += endVersions[index] == Segment.PURGED ? 0 : 1;
      }
    }
  }

  private final SegmentTable segments;
  private final long[] memberVersions;
  private final @Nullable LongSupplier layoutVersion;
  private final List<Change> changes = new ArrayList<>();

  /** In the order of {@link #memberVersions}. */
  private final List<List<Change>> changesByMember = new ArrayList<>();

  private long membershipCount;

  /**
   * @param memberVersions ascending
   * @param layoutVersion if present, a segment in which no member counts any more, but that has
   *     chunks of a retained tile, is retired at that version, so that only a release forgets it
   */
  MemberPurge(
      SegmentTable segments,
      DatasetFiles files,
      long[] memberVersions,
      @Nullable LongSupplier layoutVersion) {
    this.segments = segments;
    this.memberVersions = memberVersions;
    this.layoutVersion = layoutVersion;
    Arrays.stream(memberVersions).forEach(_ -> changesByMember.add(new ArrayList<>()));
    files.visitSegmentsOf(
        memberVersions,
        (segment, versions) -> {
          Change change = new Change(segment);
          changes.add(change);
          versions.forEach(version -> getChanges(version).add(change));
          membershipCount += versions.size();
        });
  }

  int getMemberCount() {
    return memberVersions.length;
  }

  /** Returns the number of pairs of a member and a segment in which it counts. */
  long getMembershipCount() {
    return membershipCount;
  }

  /** Removes and returns the segments in which no member counts without {@code member}. */
  List<Segment> purgeMember(Tile member) {
    List<Segment> removed = new ArrayList<>();
    for (Change change : getChanges(member.getVersion())) {
      Segment segment = change.original;
      change.endVersions[segment.findMember(member.getVersion())] = Segment.PURGED;
      change.isPending = --change.countedMemberCount > 0;
      if (change.isPending) {
        continue;
      }
      if (layoutVersion == null || !hasOtherRetainedMember(segment, member)) {
        segments.removeSegment(segment);
        removed.add(segment);
      } else if (segment.getRetiredVersion() != 0) {
        segments.replaceSegment(segment, segment.withEndVersions(change.endVersions));
      } else {
        long version = Objects.requireNonNull(layoutVersion).getAsLong();
        member.getFiles().setVersion(version);
        segments.replaceSegment(
            segment, segment.withEndVersions(change.endVersions).withRetiredVersion(version));
      }
    }
    return removed;
  }

  /** Stores the end versions of the segments that stay. No member may be purged afterwards. */
  void applyChanges() {
    for (Change change : changes) {
      if (change.isPending) {
        change.isPending = false;
        segments.replaceSegment(
            change.original, change.original.withEndVersions(change.endVersions));
      }
    }
  }

  private List<Change> getChanges(long memberVersion) {
    return changesByMember.get(Arrays.binarySearch(memberVersions, memberVersion));
  }

  private static boolean hasOtherRetainedMember(Segment segment, Tile member) {
    return IntStream.range(0, segment.getMemberCount())
        .mapToLong(segment::getMemberVersion)
        .anyMatch(
            version ->
                version != member.getVersion()
                    && member.owner().dataset().findTile(version) != null);
  }
}
