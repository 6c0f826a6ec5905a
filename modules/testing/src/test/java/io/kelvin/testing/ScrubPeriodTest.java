package io.kelvin.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.LeaderClient;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeProcess;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobService;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The scrub of one storage node, in virtual time. At its set rate, a pass would take 15 periods.
 */
class ScrubPeriodTest {
  private static final long PERIOD_MILLIS = 3_600_000;
  private static final long SLOW_BYTES_PER_SECOND = 1_000;
  private static final int TILE_COUNT = 400;
  private static final int TILE_LENGTH = 128 << 10;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final MemoryBlobStore store = new MemoryBlobStore(Long.MAX_VALUE);
  private final List<BlobKey> keys = new ArrayList<>();
  private FakeProcess process;
  private BlobService service;
  private long diskLatencyMillis;

  @BeforeEach
  void addTiles() {
    for (int index = 1; index <= TILE_COUNT; index++) {
      addTile(100L * index);
    }
  }

  @Test
  void noTileStaysUnverifiedForAPeriod() {
    startNode(SLOW_BYTES_PER_SECOND);
    assertAgeStaysBelowThePeriod(3 * PERIOD_MILLIS);
    assertDamageIsFoundWithin(PERIOD_MILLIS);
  }

  @Test
  void scrubDoesNotRunMuchFasterThanThePeriodNeeds() {
    startNode(SLOW_BYTES_PER_SECOND);
    keys.forEach(key -> store.flipBit(key, 1));
    clock.runFor(PERIOD_MILLIS / 4);
    assertEquals(TILE_COUNT / 3.0, store.listQuarantinedTiles().size(), TILE_COUNT / 6.0);
  }

  @Test
  void tileThatIsWrittenDuringAPassIsVerifiedWithinAPeriod() {
    startNode(SLOW_BYTES_PER_SECOND);
    clock.runFor(60_000);
    BlobKey key = addTile(100L * TILE_COUNT + 1);
    store.flipBit(key, 1);
    clock.runUntil(() -> !store.listQuarantinedTiles().isEmpty(), PERIOD_MILLIS);
  }

  @Test
  void scrubKeepsThePeriodOnADiskWithALongQueue() {
    // A tile takes three operations, so one tile at a time would need 1.7 periods.
    diskLatencyMillis = 5_000;
    startNode(SLOW_BYTES_PER_SECOND);
    assertAgeStaysBelowThePeriod(3 * PERIOD_MILLIS);
  }

  @Test
  void idleDiskIsScrubbedAtTheSetRate() {
    startNode(TILE_LENGTH);
    assertDamageIsFoundWithin(30_000 + 1_000 * TILE_COUNT);
  }

  @Test
  void frequentRestartsKeepThePeriod() {
    for (int restartCount = 0; restartCount < 30; restartCount++) {
      startNode(SLOW_BYTES_PER_SECOND);
      assertAgeStaysBelowThePeriod(PERIOD_MILLIS / 10);
      process.kill();
    }
  }

  @Test
  void ageIncludesTheTimeForWhichTheNodeWasDown() {
    startNode(SLOW_BYTES_PER_SECOND);
    process.kill();
    clock.runFor(2 * PERIOD_MILLIS);
    startNode(SLOW_BYTES_PER_SECOND);
    assertTrue(getAgeMillis() >= 2 * PERIOD_MILLIS);
    clock.runUntil(() -> getAgeMillis() < PERIOD_MILLIS, PERIOD_MILLIS / 2);
  }

  @Test
  void ageGrowsWhileTheScrubIsOff() {
    startNode(0);
    clock.runFor(2 * PERIOD_MILLIS);
    assertTrue(getAgeMillis() >= 2 * PERIOD_MILLIS);
  }

  private void assertAgeStaysBelowThePeriod(long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += 10_000) {
      clock.runFor(10_000);
      assertTrue(getAgeMillis() < PERIOD_MILLIS, "the age is " + getAgeMillis() + " ms");
    }
  }

  /** A quarantined tile leaves the store, so few are damaged, to keep the length of the pass. */
  private void assertDamageIsFoundWithin(long timeoutMillis) {
    List<BlobKey> damagedKeys = keys.stream().filter(key -> key.id() % 2_000 == 0).toList();
    damagedKeys.forEach(key -> store.flipBit(key, 1));
    clock.runFor(timeoutMillis);
    assertEquals(damagedKeys.size(), store.listQuarantinedTiles().size());
  }

  private long getAgeMillis() {
    return service.createHeartbeat(NodeInfo.getDefaultInstance()).getUnverifiedAgeMillis();
  }

  private void startNode(long bytesPerSecond) {
    FakeProcess started = new FakeProcess(clock, 0);
    process = started;
    Transport transport = network.connect("storage:1", started);
    service =
        new BlobService(
            new BlobContext(
                store,
                transport,
                new LeaderClient(transport, started, List.of("leader:1")),
                started,
                BlobCopy.newBuilder().setNodeId("storage").build(),
                operation -> started.schedule(diskLatencyMillis, operation),
                started));
    service.startScrub(bytesPerSecond, PERIOD_MILLIS);
  }

  private BlobKey addTile(long id) {
    BlobKey key = new BlobKey(BlobKind.BLOB_KIND_TILE, id, 0);
    CRC32C checksum = new CRC32C();
    checksum.update(new byte[TILE_LENGTH]);
    try (BlobStore.Draft draft = store.createDraft(TILE_LENGTH)) {
      draft.publish(key, (int) checksum.getValue(), true);
    }
    keys.add(key);
    return key;
  }
}
