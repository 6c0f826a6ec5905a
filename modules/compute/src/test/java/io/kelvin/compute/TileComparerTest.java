package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.NodeRuntime;
import io.kelvin.compute.LatticeTile.Lattice;
import io.kelvin.compute.LatticeTile.Reading;
import io.kelvin.format.Shape;
import io.kelvin.format.TileValidator;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Scope;
import io.kelvin.protocol.proto.CompareTilesRequest.Tile;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.storage.BlobContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TileComparerTest {
  private static final int LATTICE_COUNT = Integer.getInteger("kelvin.lattice_count", 16);
  private static final int CANDIDATE_COUNT = 5;
  private static final long MEMORY_BYTES = 16 << 20;

  /** Five standard deviations of a share that 4,096 sampled readings give. */
  private static final double SHARE_TOLERANCE = 0.04;

  private RelayCluster cluster;
  private NodeRuntime storageNode;
  private TileComparer comparer;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RelayCluster(directory);
    storageNode = cluster.startStorageNode(Long.MAX_VALUE);
    comparer = createComparer(cluster.compute.createThreadPool("comparison", 4));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void resultsEqualThoseOfAnExhaustiveJoin() {
    int sharingCount = 0;
    for (int seed = 0; seed < LATTICE_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Lattice lattice = Lattice.createRandom(random);
      LatticeTile upload = lattice.createWindow(random);
      List<LatticeTile> candidates =
          Stream.generate(() -> lattice.createWindow(random)).limit(CANDIDATE_COUNT).toList();
      Tile storedUpload = storeTile(upload);
      List<CompareTilesRequest> requests = new ArrayList<>();
      for (LatticeTile candidate : candidates) {
        CompareTilesRequest request = createRequest(storedUpload, storeTile(candidate));
        requests.add(request);
        requests.add(request.toBuilder().setScope(Scope.SHARED_READINGS).build());
      }
      List<TileComparison> results = comparer.compareAll(requests, 0).join();
      for (int index = 0; index < CANDIDATE_COUNT; index++) {
        String label = "seed %d, candidate %d".formatted(seed, index);
        LatticeTile candidate = candidates.get(index);
        List<Reading> partners = upload.findPartners(candidate);
        TileComparison result = results.get(2 * index);
        List<ToDoubleFunction<Reading>> variables = upload.listPartialVariables(candidate);
        checkShares(upload, partners, variables, result.getFirst(), label);
        checkShares(
            candidate, candidate.findPartners(upload), variables, result.getSecond(), label);
        TileComparison.SharedReadings shared = results.get(2 * index + 1).getSharedReadings();
        checkCounts(upload, partners, upload.listVaryingVariables(candidate), shared, label);
        if (partners.stream().anyMatch(partner -> partner != null)) {
          assertTrue(result.getMayShareReadings(), label);
          sharingCount++;
        }
      }
    }
    double pairCount = LATTICE_COUNT * CANDIDATE_COUNT;
    assertEquals(0.5, sharingCount / pairCount, 0.4, "both outcomes must occur");
  }

  /** A position hash needs every chunk, so that comparison is the reference. */
  @Test
  void skippedChunksChangeNoMajorityOfAFootprint() {
    for (int seed = 0; seed < 4 * LATTICE_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Lattice lattice = Lattice.createRandom(random);
      CompareTilesRequest.Builder request =
          createRequest(
                  storeTile(lattice.createWindow(random)), storeTile(lattice.createWindow(random)))
              .toBuilder()
              .setOmitsFootprints(false)
              .setNeedsSimultaneousShare(true);
      TileComparison result = comparer.compareTiles(request.build()).join();
      request.getFirstBuilder().setNeedsPositionHash(true);
      request.getSecondBuilder().setNeedsPositionHash(true);
      TileComparison expected = comparer.compareTiles(request.build()).join();
      assertEquals(
          hasMajority(expected, TileComparison.Side::getFootprintShare),
          hasMajority(result, TileComparison.Side::getFootprintShare),
          "seed " + seed);
      if (hasMajority(expected, TileComparison.Side::getFootprintShare)) {
        assertEquals(
            hasMajority(expected, TileComparison.Side::getSimultaneousShare),
            hasMajority(result, TileComparison.Side::getSimultaneousShare),
            "seed " + seed);
      }
    }
  }

  @Test
  void oneSharedReadingIsFoundAmongTracksThatCostFewRequests() {
    int trackCount = 30;
    LatticeTile upload = createTrack(0);
    List<LatticeTile> tracks =
        IntStream.rangeClosed(1, trackCount).mapToObj(TileComparerTest::createTrack).toList();
    tracks.getLast().readings().set(12_345, upload.readings().get(12_345));
    Tile storedUpload = storeTile(upload);
    List<CompareTilesRequest> requests =
        tracks.stream()
            .map(track -> createRequest(storedUpload, storeTile(track)))
            .map(request -> request.toBuilder().setScope(Scope.SHARED_READINGS).build())
            .toList();
    List<Long> expectedCounts = new ArrayList<>(Collections.nCopies(trackCount - 1, 0L));
    expectedCounts.add(1L);
    assertEquals(
        expectedCounts,
        comparer.compareAll(requests, 0).join().stream()
            .map(result -> result.getSharedReadings().getEqualCount())
            .toList());
    // A track's index, times and latitudes, and sometimes the longitudes of a chunk.
    assertTrue(countReadRequests() <= 5L * trackCount, "requestCount is " + countReadRequests());
  }

  /** K974: a chunk of these tiles has all three times. */
  @Test
  void narrowTimeSeriesSharesOnlyItsCommonPixelsWithANeighbour() {
    Shape shape = new Shape(3, 1000, 4);
    Tile strip = storeTile(PartnerToleranceTest.createRaster(shape, 8, 3e-5));
    for (int commonColumnCount = 0; commonColumnCount <= 1; commonColumnCount++) {
      double west = 8 + (4 - commonColumnCount) * 3e-5;
      Tile neighbour = storeTile(PartnerToleranceTest.createRaster(shape, west, 3e-5));
      assertEquals(3000L * commonColumnCount, countShared(strip, neighbour).getReadingCount());
    }
  }

  /** K1103: the steps of a few pixels must not lower the tolerance below their rounding. */
  @Test
  void roundedCopyOfALongSeriesOfFewPixelsSharesAllReadings() {
    LatticeTile series = PartnerToleranceTest.createRaster(new Shape(9000, 2, 2), 10.0001, 58e-5);
    LatticeTile copy =
        PartnerToleranceTest.mapReadings(
            series,
            it ->
                new Reading(
                    Math.rint(it.lat() * 1e4) / 1e4,
                    it.lon(),
                    it.timeMillis(),
                    it.sst(),
                    it.wind()));
    assertEquals(36_000, countShared(storeTile(series), storeTile(copy)).getEqualCount());
  }

  @Test
  void roundedCopyOfStationsWithAlternatingTimesSharesAllReadings() {
    Function<Double, Tile> storeStations =
        shiftDegrees ->
            storeTile(
                new LatticeTile(
                    Shape.ofPoints(6000),
                    IntStream.range(0, 6000)
                        .mapToObj(
                            index ->
                                new Reading(
                                    45.56 + index % 2 * 7e-4 + shiftDegrees,
                                    10,
                                    1000L * index,
                                    index,
                                    1))
                        .toList()));
    assertEquals(
        6000, countShared(storeStations.apply(0.0), storeStations.apply(3e-5)).getEqualCount());
  }

  /** K972: of classes with shares of 10%, 75% and 15%, 59.5% are equal by chance. */
  @Test
  void chanceEqualCountFollowsFromTheValuesOfTheSharedReadings() {
    LatticeTile raster = PartnerToleranceTest.createRaster(new Shape(1, 200, 200), 8, 0.01);
    SplittableRandom random = new SplittableRandom(1);
    Function<DoubleSupplier, Tile> storeValues =
        values ->
            storeTile(
                PartnerToleranceTest.mapReadings(
                    raster, it -> new Reading(it.lat(), it.lon(), 0, values.getAsDouble(), 1)));
    DoubleSupplier classes = () -> Math.floorDiv(random.nextInt(100) + 65, 75);
    Tile first = storeValues.apply(classes);
    TileComparison.SharedReadings independent = countShared(first, storeValues.apply(classes));
    assertEquals(0.595, independent.getEqualCount() / 40_000.0, 0.01);
    assertEquals(0.595, independent.getChanceEqualCount() / 40_000, 0.01);
    assertEquals(0.595, countShared(first, first).getChanceEqualCount() / 40_000, 0.01);
    Tile continuous = storeValues.apply(random::nextDouble);
    assertEquals(0, countShared(continuous, continuous).getChanceEqualCount(), 0.1);
  }

  private TileComparison.SharedReadings countShared(Tile first, Tile second) {
    return comparer
        .compareTiles(
            createRequest(first, second).toBuilder().setScope(Scope.SHARED_READINGS).build())
        .join()
        .getSharedReadings();
  }

  @Test
  void batchOfTheLeaderReturnsEachResultAndTheSketchesOfTheUploads() {
    byte[] file = createTrack(0).encodeTile();
    TileValidator validator = new TileValidator();
    validator.update(ByteBuffer.wrap(file));
    List<Integer> expectedKeys = validator.finish(ByteBuffer.wrap(file)::slice).sketchKeys();
    assertEquals(128, expectedKeys.size());

    Tile track = cluster.storeFile(storageNode, file);
    Tile sketched = track.toBuilder().setNeedsSketch(true).build();
    TileComparison result =
        comparer
            .compareTiles(
                createRequest(sketched, storeTile(createTrack(1))).toBuilder()
                    .addFurtherRequests(createRequest(track, sketched))
                    .build())
            .join();
    assertEquals(0, result.getSecond().getPartnerShare());
    assertEquals(expectedKeys, result.getFirst().getSketchKeysList());
    assertEquals(List.of(), result.getSecond().getSketchKeysList());
    assertEquals(1, result.getFurtherResults(0).getSecond().getPartnerShare());
    assertEquals(expectedKeys, result.getFurtherResults(0).getSecond().getSketchKeysList());
  }

  @Test
  void cancelledComparisonsSendNoFurtherRequestAndFreeTheirMemory() throws InterruptedException {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    TileComparer steppedComparer = createComparer(tasks::add);
    Tile track = storeTile(createTrack(0));
    CompareTilesRequest request = createRequest(track, track);
    CompletableFuture<?> abandoned =
        steppedComparer.compareAll(Collections.nCopies(1000, request), 0);
    assertFalse(tasks.isEmpty());
    abandoned.cancel(false);

    CompletableFuture<List<TileComparison>> next = steppedComparer.compareAll(List.of(request), 0);
    while (!next.isDone()) {
      Runnable task = tasks.poll(10, TimeUnit.MILLISECONDS);
      if (task != null) {
        task.run();
      }
    }
    assertEquals(1, next.join().getFirst().getFirst().getPartnerShare());
    long requestCount = countReadRequests();
    comparer.compareTiles(request).join();
    assertEquals(2 * requestCount, countReadRequests());
  }

  private static void checkShares(
      LatticeTile tile,
      List<Reading> partners,
      List<ToDoubleFunction<Reading>> variables,
      TileComparison.Side side,
      String label) {
    double partnerCount = partners.stream().filter(partner -> partner != null).count();
    long validCount =
        tile.readings().stream().filter(reading -> reading.isValid(variables)).count();
    double toleranceShare = partners.size() <= ReadingSample.CAPACITY ? 1e-6 : SHARE_TOLERANCE;
    assertEquals(partnerCount / partners.size(), side.getPartnerShare(), toleranceShare, label);
    assertEquals(validCount > 0, side.hasValidPartnerShare(), label);
    assertEquals(
        (double) listSharedIndices(tile, partners, variables).size() / Math.max(1, validCount),
        side.getValidPartnerShare(),
        toleranceShare,
        label);
  }

  private static void checkCounts(
      LatticeTile tile,
      List<Reading> partners,
      List<ToDoubleFunction<Reading>> variables,
      TileComparison.SharedReadings shared,
      String label) {
    List<Integer> indices = listSharedIndices(tile, partners, variables);
    assertEquals(indices.size(), shared.getReadingCount(), label);
    assertEquals(
        indices.stream()
            .filter(i -> tile.readings().get(i).hasValuesOf(partners.get(i), variables))
            .count(),
        shared.getEqualCount(),
        label);
  }

  private static List<Integer> listSharedIndices(
      LatticeTile tile, List<Reading> partners, List<ToDoubleFunction<Reading>> variables) {
    return IntStream.range(0, partners.size())
        .filter(i -> partners.get(i) != null && partners.get(i).isValid(variables))
        .filter(i -> tile.readings().get(i).isValid(variables))
        .boxed()
        .toList();
  }

  private static boolean hasMajority(
      TileComparison result, ToDoubleFunction<TileComparison.Side> share) {
    return Math.max(share.applyAsDouble(result.getFirst()), share.applyAsDouble(result.getSecond()))
        > 0.5;
  }

  /** All tracks have the same times, and each chunk spans an orbit. */
  private static LatticeTile createTrack(int trackIndex) {
    List<Reading> readings = new ArrayList<>();
    for (int second = 0; second < 20_000; second++) {
      double phase = second / (200.0 + trackIndex) + trackIndex;
      double lon = Math.toDegrees(phase) % 360;
      readings.add(new Reading(60 * Math.sin(phase), lon, 1000L * second, second % 17, 1));
    }
    return new LatticeTile(Shape.ofPoints(readings.size()), readings);
  }

  private static CompareTilesRequest createRequest(Tile first, Tile second) {
    return CompareTilesRequest.newBuilder()
        .setFirst(first)
        .setSecond(second)
        .addAllVariableNames(LatticeTile.VARIABLE_NAMES)
        .setOmitsFootprints(true)
        .build();
  }

  private TileComparer createComparer(Executor executor) {
    BlobContext context =
        new BlobContext(
            null,
            cluster.leader,
            null,
            null,
            BlobCopy.getDefaultInstance(),
            executor,
            executor,
            null);
    return new TileComparer(context, MEMORY_BYTES);
  }

  private long countReadRequests() {
    return storageNode
        .getTransport()
        .getReceivedCallCounts()
        .getOrDefault(BlobMethods.READ_BLOBS.name(), 0L);
  }

  private Tile storeTile(LatticeTile tile) {
    return cluster.storeFile(storageNode, tile.encodeTile());
  }
}
