package io.kelvin.catalog;

import static io.kelvin.catalog.TestCatalog.DATASET;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.PinRecord;
import io.kelvin.protocol.proto.PinSnapshot;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.UnpinSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinCommandsTest {
  private static final Query GLOBAL_QUERY = createQuery(-180, 180, "");

  private final TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.PINS, 3);
  private int requestCount;

  @Test
  void pinKeepsItsTilesAndTypesAndNoOthers() throws IOException {
    TileRecord first = replaceTile("a", 300);
    pinSnapshot("paper");
    QuerySpec expected = createSpec("paper");
    TileRecord second = replaceTile("a", 1e30);
    TileRecord third = replaceTile("a", 1e10);
    assertEquals(List.of(second.getBlobId()), catalog.expire(0));
    replaceTile("b", 1e20);
    catalog.restoreState();

    QuerySpec spec = createSpec("paper");
    assertEquals(expected.getVariablesList(), spec.getVariablesList());
    assertEquals(List.of(first.getBlobId()), listBlobIds(spec));
    assertEquals(third, catalog.state.findLiveTile(DATASET, "a").orElseThrow());
    catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(first.getVersion()));
    catalog.assertRejected(
        ErrorCode.INVALID_QUERY,
        () -> catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(second.getVersion())));
  }

  @Test
  void queryOfAPinOutlivesItAndDelaysNoOtherPurge() {
    TileRecord first = replaceTile("a", 300);
    PinRecord pin = pinSnapshot("paper");
    QuerySpec spec = catalog.acceptQuery(catalog.createAccept().setSnapshotName("paper")).getSpec();
    TileRecord second = replaceTile("a", 300);
    replaceTile("a", 300);
    unpinSnapshot(pin);
    assertEquals(List.of(second.getBlobId()), catalog.expire(0));
    assertEquals(List.of(first.getBlobId()), listBlobIds(spec));
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> createSpec("paper"));

    cancelQuery(spec);
    assertEquals(List.of(first.getBlobId()), catalog.expire(0));
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> listBlobIds(spec));
  }

  @Test
  void delayedUploadConflictsWithADeletionThatFollowedThePinnedTile() throws IOException {
    replaceTile("a", 300);
    pinSnapshot("paper");
    replaceTile("a", 300);
    CommitTile.Builder delayed = catalog.createCommit("a", "delayed").setReplace(true);
    catalog.deleteTile("a", "deletion");
    catalog.expire(0);
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.commitTile(delayed));
    catalog.reloadState();
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.commitTile(delayed));
  }

  @Test
  void pinIsSafeToRepeatAndInvalidOnesChangeNothing() {
    catalog.assertRejected(ErrorCode.NOT_FOUND, () -> pinSnapshot("paper"));
    replaceTile("a", 300);
    PinSnapshot.Builder command = createPin("paper");
    PinRecord pin = applyPin(command);
    replaceTile("a", 300);
    assertEquals(pin, applyPin(command));
    assertEquals(pin, applyPin(createPin("paper").setVersion(1)));
    assertEquals(3, catalog.state.getVersion());
    catalog.assertRejected(ErrorCode.CONFLICT, () -> pinSnapshot("paper"));
    for (long version : List.of(-1L, 0L, 4L)) {
      catalog.assertRejected(
          ErrorCode.INVALID_INPUT, () -> applyPin(createPin("other").setVersion(version)));
    }
    catalog.expire(0);
    catalog.assertRejected(
        ErrorCode.INVALID_INPUT, () -> applyPin(createPin("other").setVersion(2)));
    PinRecord alias = applyPin(createPin("alias").setVersion(1));
    unpinSnapshot(alias.toBuilder().setVersion(2).build());
    assertEquals(List.of(alias, pin), catalog.state.listPins(DATASET));

    Command.Builder deletion =
        Command.newBuilder()
            .setSetDatasetDeleted(
                SetDatasetDeleted.newBuilder().setDataset(DATASET).setIsDeleted(true));
    unpinSnapshot(pin);
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.apply(deletion));
    unpinSnapshot(alias);
    catalog.apply(deletion);
    catalog.assertRejected(ErrorCode.NOT_FOUND, () -> pinSnapshot("paper"));
    assertEquals(2, catalog.expire(0).size());
    assertEquals(List.of(), catalog.state.getDatasetNames());
  }

  @Test
  void pinsAreLimited() {
    replaceTile("a", 300);
    IntStream.range(0, PinCommands.MAX_PIN_COUNT).forEach(index -> pinSnapshot("pin-" + index));
    catalog.assertRejected(ErrorCode.REFUSED, () -> pinSnapshot("last"));
  }

  @Test
  void provenanceSelectsByBoundsAndOutlivesTheRetentionUntilAPurge() throws IOException {
    for (int index = 0; index < 5; index++) {
      Bounds bounds = new Bounds(10 * index, 0, 10 * index + 1, 1, 1000L * index, 1000L * index);
      catalog.commitTile(
          catalog
              .createCommit("t" + index, "content-" + index)
              .setSections(0, TestCatalog.createSection(0, bounds)));
    }
    catalog.commitTile(catalog.createCommit("other", "1").setDataset("other"));
    catalog.commitTile(catalog.createCommit("other", "2").setDataset("other").setReplace(true));
    assertEquals(1, catalog.expire(0).size());
    catalog.reloadState();
    Query query = createQuery(5, 180, TestCatalog.formatTimeRange(0, 4000));
    assertEquals(List.of(2L, 3L, 4L), listProvenance(query, 5));
    assertEquals(List.of(2L, 3L), listProvenance(query, 3));
    catalog.assertRejected(ErrorCode.INVALID_INPUT, () -> listProvenance(query, 8));

    catalog.deleteTile("t2", "deletion");
    assertEquals(List.of(2L, 3L, 4L), listProvenance(query, 5));
    catalog.expire(0);
    catalog.reloadState();
    catalog.assertRejected(ErrorCode.INVALID_INPUT, () -> listProvenance(query, 5));
    assertEquals(List.of(2L, 4L), listProvenance(query, 8));
  }

  /** A second catalog replays the same steps and is never reloaded. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void catalogKeepsExactlyTheHeldTilesAcrossReloads(long seed) throws IOException {
    PinCommandsTest other = new PinCommandsTest();
    runRandomSteps(seed, true);
    other.runRandomSteps(seed, false);
    assertArrayEquals(
        TestCatalog.serializeSnapshot(other.catalog.state.captureSnapshot()),
        TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()));
  }

  private void runRandomSteps(long seed, boolean reloads) throws IOException {
    Random random = new Random(seed);
    Map<String, Long> liveVersionsById =
        new TreeMap<>(Map.of("z", replaceTile("z", 1).getVersion()));
    Map<Long, Set<Long>> tilesByPinnedVersion = new TreeMap<>();
    List<QuerySpec> queries = new ArrayList<>();
    for (int step = 0; step < 1500; step++) {
      String tileId = "t" + random.nextInt(6);
      List<PinRecord> pins = catalog.state.listPins(DATASET);
      int draw = random.nextInt(12);
      if (draw < 4) {
        liveVersionsById.put(tileId, replaceTile(tileId, 1 << random.nextInt(20)).getVersion());
      } else if (draw == 4 && liveVersionsById.remove(tileId) != null) {
        catalog.deleteTile(tileId, "deletion-" + step);
      } else if (draw == 5 && pins.size() < 4) {
        tilesByPinnedVersion.put(
            pinSnapshot("pin-" + step).getVersion(), new TreeSet<>(liveVersionsById.values()));
      } else if (draw == 6 && !pins.isEmpty()) {
        unpinSnapshot(pins.get(random.nextInt(pins.size())));
      } else if (draw == 7 && !pins.isEmpty() && queries.size() < 3) {
        String name = pins.get(random.nextInt(pins.size())).getName();
        queries.add(catalog.acceptQuery(catalog.createAccept().setSnapshotName(name)).getSpec());
      } else if (draw == 8 && !queries.isEmpty()) {
        cancelQuery(queries.remove(random.nextInt(queries.size())));
      } else if (draw == 9 && reloads) {
        catalog.reloadState();
      } else if (draw == 10) {
        catalog.expire(0);
        Set<Long> heldVersions = new TreeSet<>();
        pins.forEach(pin -> heldVersions.add(pin.getVersion()));
        queries.forEach(spec -> heldVersions.add(spec.getSnapshotVersion()));
        Set<Long> expected = new TreeSet<>(liveVersionsById.values());
        for (long version : heldVersions) {
          expected.addAll(tilesByPinnedVersion.get(version));
          assertEquals(
              List.copyOf(tilesByPinnedVersion.get(version)),
              listProvenance(GLOBAL_QUERY, version));
        }
        assertEquals(expected, listRetainedVersions());
      }
      for (QuerySpec spec : queries) {
        assertEquals(
            tilesByPinnedVersion.get(spec.getSnapshotVersion()).size(), listBlobIds(spec).size());
      }
      assertEquals(
          liveVersionsById.get(tileId),
          catalog.state.findLiveTile(DATASET, tileId).map(TileRecord::getVersion).orElse(null));
    }
  }

  private Set<Long> listRetainedVersions() {
    Set<Long> versions = new TreeSet<>();
    catalog
        .state
        .scanTiles(_ -> true)
        .readNext(1000)
        .forEach(tile -> versions.add(tile.getVersion()));
    return versions;
  }

  private List<Long> listProvenance(Query query, long version) {
    List<Long> versions = new ArrayList<>();
    for (Long after = 0L; after != null; ) {
      ProvenancePage page = catalog.state.listProvenance(query, version, after, 2);
      page.tiles().forEach(tile -> versions.add(tile.getVersion()));
      after = page.nextAfterVersion();
    }
    return versions;
  }

  private TileRecord replaceTile(String tileId, double maxValue) {
    return catalog.commitTile(
        catalog
            .createCommit(tileId, "content-" + ++requestCount)
            .setReplace(true)
            .setKeepBoth(true)
            .setPositionHash(requestCount)
            .setVariables(1, TestCatalog.createVariable("sst", maxValue)));
  }

  private PinSnapshot.Builder createPin(String name) {
    return PinSnapshot.newBuilder()
        .setDataset(DATASET)
        .setName(name)
        .setRequestId("pin-" + ++requestCount);
  }

  private PinRecord applyPin(PinSnapshot.Builder command) {
    return catalog.apply(Command.newBuilder().setPinSnapshot(command)).getPin();
  }

  private PinRecord pinSnapshot(String name) {
    return applyPin(createPin(name));
  }

  private void unpinSnapshot(PinRecord pin) {
    catalog.apply(
        Command.newBuilder()
            .setUnpinSnapshot(
                UnpinSnapshot.newBuilder()
                    .setDataset(DATASET)
                    .setName(pin.getName())
                    .setVersion(pin.getVersion())));
  }

  private void cancelQuery(QuerySpec spec) {
    catalog.apply(
        Command.newBuilder()
            .setCancelQuery(CancelQuery.newBuilder().setQueryId(spec.getQueryId())));
  }

  private QuerySpec createSpec(String snapshotName) {
    return catalog.state.createSpec(catalog.createAccept().setSnapshotName(snapshotName).build());
  }

  private List<Long> listBlobIds(QuerySpec spec) {
    return catalog
        .state
        .listTiles(ListTilesRequest.newBuilder().setSpec(spec).build())
        .getBlobIdsList();
  }

  private static Query createQuery(double west, double east, String time) {
    return QueryParser.parse(TestCatalog.createQueryJson(west, -90, east, 90, time));
  }
}
