package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.SectionTable;
import io.kelvin.planner.Task;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.TileLocation;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Where a query's tiles are, as repair and rebalancing move them. */
final class TileLocations {
  private static final long LEADER_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_NAMED_TILE_COUNT = 5;

  private final QueryScope scope;
  private final Members members;
  private final SectionTable sections;
  private final Map<Long, TileLocation> relocatedTiles = new HashMap<>();

  TileLocations(QueryScope scope, Members members, SectionTable sections) {
    this.scope = scope;
    this.members = members;
    this.sections = sections;
  }

  /** Adds the task's chunk ranges to the command, each with the addresses of its replicas. */
  void describeInput(Task task, RunTask.Builder command) {
    IdentityHashMap<Member, Integer> addressIndices = new IdentityHashMap<>();
    for (Task.ChunkRange range : task.ranges()) {
      long blobId = sections.getBlobId(range.tile());
      TileLocation relocated = relocatedTiles.get(blobId);
      List<Member> replicas =
          findMembers(
              relocated != null
                  ? relocated.getReplicaNodeNumbersList()
                  : sections.getReplicas(range.tile()));
      // A node that the leader counts as dead is tried only if no other has the tile.
      boolean hasLiveReplica = relocated == null && replicas.stream().anyMatch(Member::getIsLive);
      int replicaCount = 0;
      for (Member replica : replicas) {
        if (replica.getIsLive() || !hasLiveReplica) {
          if (addressIndices.putIfAbsent(replica, addressIndices.size()) == null) {
            command.addStorageAddresses(replica.getInfo().getAddress());
          }
          command.addReplicas(Objects.requireNonNull(addressIndices.get(replica)));
          replicaCount++;
        }
      }
      command
          .addBlobIds(blobId)
          .addIndexLengths(sections.getIndexLength(range.tile()))
          .addFirstChunks(range.firstChunk())
          .addChunkCounts(range.chunkCount())
          .addReplicaCounts(replicaCount);
    }
  }

  /**
   * Asks the leader for the tiles' present replicas, and then runs {@code next}, also on failure.
   */
  void relocateTiles(List<Long> blobIds, Runnable next) {
    LocateTilesRequest request = LocateTilesRequest.newBuilder().addAllBlobIds(blobIds).build();
    scope.await(
        scope.context.leader().call(LeaderMethods.LOCATE_TILES, request, LEADER_TIMEOUT_MILLIS),
        response -> {
          response.getTilesList().forEach(tile -> relocatedTiles.put(tile.getBlobId(), tile));
          next.run();
        },
        failure -> next.run());
  }

  KelvinException createUnavailableError(List<Long> blobIds) {
    String names =
        blobIds.stream()
            .limit(MAX_NAMED_TILE_COUNT)
            .map(this::describeTile)
            .collect(Collectors.joining(", "));
    return new KelvinException(
        ErrorCode.DATA_UNAVAILABLE,
        "no intact replica is reachable for at least %d tile(s): %s"
            .formatted(blobIds.size(), names));
  }

  private String describeTile(long blobId) {
    TileLocation tile = relocatedTiles.get(blobId);
    List<Integer> replicas =
        tile != null
            ? tile.getReplicaNodeNumbersList()
            : IntStream.range(0, sections.getTileCount())
                .filter(index -> sections.getBlobId(index) == blobId)
                .mapToObj(sections::getReplicas)
                .findFirst()
                .orElse(List.of());
    return "%s (replicas %s)"
        .formatted(
            tile == null ? "blob " + Long.toHexString(blobId) : tile.getTileId(),
            findMembers(replicas).stream().map(member -> member.getInfo().getNodeId()).toList());
  }

  private List<Member> findMembers(List<Integer> nodeNumbers) {
    return nodeNumbers.stream().map(members::findByNumber).filter(Objects::nonNull).toList();
  }
}
