package io.kelvin.planner;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.VariableInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** Queries, tile lists and clusters for the planner's tests. */
final class Fixtures {
  static final long MIB = 1 << 20;
  static final long DAY_MILLIS = 86_400_000;
  static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  static final int CHUNK_READINGS = 16_384;
  static final int STORAGE_NODE_COUNT = 8;
  static final int MIN_REGION_COUNT = 64;
  static final NodeSpeed SPEED = NodeSpeed.newBuilder().setNanosPerCostUnit(0.05).build();

  private Fixtures() {}

  /** Returns a global query of the mean of sst, with further JSON members {@code keys}. */
  static QuerySpec createGlobalSpec(double resolution, String keys) {
    return createSpec(
        "\"bbox\": [-180, -90, 180, 90], \"grid\": {\"resolution\": " + resolution + "}" + keys);
  }

  static QuerySpec createSpec(String keys) {
    long readingCount = 1L << 30;
    QuerySpec.Builder spec =
        QuerySpec.newBuilder()
            .setQueryId(7)
            .setDatasetReadingCount(readingCount)
            .setQueryJson(
                "{\"dataset\": \"d\", \"aggregates\": {\"a\": {\"op\": \"mean\", \"value\": \"sst\"}}, %s}"
                    .formatted(keys));
    for (String name : List.of("lat", "lon", "sst")) {
      spec.addVariables(
          VariableInfo.newBuilder()
              .setName(name)
              .setMin(-300)
              .setMax(300)
              .setLowestBitExponent(-15)
              .setIsFloat32(true)
              .setStoredBytes(readingCount));
    }
    return spec.build();
  }

  /** Returns tiles of one section each, with replicas on 2 of {@code storageNodeCount} nodes. */
  static SectionTable createSections(
      int count, int chunkCount, int storageNodeCount, IntFunction<Bounds> bounds) {
    TilePage.Builder page = createPage(count, chunkCount, storageNodeCount, bounds);
    return new SectionTable(List.of(addRegions(page, 1, MIN_REGION_COUNT)));
  }

  /** Returns the rows of {@link #createSections}, without units and regions. */
  static TilePage.Builder createPage(
      int count, int chunkCount, int storageNodeCount, IntFunction<Bounds> bounds) {
    TilePage.Builder page = TilePage.newBuilder().setPageCount(1);
    for (int tile = 0; tile < count; tile++) {
      Bounds box = bounds.apply(tile);
      page.addBlobIds(tile + 1)
          .addIndexLengths(1000)
          .addReplicaCounts(2)
          .addReplicaNodeNumbers(tile % storageNodeCount)
          .addReplicaNodeNumbers((tile + 1) % storageNodeCount)
          .addSectionCounts(1)
          .addBoxes(PackedBox.pack(box))
          .addMinTimeMillis(box.minTimeMillis())
          .addMaxTimeMillis(box.maxTimeMillis())
          .addFirstChunks(tile % 3)
          .addChunkCounts(chunkCount)
          .addReadingCounts((long) chunkCount * CHUNK_READINGS);
    }
    return page;
  }

  /** Returns the page with its tiles' units and their regions, as the catalog derives them. */
  static TilePage addRegions(TilePage.Builder page, int unitsPerTile, int minRegionCount) {
    RegionTree.Builder regions = new RegionTree.Builder();
    for (int tile = 0; tile < page.getBlobIdsCount(); tile++) {
      int sectionCount = page.getSectionCounts(tile) / unitsPerTile;
      for (int unit = 0; unit < unitsPerTile; unit++) {
        int middle = page.getUnitKeysCount() + sectionCount / 2;
        Bounds bounds = PackedBox.unpack(page.getBoxes(middle), 0, 0);
        long key = RegionTree.computeKey(bounds, page.getBlobIds(tile));
        regions.addUnit(key, sectionCount * page.getReadingCounts(middle));
        page.addAllUnitKeys(Collections.nCopies(sectionCount, key));
      }
    }
    return page.setRegions(regions.encode(minRegionCount)).build();
  }

  /** Returns tiles of 4 x 4 sections, in one unit, whose bounds divide those of the tile. */
  static SectionTable createTiles(int count, int chunksPerSection, IntFunction<Bounds> bounds) {
    TilePage.Builder page = TilePage.newBuilder().setPageCount(1);
    for (int tile = 0; tile < count; tile++) {
      Bounds box = bounds.apply(tile);
      double size = (box.east() - box.west()) / 4;
      page.addBlobIds(tile + 1)
          .addIndexLengths(1000)
          .addReplicaCounts(1)
          .addReplicaNodeNumbers(tile % STORAGE_NODE_COUNT)
          .addSectionCounts(16);
      for (int section = 0; section < 16; section++) {
        Bounds part =
            createBox(box.west() + section % 4 * size, box.south() + (section >> 2) * size, size);
        page.addBoxes(PackedBox.pack(part))
            .addMinTimeMillis(START_MILLIS + 60_000L * (16 * tile + section))
            .addMaxTimeMillis(START_MILLIS + 60_000L * (16 * tile + section + 1))
            .addFirstChunks(section * chunksPerSection)
            .addChunkCounts(chunksPerSection)
            .addReadingCounts((long) chunksPerSection * CHUNK_READINGS);
      }
    }
    return new SectionTable(List.of(addRegions(page, 1, MIN_REGION_COUNT)));
  }

  static SectionTable createSections(int count, IntFunction<Bounds> bounds) {
    return createSections(count, 1, STORAGE_NODE_COUNT, bounds);
  }

  /** Returns boxes of 4 x 4 degrees, uniform over the globe. */
  static IntFunction<Bounds> drawUniformBoxes() {
    SplittableRandom random = new SplittableRandom(1);
    return _ -> createBox(random.nextDouble(-180, 180), random.nextDouble(-90, 86), 4);
  }

  static Bounds createBox(double west, double south, double size) {
    return new Bounds(west, south, west + size, south + size, START_MILLIS, START_MILLIS + 1000);
  }

  static NodeInfo createComputeNode(long budgetBytes) {
    return NodeInfo.newBuilder()
        .setRole(NodeRole.NODE_ROLE_COMPUTE)
        .setCoreCount(2)
        .setMemoryBudgetBytes(budgetBytes)
        .build();
  }

  static ClusterProfile createCluster(int computeCount, long budgetBytes) {
    return createCluster(computeCount, budgetBytes, SPEED, ClusterState.getDefaultInstance());
  }

  static ClusterProfile createCluster(
      int computeCount, long budgetBytes, NodeSpeed speed, ClusterState state) {
    List<Member> members = new ArrayList<>();
    NodeInfo storage = NodeInfo.newBuilder().setRole(NodeRole.NODE_ROLE_STORAGE).build();
    for (int index = 0; index < computeCount + STORAGE_NODE_COUNT; index++) {
      NodeInfo info = index < computeCount ? createComputeNode(budgetBytes) : storage;
      members.add(
          Member.newBuilder()
              .setNodeNumber(index)
              .setInfo(info.toBuilder().setNodeId("node-" + index).setHost("host-" + index))
              .setIsLive(true)
              .setSpeed(speed)
              .build());
    }
    return new ClusterProfile(members, state);
  }

  static Planner planQuery(QuerySpec spec, SectionTable sections, ClusterProfile cluster) {
    return new Planner(
        QueryModel.create(spec), sections, cluster, null, null, PlanningControl.UNLIMITED);
  }
}
