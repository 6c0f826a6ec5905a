package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.catalog.ProvenancePage;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.PinSnapshot;
import io.kelvin.protocol.proto.UnpinSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Clients that pin snapshots and query them, and the tiles that the catalog must then keep. */
final class PinLoad {
  private static final int MAX_PIN_COUNT = 3;
  private static final int PROVENANCE_PAGE_LENGTH = 3;
  private static final Query GLOBAL_QUERY =
      QueryParser.parse(
          """
          {"dataset": "%s", "bbox": [-180, -90, 180, 90], "grid": {"resolution": 90},
           "aggregates": {"n": {"op": "count"}}}
          """
              .formatted(TestQuery.DATASET));

  private final SimulatedCluster cluster;
  private final WriteLoad writes;
  private final Map<String, Long> versionsByName = new TreeMap<>();
  private int pendingCount;

  PinLoad(SimulatedCluster cluster, WriteLoad writes) {
    this.cluster = cluster;
    this.writes = writes;
  }

  /** Pins the latest or an earlier version during the faults, and queries it at once. */
  void startRandomLoad(Supplier<QueryClient> createQuery) {
    pendingCount = cluster.random.nextInt(1, MAX_PIN_COUNT + 1);
    for (int index = 0; index < pendingCount; index++) {
      String name = "pin-" + index;
      cluster.clock.schedule(
          cluster.random.nextLong(cluster.configuration.loadMillis()),
          () -> pinSnapshot(name, createQuery));
    }
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  /** Returns the acknowledged pins, including those that have been removed since. */
  Map<String, Long> getVersionsByName() {
    return versionsByName;
  }

  void unpinAll() {
    versionsByName.forEach(
        (name, version) -> {
          pendingCount++;
          UnpinSnapshot.Builder command =
              UnpinSnapshot.newBuilder()
                  .setDataset(TestQuery.DATASET)
                  .setName(name)
                  .setVersion(version);
          submitCommand(Command.newBuilder().setUnpinSnapshot(command))
              .thenRun(() -> pendingCount--);
        });
  }

  /** Requires exactly the live and the pinned tiles. No result may be retained, except of a pin. */
  Optional<String> findWrongTiles() {
    long latestVersion = cluster.catalog.getVersion();
    Set<Long> expected = new TreeSet<>(writes.getTileVersions(latestVersion));
    versionsByName.values().forEach(version -> expected.addAll(writes.getTileVersions(version)));
    List<Long> actual =
        LongStream.rangeClosed(1, latestVersion)
            .filter(
                version ->
                    cluster.catalog.findTileByVersion(TestQuery.DATASET, version).isPresent())
            .boxed()
            .toList();
    return List.copyOf(expected).equals(actual)
            && cluster.catalog.getOldestVersion() == latestVersion
        ? Optional.empty()
        : Optional.of(
            "pins %s need the tiles %s, got %s".formatted(versionsByName, expected, actual));
  }

  void checkProvenance() {
    for (long version : versionsByName.values()) {
      List<Long> actual = new ArrayList<>();
      for (Long after = 0L; after != null; ) {
        ProvenancePage page =
            cluster.catalog.listProvenance(GLOBAL_QUERY, version, after, PROVENANCE_PAGE_LENGTH);
        page.tiles().forEach(tile -> actual.add(tile.getVersion()));
        after = page.nextAfterVersion();
      }
      assertEquals(writes.getTileVersions(version), actual, "the provenance of version " + version);
    }
  }

  private void pinSnapshot(String name, Supplier<QueryClient> createQuery) {
    long acknowledgedVersion = writes.getAcknowledgedVersion();
    PinSnapshot.Builder command =
        PinSnapshot.newBuilder().setDataset(TestQuery.DATASET).setName(name).setRequestId(name);
    if (cluster.random.nextBoolean()) {
      command.setVersion(cluster.random.nextLong(1, acknowledgedVersion + 1));
    }
    submitCommand(Command.newBuilder().setPinSnapshot(command))
        .whenComplete(
            (result, failure) -> {
              pendingCount--;
              if (failure != null) {
                checkRejection(command.build(), KelvinException.from(failure));
                return;
              }
              long version = result.getPin().getVersion();
              if (command.hasVersion()
                  ? version != command.getVersion()
                  : version < acknowledgedVersion) {
                cluster.reportFailure("P3: %s got version %d".formatted(command, version));
              }
              writes.recordSnapshot(version);
              versionsByName.put(name, version);
              createQuery
                  .get()
                  .submitAtPin(name, version, cluster.configuration.scenario().isTolerated());
            });
  }

  private void checkRejection(PinSnapshot command, KelvinException error) {
    if (error.getCode() != ErrorCode.INVALID_INPUT
        || !command.hasVersion()
        || command.getVersion() >= cluster.catalog.getOldestVersion()) {
      cluster.clock.reportFailure("a pin failed: " + error.getMessage(), error);
    }
  }

  private CompletableFuture<CommandResult> submitCommand(Command.Builder command) {
    return cluster.callLeader(leader -> leader.term().submit(command.clone()));
  }
}
