package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.NodeRuntime;
import io.kelvin.compute.LatticeTile.Lattice;
import io.kelvin.compute.LatticeTile.Reading;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.Shape;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Screening.Criterion;
import io.kelvin.protocol.proto.CompareTilesRequest.Tile;
import io.kelvin.protocol.proto.TileComparison.Screening;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.FileBlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** K920 and K973: a screening excludes no tile that repeats readings, and nearly all others. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TileScreeningTest {
  private static final long AMPLE_CACHE_BYTES = 256 << 20;
  private static final int RUN_READING_COUNT = 30_000;

  private RelayCluster cluster;
  private NodeRuntime storageNode;
  private FileBlobStore store;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RelayCluster(directory);
    storageNode = cluster.startStorageNode(Long.MAX_VALUE);
    store =
        new FileBlobStore(
            Files.createDirectory(directory.resolve("cache")),
            new FileBlobStore.Limits(0, Long.MAX_VALUE, 64),
            cluster.compute.getPayloadPool());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
    store.close();
  }

  /** The smaller caches evict tables, or have none. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2 << 20, AMPLE_CACHE_BYTES})
  void everyTileWithAPartnerPasses(long cacheBytes) {
    TileComparer comparer = createComparer(cacheBytes);
    int partnerCount = 0;
    int excludedCount = 0;
    for (int seed = 0; seed < 12; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Lattice lattice = Lattice.createRandom(random);
      LatticeTile upload = lattice.createWindow(random);
      List<LatticeTile> candidates =
          Stream.generate(() -> lattice.createWindow(random)).limit(5).toList();
      List<Tile> tiles = candidates.stream().map(this::storeTile).toList();
      Screening result =
          screenTiles(comparer, createRequest(Criterion.ANY_PARTNER, storeTile(upload), tiles));
      assertEquals(tiles.size(), result.getPassedBlobIdsCount() + result.getExcludedBlobIdsCount());
      for (int index = 0; index < tiles.size(); index++) {
        if (upload.findPartners(candidates.get(index)).stream().anyMatch(Objects::nonNull)) {
          partnerCount++;
          assertTrue(
              result.getPassedBlobIdsList().contains(tiles.get(index).getBlobId()),
              "seed %d, candidate %d".formatted(seed, index));
        }
      }
      excludedCount += result.getExcludedBlobIdsCount();
    }
    assertTrue(partnerCount >= 10 && excludedCount >= 10, "both outcomes must occur");
  }

  /** Of 100 repeated readings, several are moved across an edge of their cell. */
  @Test
  void oneRepeatedReadingIsFoundInCachedTilesWithoutReadingThem() {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    List<LatticeTile> files = IntStream.range(0, 200).mapToObj(this::createPoints).toList();
    List<Tile> tiles = files.stream().map(this::storeTile).toList();
    for (Tile tile : tiles) {
      screenTiles(comparer, createRequest(Criterion.ANY_PARTNER, tile, List.of()));
    }
    LatticeTile upload = createPoints(-1);
    List<Long> expectedBlobIds = new ArrayList<>();
    for (int index = 0; index < files.size(); index += 2) {
      Reading reading = files.get(index).readings().get(index);
      upload
          .readings()
          .set(
              index,
              new Reading(reading.lat() + 4e-5, reading.lon() - 4e-5, reading.timeMillis(), 1, 1));
      expectedBlobIds.add(tiles.get(index).getBlobId());
    }
    CompareTilesRequest.Builder request =
        createRequest(Criterion.ANY_PARTNER, storeTile(upload), List.of());
    tiles.forEach(tile -> request.getScreeningBuilder().addBlobIds(tile.getBlobId()));
    request.getScreeningBuilder().addBlobIds(Long.MAX_VALUE);
    long requestCount = countReadRequests();
    Screening result = screenTiles(comparer, request);
    assertEquals(expectedBlobIds, result.getPassedBlobIdsList());
    assertEquals(100, result.getExcludedBlobIdsCount());
    // The upload's index, and two passes over its coordinates.
    assertEquals(3, countReadRequests() - requestCount);
  }

  /** K1201: the screening agrees with a comparison of the pair, whatever the tiles' forms. */
  @ParameterizedTest
  @ValueSource(longs = {0, AMPLE_CACHE_BYTES})
  void everySimultaneousTilePasses(long cacheBytes) {
    TileComparer comparer = createComparer(cacheBytes);
    int simultaneousCount = 0;
    int excludedCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Reading> readings = createObservations(random, seed == 0 ? 300_000 : 0);
      Tile first = storeTile(reprocessReadings(readings, random));
      List<Tile> tiles =
          Stream.generate(() -> storeTile(reprocessReadings(readings, random))).limit(4).toList();
      CompareTilesRequest.Builder request = createRequest(Criterion.ANY_PARTNER, first, tiles);
      request.getScreeningBuilder().setPassesSimultaneous(true);
      Screening result = screenTiles(comparer, request);
      excludedCount += result.getExcludedBlobIdsCount();
      for (Tile tile : tiles) {
        var comparison =
            comparer
                .compareTiles(
                    request
                        .clone()
                        .clearScreening()
                        .setSecond(tile)
                        .setNeedsSimultaneousShare(true)
                        .build())
                .join();
        var sides = List.of(comparison.getFirst(), comparison.getSecond());
        if (sides.stream().anyMatch(side -> side.getFootprintShare() > 0.5)
            && sides.stream().anyMatch(side -> side.getSimultaneousShare() > 0.5)) {
          simultaneousCount++;
          assertTrue(result.getPassedBlobIdsList().contains(tile.getBlobId()), "seed " + seed);
        }
      }
    }
    assertTrue(
        simultaneousCount >= 40 && excludedCount >= 40,
        "simultaneousCount is %d, and excludedCount %d"
            .formatted(simultaneousCount, excludedCount));
  }

  @Test
  void cachedTileNeedsItsCoverageForAVerdictOnSimultaneity() {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    LatticeTile original = createPoints(0);
    List<Tile> tiles =
        IntStream.range(0, 20).mapToObj(seed -> storeTile(createPoints(seed))).toList();
    original
        .readings()
        .replaceAll(it -> new Reading(it.lat() + 0.003, it.lon(), it.timeMillis() + 9, 1, 1));
    CompareTilesRequest.Builder located =
        createRequest(Criterion.ANY_PARTNER, storeTile(original), tiles);
    assertEquals(20, screenTiles(comparer, located).getExcludedBlobIdsCount());
    located.getScreeningBuilder().setPassesSimultaneous(true);
    CompareTilesRequest.Builder cached = located.clone();
    cached.getScreeningBuilder().clearLocatedTiles();
    tiles.forEach(tile -> cached.getScreeningBuilder().addBlobIds(tile.getBlobId()));
    assertEquals(Screening.getDefaultInstance(), screenTiles(comparer, cached));
    Screening result = screenTiles(comparer, located);
    assertEquals(List.of(tiles.getFirst().getBlobId()), result.getPassedBlobIdsList());
    assertEquals(result, screenTiles(comparer, cached));
  }

  /** Returns a track, scattered points or one image. {@code fixedCount} is 0 for any count. */
  private static List<Reading> createObservations(SplittableRandom random, int fixedCount) {
    int count = fixedCount > 0 ? fixedCount : List.of(40, 400, 6000).get(random.nextInt(3));
    boolean isScattered = fixedCount > 0 || random.nextBoolean();
    long stepMillis = fixedCount > 0 ? 900 : List.of(0, 100, 2000, 600_000).get(random.nextInt(4));
    double extentDegrees = List.of(0.01, 5.0, 170.0).get(random.nextInt(3));
    double west = List.of(-179.0, 0.0, 178.0).get(random.nextInt(3));
    List<Reading> readings = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      double x = isScattered ? random.nextDouble() : (double) index / count;
      double y = isScattered ? random.nextDouble(-0.5, 0.5) : Math.sin(20 * x) / 2;
      readings.add(
          new Reading(
              y * extentDegrees, west + 2 * x * extentDegrees, index * stepMillis, index, 1));
    }
    return readings;
  }

  /** Moves all readings, and can crop them or make most of them missing and distant. */
  private static LatticeTile reprocessReadings(List<Reading> readings, SplittableRandom random) {
    double shiftDegrees = Math.pow(10, random.nextDouble(-3.5, 0.5));
    long shiftMillis = (long) Math.pow(10, random.nextDouble(0, 6.5));
    int count = random.nextInt(4) == 0 ? readings.size() / 5 : readings.size();
    int validCount = random.nextInt(4) == 0 ? count / 8 : count;
    List<Reading> moved = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Reading reading = readings.get(index);
      boolean isValid = index < validCount;
      moved.add(
          new Reading(
              isValid ? reading.lat() + shiftDegrees : -reading.lat(),
              (reading.lon() - shiftDegrees + 540) % 360 - 180,
              reading.timeMillis() + shiftMillis,
              isValid ? reading.sst() : Double.NaN,
              1));
    }
    return new LatticeTile(Shape.ofPoints(count), moved);
  }

  @Test
  void screeningAgainstCachedTilesDecodesTheUploadOnce() {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    Tile tile = storeTile(createPoints(0));
    screenTiles(comparer, createRequest(Criterion.ANY_PARTNER, tile, List.of()));
    CompareTilesRequest.Builder request =
        createRequest(Criterion.ANY_PARTNER, storeTile(createPoints(1)), List.of());
    request.getScreeningBuilder().addBlobIds(tile.getBlobId());
    long requestCount = countReadRequests();
    assertEquals(1, screenTiles(comparer, request).getExcludedBlobIdsCount());
    // One request is for the upload's index.
    long passCount = countReadRequests() - requestCount - 1;
    KnownBugs.expectFailure("K1209", passCount > 1, "one node decodes each upload twice");
  }

  @Test
  void concurrentScreeningsOfTheSameTilesAllFindTheirPartner() {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    List<LatticeTile> files = IntStream.range(0, 100).mapToObj(this::createPoints).toList();
    List<Tile> tiles = files.stream().map(this::storeTile).toList();
    List<CompareTilesRequest> requests = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      LatticeTile upload = createPoints(-1 - index);
      upload.readings().set(0, files.get(12 * index).readings().getLast());
      requests.add(createRequest(Criterion.ANY_PARTNER, storeTile(upload), tiles).build());
    }
    var results = requests.stream().map(comparer::compareTiles).toList();
    for (int index = 0; index < results.size(); index++) {
      assertEquals(
          List.of(tiles.get(12 * index).getBlobId()),
          results.get(index).join().getScreening().getPassedBlobIdsList());
    }
  }

  @Test
  void tileThatCouldNotBeReadIsNotCachedAsEmpty() {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    Tile upload = storeTile(createPoints(0));
    byte[] file = createPoints(0).encodeTile();
    file[file.length / 2] ^= 1;
    Tile copy = cluster.storeFile(storageNode, file);
    assertThrows(
        CompletionException.class,
        () -> screenTiles(comparer, createRequest(Criterion.ANY_PARTNER, upload, List.of(copy))));
    CompareTilesRequest.Builder request = createRequest(Criterion.ANY_PARTNER, upload, List.of());
    request.getScreeningBuilder().addBlobIds(copy.getBlobId());
    assertEquals(Screening.getDefaultInstance(), screenTiles(comparer, request));
  }

  @ParameterizedTest
  @EnumSource(names = {"COPIED_RUN", "COPIED_FORECAST"})
  void copiesPassAndOtherRunsAreExcluded(Criterion criterion) {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    LatticeTile upload = createRun(index -> index % 100);
    List<Tile> copies =
        Stream.of(
                upload,
                new LatticeTile(upload.shape(), upload.readings().reversed()),
                createRun(index -> index % 100 > 60 ? Double.NaN : index % 100),
                createRun(index -> index % 5000 == 7 ? 50 : index % 100))
            .map(this::storeTile)
            .toList();
    List<Tile> tiles = new ArrayList<>(copies);
    tiles.add(storeTile(createRun(index -> (index + 1) % 100)));
    tiles.add(storeTile(createRun(index -> index % 10 == 3 ? 50 : index % 100)));
    tiles.add(storeTile(createRun(index -> index % 101)));
    Tile storedUpload = storeTile(upload);
    Screening result = screenTiles(comparer, createRequest(criterion, storedUpload, tiles));
    assertEquals(copies.stream().map(Tile::getBlobId).toList(), result.getPassedBlobIdsList());
    assertEquals(3, result.getExcludedBlobIdsCount());

    CompareTilesRequest.Builder cached = createRequest(criterion, storedUpload, List.of());
    tiles.forEach(tile -> cached.getScreeningBuilder().addBlobIds(tile.getBlobId()));
    long requestCount = countReadRequests();
    assertEquals(result, screenTiles(comparer, cached));
    assertEquals(1, countReadRequests() - requestCount);
  }

  @Test
  void screeningRunsOnItsNodeOrElseLocally() {
    TileComparer comparer = createComparer(AMPLE_CACHE_BYTES);
    Tile copy = storeTile(createPoints(0));
    CompareTilesRequest.Builder request =
        createRequest(Criterion.ANY_PARTNER, storeTile(createPoints(0)), List.of(copy));
    // A storage node does not serve the method.
    for (NodeRuntime node : List.of(cluster.compute, storageNode)) {
      request.getScreeningBuilder().setNodeId("other").setNodeAddress(node.getInfo().getAddress());
      assertEquals(
          List.of(copy.getBlobId()), screenTiles(comparer, request).getPassedBlobIdsList());
    }
    assertEquals(
        1,
        cluster
            .compute
            .getTransport()
            .getReceivedCallCounts()
            .get(DriverMethods.COMPARE_TILES.name()));
  }

  private LatticeTile createPoints(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Reading> readings = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      readings.add(
          new Reading(
              random.nextDouble(10), random.nextDouble(10), 1000L * random.nextInt(86_400), 1, 1));
    }
    return new LatticeTile(Shape.ofPoints(readings.size()), readings);
  }

  private static LatticeTile createRun(IntToDoubleFunction values) {
    return new LatticeTile(
        Shape.ofPoints(RUN_READING_COUNT),
        IntStream.range(0, RUN_READING_COUNT)
            .mapToObj(
                index ->
                    new Reading(
                        index % 50, index / 50 % 60, index / 3000, values.applyAsDouble(index), 1))
            .toList());
  }

  private static CompareTilesRequest.Builder createRequest(
      Criterion criterion, Tile first, List<Tile> locatedTiles) {
    CompareTilesRequest.Builder request =
        CompareTilesRequest.newBuilder()
            .setFirst(first)
            .addAllVariableNames(LatticeTile.VARIABLE_NAMES);
    request.getScreeningBuilder().setCriterion(criterion).addAllLocatedTiles(locatedTiles);
    return request;
  }

  private static Screening screenTiles(TileComparer comparer, CompareTilesRequest.Builder request) {
    return comparer.compareTiles(request.build()).join().getScreening();
  }

  private TileComparer createComparer(long cacheBytes) {
    Executor executor = cluster.compute.createThreadPool("comparison", 4);
    BlobContext context =
        new BlobContext(
            store,
            cluster.leader,
            null,
            cluster.compute.getLoop(),
            BlobCopy.getDefaultInstance(),
            executor,
            executor,
            null);
    return new TileComparer(context, 16 << 20, new ScreeningCache(context, () -> cacheBytes));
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
