package io.kelvin.driver;

import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.Separation;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where slice packs go, and keeps each on a live node until the query has finished. A pack
 * gets its second copy only after a delay: most are downloaded and released before, and a lost one
 * is recomputed. See journal/result-recovery.md.
 */
final class ResultCopies {
  private static final int COPY_COUNT = 2;
  private static final int SPARE_TARGET_COUNT = 3;
  private static final int MAX_PARALLEL_COPIES = 16;
  private static final long COPY_DELAY_MILLIS = 4_000;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;

  private final QueryScope scope;
  private final Members members;
  private final SessionManager sessions;
  private final long planHash;
  private final Consumer<SliceResult> onCopied;
  private final Consumer<SliceState> onLost;

  /** When each slice with one live copy is to get another, in ascending order. */
  private final SequencedMap<SliceState, Long> dueMillisBySlice = new LinkedHashMap<>();

  /** The slices without a live copy. */
  private final Set<SliceState> unsafeSlices = new LinkedHashSet<>();

  private final Set<SliceState> copyingSlices = new HashSet<>();
  private final Set<String> unreadablePackNodeIds = new HashSet<>();

  ResultCopies(
      QueryScope scope,
      Members members,
      SessionManager sessions,
      long planHash,
      Consumer<SliceResult> onCopied,
      Consumer<SliceState> onLost) {
    this.scope = scope;
    this.members = members;
    this.sessions = sessions;
    this.planHash = planHash;
    this.onCopied = onCopied;
    this.onLost = onLost;
  }

  /** Returns the owner, which serves downloads from its disk, and then other nodes to try. */
  List<String> chooseTargets(Participant owner) {
    return Stream.concat(
            Stream.of(owner.node), listTargets(Set.of(owner.node.getNodeId())).map(Member::getInfo))
        .sorted(Comparator.comparing(node -> unreadablePackNodeIds.contains(node.getNodeId())))
        .limit(1 + SPARE_TARGET_COUNT)
        .map(NodeInfo::getAddress)
        .toList();
  }

  /** Makes the node the last target, since its disk may take writes and fail reads. */
  void recordUnreadablePack(String nodeId) {
    unreadablePackNodeIds.add(nodeId);
  }

  boolean isSafe() {
    return unsafeSlices.isEmpty();
  }

  /** Notes whether the slice has a result that lacks a copy. */
  void checkSlice(SliceState slice) {
    SliceResult result = slice.result;
    int liveCount =
        result == null || result.getLength() == 0 ? COPY_COUNT : findLiveCopies(result).size();
    if (liveCount == 0) {
      unsafeSlices.add(slice);
    } else {
      unsafeSlices.remove(slice);
    }
    if (liveCount == 1) {
      dueMillisBySlice.putIfAbsent(slice, scope.getMillis() + COPY_DELAY_MILLIS);
    } else {
      dueMillisBySlice.remove(slice);
    }
  }

  /** Starts copying, or has recomputed, the slices that are due. */
  void restoreCopies() {
    List.copyOf(unsafeSlices).forEach(this::copySlice);
    while (copyingSlices.size() < MAX_PARALLEL_COPIES
        && !dueMillisBySlice.isEmpty()
        && dueMillisBySlice.firstEntry().getValue() <= scope.getMillis()) {
      copySlice(dueMillisBySlice.pollFirstEntry().getKey());
    }
  }

