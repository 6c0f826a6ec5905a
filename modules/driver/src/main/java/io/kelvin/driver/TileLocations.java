package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.Task;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.TileLocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a query's tiles are, as repair and rebalancing move them. */
final class TileLocations {
  /** The interval at which a waiting task calls {@link #checkAwaited}. */
  static final long WAIT_CHECK_MILLIS = 1_000;

  private static final long LEADER_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_NAMED_TILE_COUNT = 5;

  private final QueryScope scope;
  private final Members members;
  private final TaskTable tasks;
  private final Map<Long, TileLocation> relocatedTiles = new HashMap<>();
  private final Map<Long, Long> changeMillisByBlob = new HashMap<>();

  /** What the latest check found, and when, if it was a wait for absent nodes. */
  private String waitReason = "";

  private long lastWaitMillis = Long.MIN_VALUE;

  TileLocations(QueryScope scope, Members members, TaskTable tasks) {
    this.scope = scope;
    this.members = members;
    this.tasks = tasks;
  }

  /** Adds the task's chunk ranges to the command, each with the addresses of its replicas. */
  void describeInput(Task task, RunTask.Builder command) {
    IdentityHashMap<Member, Integer> addressIndices = new IdentityHashMap<>();
    Set<Long> filteredBlobIds = new HashSet<>();
    List<Integer> replicas = List.of();
    Task.Tile tile = null;
    for (Task.ChunkRange range : task.ranges()) {
      if (tile == null || tile.blobId() != range.tile().blobId()) {
        tile = range.tile();
        if (!tile.excludedVersions().isEmpty() && filteredBlobIds.add(tile.blobId())) {
          command
              .addExcludedMembersBuilder()
              .setBlobId(tile.blobId())
              .addAllVersions(tile.excludedVersions());
        }
        replicas = new ArrayList<>(tile.replicas().length);
        for (Member replica : listReadableReplicas(tile)) {
          Integer index = addressIndices.putIfAbsent(replica, addressIndices.size());
          if (index == null) {
            index = command.getStorageAddressesCount();
            command.addStorageAddresses(replica.getInfo().getAddress());
          }
          replicas.add(index);
        }
      }
      for (int position = 0; position < replicas.size(); position++) {
        command.addReplicas(replicas.get(position));
      }
      command
          .addBlobIds(tile.blobId())
          .addIndexLengths(tile.indexLength())
          .addFirstChunks(range.firstChunk())
          .addChunkCounts(range.chunkCount())
          .addReplicaCounts(replicas.size());
    }
  }

  private List<Member> listReadableReplicas(Task.Tile tile) {
    TileLocation relocated = relocatedTiles.get(tile.blobId());
    if (relocated != null) {
      return findMembers(listNodeNumbers(relocated));
    }
    List<Member> liveReplicas = new ArrayList<>(tile.replicas().length);
    for (int nodeNumber : tile.replicas()) {
      Member member = members.findByNumber(nodeNumber);
      if (member != null && member.getIsLive()) {
        liveReplicas.add(member);
      }
    }
    // A node that the leader counts as dead is tried only if no other has the tile.
    return liveReplicas.isEmpty() ? findMembers(getListedReplicas(tile)) : liveReplicas;
  }

  /**
   * Asks the leader for the tiles' present replicas, and then runs {@code next}, also on failure.
   */
  void relocateTiles(List<Long> blobIds, Runnable next) {
    LocateTilesRequest request = LocateTilesRequest.newBuilder().addAllBlobIds(blobIds).build();
    scope.await(
        scope.context.leader().call(LeaderMethods.LOCATE_TILES, request, LEADER_TIMEOUT_MILLIS),
        response -> {
          response.getTilesList().forEach(this::recordLocation);
          next.run();
        },
        failure -> next.run());
  }

  /** Returns whether an attempt that started at {@code millis} knew the replicas of any tile. */
  boolean isAnyUnchangedSince(List<Long> blobIds, long millis) {
    return blobIds.stream()
        .anyMatch(blobId -> changeMillisByBlob.getOrDefault(blobId, Long.MIN_VALUE) <= millis);
  }

  /** Returns whether each tile has been located at a replica that the plan does not list. */
  boolean haveNewReplicas(int task, List<Long> blobIds) {
    return tasks.isLoaded(task)
        && blobIds.stream()
            .allMatch(
                blobId -> {
                  TileLocation tile = relocatedTiles.get(blobId);
                  return tile != null
                      && !findListedReplicas(tasks.getTask(task), blobId)
                          .containsAll(listNodeNumbers(tile));
                });
  }

  /** Returns whether each tile has a live replica, or has not been located yet. */
  boolean haveLiveReplicas(List<Long> blobIds) {
    return blobIds.stream()
        .map(relocatedTiles::get)
        .filter(Objects::nonNull)
        .allMatch(
            tile ->
                findMembers(tile.getReplicaNodeNumbersList()).stream().anyMatch(Member::getIsLive));
  }

