package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.kelvin.cluster.CatalogWitness;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogWitnessTest {
  private final FakeLoop loop = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(loop);
  private final Transport leader = network.connect("leader:1", loop);
  private final Deque<Runnable> writes = new ArrayDeque<>();
  @TempDir Path directory;

  @Test
  void administrativeChangeIsSavedWhenNoNewFileCanBeWritten() throws IOException {
    CatalogWitness witness = startWitness("node:1");
    witness.applyResponse(createResponse(7, 1));
    runWrite();
    Files.createDirectory(directory.resolve("catalog-position.tmp"));
    CatalogPosition position =
        createPosition(7, 1).toBuilder().setChangeCount(2).setChangeBranchId(-4).build();

    CompletableFuture<CatalogPosition> call =
        leader.call("node:1", BlobMethods.RECORD_POSITION, position, 1_000);
    loop.runFor(10);
    runWrite();

    assertEquals(position, call.resultNow());
    assertEquals(position, startWitness("node:2").getPosition());
  }

  @Test
  void callsReturnOnceTheirPositionIsSavedAndShareWrites() {
    CatalogWitness witness = startWitness("node:1");
    witness.applyResponse(createResponse(7, 1));
    List<CompletableFuture<CatalogPosition>> calls =
        LongStream.of(2, 4, 3).mapToObj(version -> sendPosition(7, version)).toList();
    runWrite();
    calls.forEach(call -> assertFalse(call.isDone()));
    runWrite();
    calls.forEach(call -> assertEquals(createPosition(7, 4), call.resultNow()));
    assertEquals(0, writes.size());
    assertEquals(createPosition(7, 4), startWitness("node:2").getPosition());
  }

  @Test
  void onlyAHeartbeatChangesTheGeneration() {
    CatalogWitness witness = startWitness("node:1");
    witness.applyResponse(createResponse(7, 5));
    witness.applyResponse(createResponse(7, 4));
    assertEquals(createPosition(7, 5), sendPosition(8, 9).resultNow());
    witness.applyResponse(createResponse(8, 2));
    assertEquals(createPosition(8, 2), witness.getPosition());
  }

  @Test
  void damagedFileIsIgnored() throws IOException {
    Files.writeString(directory.resolve("catalog-position"), "kelvin-position 1 0 0");
    assertEquals(CatalogPosition.getDefaultInstance(), startWitness("node:1").getPosition());
  }

  private CatalogWitness startWitness(String address) {
    return new CatalogWitness(directory, network.connect(address, loop), loop, writes::add);
  }

  private CompletableFuture<CatalogPosition> sendPosition(long generationId, long version) {
    CompletableFuture<CatalogPosition> call =
        leader.call(
            "node:1", BlobMethods.RECORD_POSITION, createPosition(generationId, version), 1_000);
    loop.runFor(10);
    return call;
  }

  private void runWrite() {
    writes.remove().run();
    loop.runFor(10);
  }

  private static HeartbeatResponse createResponse(long generationId, long version) {
    return HeartbeatResponse.newBuilder()
        .setCatalogPosition(createPosition(generationId, version))
        .build();
  }

  private static CatalogPosition createPosition(long generationId, long version) {
    return CatalogPosition.newBuilder()
        .setGenerationId(generationId)
        .setVersion(version)
        .setBranchId(-3)
        .build();
  }
}