  private void copySlice(SliceState slice) {
    SliceResult result = Objects.requireNonNull(slice.result);
    List<BlobCopy> liveCopies = findLiveCopies(result);
    // A node that has restarted may still have its copy.
    List<String> sourceAddresses =
        result.getCopiesList().stream()
            .filter(copy -> liveCopies.contains(copy) || findLiveMember(copy) != null)
            .map(copy -> members.findById(copy.getNodeId()))
            .filter(Objects::nonNull)
            .map(member -> member.getInfo().getAddress())
            .toList();
    if (sourceAddresses.isEmpty()) {
      handleFailure(slice, "no node that has it is live");
      return;
    }
    if (copyingSlices.size() >= MAX_PARALLEL_COPIES || copyingSlices.contains(slice)) {
      return;
    }
    Member target = findCopyTarget(liveCopies);
    if (target == null) {
      handleFailure(slice, "no node can take a copy");
      return;
    }
    CopyBlobRequest request =
        CopyBlobRequest.newBuilder()
            .setBlob(BlobMessages.createPackId(planHash, slice.index))
            .addAllSourceAddresses(sourceAddresses)
            .build();
    copyingSlices.add(slice);
    scope.await(
        scope
            .context
            .transport()
            .call(
                target.getInfo().getAddress(), BlobMethods.COPY_BLOB, request, COPY_TIMEOUT_MILLIS),
        copy -> acceptCopy(slice, result, liveCopies, copy),
        failure -> {
          copyingSlices.remove(slice);
          handleFailure(slice, failure.getMessage());
        });
  }

  /** Prefers a storage node, and then another rack and another host than those of the copies. */
  private @Nullable Member findCopyTarget(List<BlobCopy> liveCopies) {
    List<String> holderIds = liveCopies.stream().map(BlobCopy::getNodeId).toList();
    List<NodeInfo> holders =
        holderIds.stream()
            .map(members::findById)
            .filter(Objects::nonNull)
            .map(Member::getInfo)
            .toList();
    return listTargets(Set.copyOf(holderIds))
        .max(
            Comparator.comparing(
                    (Member member) -> member.getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE)
                .thenComparing(member -> Separation.getWidest(member.getInfo(), holders)))
        .orElse(null);
  }

  private void handleFailure(SliceState slice, @Nullable String reason) {
    checkSlice(slice);
    if (unsafeSlices.contains(slice)) {
      scope.logInfo("recomputing slice " + slice.index + ": " + reason);
      onLost.accept(slice);
      checkSlice(slice);
    }
  }

  private void acceptCopy(
      SliceState slice, SliceResult result, List<BlobCopy> liveCopies, BlobCopy copy) {
    copyingSlices.remove(slice);
    if (result.equals(slice.result)) {
      slice.result =
          result.toBuilder().clearCopies().addAllCopies(liveCopies).addCopies(copy).build();
      onCopied.accept(slice.result);
    }
    checkSlice(slice);
    if (isLive(copy)) {
      restoreCopies();
    }
  }

  private List<BlobCopy> findLiveCopies(SliceResult result) {
    return result.getCopiesList().stream().filter(this::isLive).toList();
  }

  /** A participant is live even if it cannot reach the leader, or its slices would never be. */
  private boolean isLive(BlobCopy copy) {
    Member member = findLiveMember(copy);
    return (member != null && member.getInfo().getIncarnation() == copy.getIncarnation())
        || sessions.getParticipants().stream()
            .anyMatch(participant -> participant.node.getIncarnation() == copy.getIncarnation());
  }

  private @Nullable Member findLiveMember(BlobCopy copy) {
    Member member = members.findById(copy.getNodeId());
    return member != null && member.getIsLive() && !sessions.isSuspected(copy.getNodeId())
        ? member
        : null;
  }

  /** Returns storage nodes in random order, and then compute nodes. */
  private Stream<Member> listTargets(Set<String> excludedNodeIds) {
    return Stream.of(NodeRole.NODE_ROLE_STORAGE, NodeRole.NODE_ROLE_COMPUTE)
        .flatMap(
            role -> {
              List<Member> shuffled = new ArrayList<>(members.getAvailable(role));
              Collections.shuffle(shuffled, scope.context.random());
              return shuffled.stream();
            })
        .filter(member -> !excludedNodeIds.contains(member.getInfo().getNodeId()))
        .filter(member -> !sessions.isSuspected(member.getInfo().getNodeId()));
  }
}
