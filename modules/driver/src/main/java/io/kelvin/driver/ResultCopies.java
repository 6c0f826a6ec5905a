package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Chooses where slice packs go, and keeps each on two live nodes until the query has finished. */
final class ResultCopies {
  private static final int COPY_COUNT = 2;
  private static final int SPARE_TARGET_COUNT = 4;
  private static final int MAX_PARALLEL_COPIES = 16;
  private static final int MAX_FAILURES_PER_SLICE = 3;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;
  private static final long NO_TARGET_TIMEOUT_MILLIS = 60_000;

  private final QueryScope scope;
  private final Members members;
  private final Roster roster;
  private final long planHash;
  private final Consumer<SliceResult> onCopied;
  private final Consumer<SliceState> onLost;
  private final Map<Integer, SliceState> deficientSlices = new TreeMap<>();
  private final Set<Integer> copyingSlices = new HashSet<>();
  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private long lastTargetMillis;

  ResultCopies(
      QueryScope scope,
      Members members,
      Roster roster,
      long planHash,
      Consumer<SliceResult> onCopied,
      Consumer<SliceState> onLost) {
    this.scope = scope;
    this.members = members;
    this.roster = roster;
    this.planHash = planHash;
    this.onCopied = onCopied;
    this.onLost = onLost;
  }

  /** Returns the owner, which serves downloads from its disk, and then other nodes to try. */
  List<String> chooseTargets(Participant owner) {
    List<String> addresses = new ArrayList<>(List.of(owner.node.getAddress()));
    listTargets(Set.of(owner.node.getNodeId()))
        .limit(SPARE_TARGET_COUNT)
        .forEach(member -> addresses.add(member.getInfo().getAddress()));
    return addresses;
  }

  boolean isSafe() {
    return deficientSlices.isEmpty();
  }

  /** Notes whether the slice has a result that lacks a copy. */
  void checkSlice(SliceState slice) {
    SliceResult result = slice.result;
    if (result != null && result.getLength() > 0 && findLiveCopies(result).size() < COPY_COUNT) {
      deficientSlices.put(slice.index, slice);
    } else {
      deficientSlices.remove(slice.index);
      failureCounts.remove(slice.index);
    }
  }

  /** Starts copying the deficient slices. */
  void restoreCopies() {
    if (deficientSlices.isEmpty()) {
      lastTargetMillis = scope.getMillis();
    }
    for (SliceState slice : List.copyOf(deficientSlices.values())) {
      if (copyingSlices.size() < MAX_PARALLEL_COPIES && !copyingSlices.contains(slice.index)) {
        copySlice(slice, Objects.requireNonNull(slice.result));
      }
    }
  }

  private void copySlice(SliceState slice, SliceResult result) {
    List<BlobCopy> liveCopies = findLiveCopies(result);
    Member target =
        listTargets(Set.copyOf(liveCopies.stream().map(BlobCopy::getNodeId).toList()))
            .findFirst()
            .orElse(null);
    if (target == null) {
      if (scope.getMillis() - lastTargetMillis > NO_TARGET_TIMEOUT_MILLIS) {
        throw new KelvinException(
            ErrorCode.INSUFFICIENT_NODES,
            "no live node can take a second copy of the result; its copies are on "
                + result.getCopiesList().stream().map(BlobCopy::getNodeId).toList());
      }
      return;
    }
    lastTargetMillis = scope.getMillis();
    CopyBlobRequest.Builder request =
        CopyBlobRequest.newBuilder()
            .setBlob(
                BlobId.newBuilder()
                    .setKind(BlobKind.BLOB_KIND_RESULT)
                    .setId(planHash)
                    .setPart(slice.index));
    // A node that has restarted may still have its copy.
    Stream.concat(liveCopies.stream(), result.getCopiesList().stream())
        .map(copy -> members.findById(copy.getNodeId()))
        .filter(Objects::nonNull)
        .map(member -> member.getInfo().getAddress())
        .distinct()
        .forEach(request::addSourceAddresses);
    copyingSlices.add(slice.index);
    scope.await(
        scope
            .context
            .transport()
            .call(
                target.getInfo().getAddress(),
                BlobMethods.COPY_BLOB,
                request.build(),
                COPY_TIMEOUT_MILLIS),
        copy -> acceptCopy(slice, result, liveCopies, copy),
        failure -> {
          copyingSlices.remove(slice.index);
          if (deficientSlices.containsKey(slice.index)
              && failureCounts.merge(slice.index, 1, Integer::sum) >= MAX_FAILURES_PER_SLICE) {
            scope.logInfo("recomputing slice " + slice.index + ": " + failure.getMessage());
            onLost.accept(slice);
            checkSlice(slice);
          }
        });
  }

  private void acceptCopy(
      SliceState slice, SliceResult result, List<BlobCopy> liveCopies, BlobCopy copy) {
    copyingSlices.remove(slice.index);
    if (!result.equals(slice.result)) {
      return;
    }
    SliceResult copied =
        result.toBuilder().clearCopies().addAllCopies(liveCopies).addCopies(copy).build();
    slice.result = copied;
    checkSlice(slice);
    if (isLive(copy)) {
      restoreCopies();
    }
    onCopied.accept(copied);
  }

  private List<BlobCopy> findLiveCopies(SliceResult result) {
    return result.getCopiesList().stream().filter(this::isLive).toList();
  }

  private boolean isLive(BlobCopy copy) {
    Member member = members.findById(copy.getNodeId());
    return member != null
        && member.getIsLive()
        && member.getInfo().getIncarnation() == copy.getIncarnation()
        && !roster.isSuspected(copy.getNodeId());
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
        .filter(member -> !roster.isSuspected(member.getInfo().getNodeId()));
  }
}
