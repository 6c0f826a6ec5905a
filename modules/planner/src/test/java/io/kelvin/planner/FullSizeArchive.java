package io.kelvin.planner;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The planner's input for 10 million tiles of 60 MB on 40 storage nodes with 10 Gbit/s links, and
 * 200 compute nodes of 8 cores and 16 GB.
 */
final class FullSizeArchive {
  static final long READINGS_PER_TILE = 6_000_000;

  private static final long ARCHIVE_READING_COUNT = 10_000_000 * READINGS_PER_TILE;
  private static final int SECTIONS_PER_TILE = 16;
  private static final int CHUNKS_PER_SECTION = 23;
  private static final int STORAGE_NODE_COUNT = 40;
  private static final int COMPUTE_NODE_COUNT = 200;
  private static final double TILE_DEGREES = 20;
  private static final int PAGE_TILE_COUNT = 2048;

  /** The default cut of 32 days of a 20-year archive, which has about 40,000 segments. */
  private static final double SEGMENT_DEGREES = 5;

  /** Square files, whose sections lie in a grid of {@code boxesPerSide} boxes on each side. */
  private record Files(int count, double degrees, int boxesPerSide, int storageNodeCount) {}

  private FullSizeArchive() {}

  /** Plans a global mean over tiles at random positions, with 4 x 4 sections in 2 units each. */
  static Planner planMean(int tileCount, int gridWidth) {
    return planMean(tileCount, gridWidth, createCluster(List.of()));
  }

  static Planner planMean(int tileCount, int gridWidth, ClusterProfile cluster) {
    return planMean(tileCount, gridWidth, cluster, 1);
  }

  static Planner planMean(
      int tileCount, int gridWidth, ClusterProfile cluster, int minWindowPageCount) {
    return planMean(
        new Files(tileCount, TILE_DEGREES, 4, STORAGE_NODE_COUNT),
        gridWidth,
        cluster,
        minWindowPageCount);
  }

  /** Plans that mean over segments, each of whose sections covers the segment's whole region. */
  static Planner planSegmentMean(int segmentCount, int gridWidth, ClusterProfile cluster) {
    return planMean(
        new Files(segmentCount, SEGMENT_DEGREES, 1, cluster.storageNodeCount),
        gridWidth,
        cluster,
        1);
  }

  private static Planner planMean(
      Files files, int gridWidth, ClusterProfile cluster, int minWindowPageCount) {
    QuerySpec.Builder spec =
        QuerySpec.newBuilder()
            .setDatasetReadingCount(ARCHIVE_READING_COUNT)
            .setQueryJson(
                """
        {"dataset": "swath", "bbox": [-180, -90, 180, 90], "grid": {"width": %d, "height": %d},
         "aggregates": {"sst": {"op": "mean", "value": "sst"}}}
        """
                    .formatted(gridWidth, gridWidth / 2));
    spec.addVariables(createVariable("lat", 1.4))
        .addVariables(createVariable("lon", 1.4))
        .addVariables(createVariable("sst", 1.2));
    QueryModel model = QueryModel.create(spec.build());
    int pageCount = Math.ceilDiv(files.count(), PAGE_TILE_COUNT);
    SplittableRandom random = new SplittableRandom(1);
    List<TilePage> pages = new ArrayList<>(List.of(createPage(files, pageCount, random)));
    int windowPageCount =
        Math.max(
            minWindowPageCount,
            WindowSize.choosePageCount(
                model, new SectionTable(pages), cluster, PlanningControl.UNLIMITED));
    while (pages.size() < Math.min(pageCount, windowPageCount)) {
      pages.add(createPage(files, pageCount, random));
    }
    return new Planner(
        model, new SectionTable(pages), cluster, null, null, PlanningControl.UNLIMITED);
  }

  private static VariableInfo createVariable(String name, double bytesPerReading) {
    return VariableInfo.newBuilder()
        .setName(name)
        .setMin(270)
        .setMax(310)
        .setLowestBitExponent(-15)
        .setIsFloat32(true)
        .setStoredBytes((long) (bytesPerReading * ARCHIVE_READING_COUNT))
        .build();
  }

  private static TilePage createPage(Files files, int pageCount, SplittableRandom random) {
    TilePage.Builder page = TilePage.newBuilder().setPageCount(pageCount);
    for (int tile = 0; tile < files.count() / pageCount; tile++) {
      double west = random.nextDouble(-180, 180);
      double south = random.nextDouble(-90, 90 - files.degrees());
      page.addBlobIds(random.nextLong())
          .addIndexLengths(100_000)
          .addReplicaCounts(2)
          .addReplicaNodeNumbers(tile % files.storageNodeCount())
          .addReplicaNodeNumbers((tile + 1) % files.storageNodeCount())
          .addSectionCounts(SECTIONS_PER_TILE);
      for (int section = 0; section < SECTIONS_PER_TILE; section++) {
        int row = section / 4 % files.boxesPerSide();
        double size = files.degrees() / files.boxesPerSide();
        double left = west + size * (section % files.boxesPerSide());
        double bottom = south + size * row;
        page.addFirstChunks(section * CHUNKS_PER_SECTION)
            .addChunkCounts(CHUNKS_PER_SECTION)
            .addReadingCounts(READINGS_PER_TILE / SECTIONS_PER_TILE)
            .addBoxes(
                PackedBox.pack(Bounds.normalize(left, bottom, left + size, bottom + size, 0, 0)))
            .addMinTimeMillis(0)
            .addMaxTimeMillis(0);
      }
    }
    return Fixtures.addRegions(page, 2, 2 * COMPUTE_NODE_COUNT);
  }

  /** Uses the default rates if {@code fittedRates} is empty. */
  static ClusterProfile createCluster(List<Double> fittedRates) {
    return createCluster(fittedRates, 1, 0);
  }

  /** Each disk of a storage host is a node. With 0, {@code secondsPerDiskRead} is not measured. */
  static ClusterProfile createCluster(
      List<Double> fittedRates, int disksPerHost, double secondsPerDiskRead) {
    int storageNodeCount = STORAGE_NODE_COUNT * disksPerHost;
    List<Member> members = new ArrayList<>();
    for (int number = 0; number < storageNodeCount + COMPUTE_NODE_COUNT; number++) {
      NodeInfo.Builder info =
          NodeInfo.newBuilder()
              .setRole(
                  number < storageNodeCount
                      ? NodeRole.NODE_ROLE_STORAGE
                      : NodeRole.NODE_ROLE_COMPUTE)
              .setCoreCount(8)
              .setMemoryBudgetBytes(16_000_000_000L);
      members.add(
          Member.newBuilder()
              .setInfo(info)
              .setNodeNumber(number)
              .setIsLive(true)
              .setSpeed(NodeSpeed.newBuilder().setSecondsPerDiskRead(secondsPerDiskRead))
              .build());
    }
    return new ClusterProfile(
        members, ClusterState.newBuilder().addAllFittedRates(fittedRates).build());
  }
}