  /**
   * Returns whether some of the located tiles are only on nodes that are expected back, and none is
   * known to be lost.
   */
  boolean checkAwaited(List<Long> blobIds) {
    List<List<Member>> absentReplicas =
        blobIds.stream()
            .map(relocatedTiles::get)
            .filter(Objects::nonNull)
            .map(tile -> findMembers(tile.getReplicaNodeNumbersList()))
            .filter(replicas -> replicas.stream().noneMatch(Member::getIsLive))
            .toList();
    if (absentReplicas.isEmpty()
        || absentReplicas.stream()
            .anyMatch(replicas -> replicas.stream().noneMatch(Member::getIsAwaited))) {
      return false;
    }
    lastWaitMillis = scope.getMillis();
    waitReason =
        "waiting for one of the storage nodes %s, which have the only replicas of a needed tile"
            .formatted(
                absentReplicas.getFirst().stream()
                    .map(node -> node.getInfo().getNodeId())
                    .toList());
    return true;
  }

  /** Returns the last time at which {@link #checkAwaited} was true, or {@link Long#MIN_VALUE}. */
  long getLastWaitMillis() {
    return lastWaitMillis;
  }

  /** Returns why tasks are waiting for storage nodes, or an empty string. */
  String getWaitReason() {
    return lastWaitMillis > scope.getMillis() - 2 * WAIT_CHECK_MILLIS ? waitReason : "";
  }

  /**
   * Throws DATA_UNAVAILABLE if an attempt that started at {@code startMillis} has failed to read a
   * tile from the files that have all its remaining blocks.
   */
  void checkLostBlocks(List<Long> damagedBlobIds, long startMillis) {
    List<TileLocation> tiles =
        damagedBlobIds.stream()
            .filter(blobId -> changeMillisByBlob.getOrDefault(blobId, Long.MAX_VALUE) < startMillis)
            .map(relocatedTiles::get)
            .filter(TileLocation::getIsLossConfirmed)
            .toList();
    if (!tiles.isEmpty()) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE,
          "the query needs a block that is damaged on every replica, in at least %d tile(s): %s"
              .formatted(
                  tiles.size(),
                  tiles.stream()
                      .limit(MAX_NAMED_TILE_COUNT)
                      .map(tile -> tile.getTileId() + describeLoss(tile))
                      .collect(Collectors.joining(", "))));
    }
  }

  private static String describeLoss(@Nullable TileLocation tile) {
    return tile == null || tile.getLostBytes() == 0
        ? ""
        : " (%d bytes are lost; ingest the file of %s again, with the same options)"
            .formatted(tile.getLostBytes(), tile.getTileId());
  }

  private static List<Integer> listNodeNumbers(TileLocation tile) {
    return Stream.concat(
            tile.getDamagedNodeNumbersList().stream(), tile.getReplicaNodeNumbersList().stream())
        .distinct()
        .toList();
  }

  private void recordLocation(TileLocation tile) {
    if (!tile.equals(relocatedTiles.put(tile.getBlobId(), tile))) {
      changeMillisByBlob.put(tile.getBlobId(), scope.getMillis());
    }
  }

  KelvinException createUnavailableError(int task, List<Long> blobIds) {
    String names =
        blobIds.stream()
            .limit(MAX_NAMED_TILE_COUNT)
            .map(blobId -> describeTile(tasks.getTask(task), blobId))
            .collect(Collectors.joining(", "));
    return new KelvinException(
        ErrorCode.DATA_UNAVAILABLE,
        "no intact replica is reachable for at least %d tile(s): %s"
            .formatted(blobIds.size(), names));
  }

  private String describeTile(Task task, long blobId) {
    TileLocation tile = relocatedTiles.get(blobId);
    List<Integer> replicas =
        tile != null ? tile.getReplicaNodeNumbersList() : findListedReplicas(task, blobId);
    return "%s (replicas %s)%s"
        .formatted(
            tile == null ? "blob " + Long.toHexString(blobId) : tile.getTileId(),
            findMembers(replicas).stream().map(member -> member.getInfo().getNodeId()).toList(),
            describeLoss(tile));
  }

  private static List<Integer> findListedReplicas(Task task, long blobId) {
    return task.ranges().stream()
        .filter(range -> range.tile().blobId() == blobId)
        .map(range -> getListedReplicas(range.tile()))
        .findFirst()
        .orElse(List.of());
  }

  private static List<Integer> getListedReplicas(Task.Tile tile) {
    return Arrays.stream(tile.replicas()).boxed().toList();
  }

  private List<Member> findMembers(List<Integer> nodeNumbers) {
    return nodeNumbers.stream().map(members::findByNumber).filter(Objects::nonNull).toList();
  }
}
