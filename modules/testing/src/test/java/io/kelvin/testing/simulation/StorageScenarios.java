package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeNetwork.Call;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.storage.BlobKey;
import java.util.List;
import java.util.stream.Stream;

/** Directed failures of storage nodes, their disks and the links to them. */
final class StorageScenarios {
  static final List<DirectedScenario> ALL =
      List.of(
          new DirectedScenario(
              StorageScenarios::separateReaderFromStorage, RecoveryPath.EVICTED_FOR_READS),
          new DirectedScenario(
              StorageScenarios::separateReaderDuringLongQuery,
              RecoveryPath.EVICTED_FOR_STORAGE_LINKS),
          new DirectedScenario(StorageScenarios::corruptTilesDuringRead, RecoveryPath.READ_CORRUPT),
          new DirectedScenario(
              StorageScenarios::crashStorageNodes, RecoveryPath.FAILED_DATA_UNAVAILABLE),
          new DirectedScenario(
              StorageScenarios::hangStorageDisks, RecoveryPath.FAILED_DATA_UNAVAILABLE),
          new DirectedScenario(
              StorageScenarios::restartReplicasBeforeCommit, RecoveryPath.COMMIT_FENCED));

  /** Less than the length of any tile's index, so that the first read of a tile is corrupt. */
  private static final int CORRUPTION_STRIDE_BYTES = 64;

  private static final int HUNG_QUERY_COUNT = 4;

  /** The documented bound; the read of a tile's last replica alone has a timeout of 30 s. */
  private static final long MAX_ERROR_DELAY_MILLIS = 60_000;

  private StorageScenarios() {}

  private static void separateReaderFromStorage(ScenarioContext context) {
    context.submitQuery(DirectedQueries.PARTITIONED);
    String readerId = context.waitForRequest(BlobMethods.READ_BLOBS).from();
    context.cluster.storageNodes.forEach(node -> context.rejectCalls(readerId, node.id));
  }

  /** The other nodes reach a task that the reader has failed only after every timeout. */
  private static void separateReaderDuringLongQuery(ScenarioContext context) {
    QueryClient query = context.submitQuery(DirectedQueries.PARTITIONED);
    String readerId = context.waitForRequest(BlobMethods.READ_BLOBS).from();
    context.cluster.storageNodes.forEach(node -> context.rejectCalls(readerId, node.id));
    context.slowComputeNodes();
    context.getComputeNode(readerId).slowdown = 1;
    context.waitUntil("the end of the query", query::hasEnded);
  }

  private static void corruptTilesDuringRead(ScenarioContext context) {
    context.submitQuery(DirectedQueries.PARTITIONED);
    Call read = context.waitForRequest(BlobMethods.READ_BLOBS);
    SimulatedDataNode node = (SimulatedDataNode) context.cluster.getNode(read.to());
    for (BlobKey key : node.listBlobs(BlobKind.BLOB_KIND_TILE)) {
      long length = node.disk.getInfo(key).length();
      for (int offset = 0; offset < length; offset += CORRUPTION_STRIDE_BYTES) {
        node.disk.flipBit(key, offset * Byte.SIZE);
      }
    }
  }

  private static void crashStorageNodes(ScenarioContext context) {
    context.submitFailingQuery(DirectedQueries.PARTITIONED);
    context.waitForRequest(BlobMethods.READ_BLOBS);
    context.crashNodes(context.cluster.storageNodes);
  }

  /** The queries have many tasks per slot, whose timeouts must not add up. */
  private static void hangStorageDisks(ScenarioContext context) {
    List<QueryClient> queries =
        Stream.generate(() -> context.submitFailingQuery(DirectedQueries.PARTITIONED))
            .limit(HUNG_QUERY_COUNT)
            .toList();
    context.waitForRequest(BlobMethods.READ_BLOBS);
    context.cluster.storageNodes.forEach(node -> context.addFault(context.faults.stallNode(node)));
    assertTrue(
        context.cluster.clock.tryRunUntil(
            () -> queries.stream().allMatch(QueryClient::hasFailed), MAX_ERROR_DELAY_MILLIS),
        "a query has not failed within %d ms".formatted(MAX_ERROR_DELAY_MILLIS));
  }

  private static void restartReplicasBeforeCommit(ScenarioContext context) {
    Runnable acceptCommits = context.rejectCalls(LeaderMethods.COMMIT_UPLOAD);
    context.writes.ingestNewTile();
    context.waitForRequest(LeaderMethods.COMMIT_UPLOAD);
    context.restartNodes(context.cluster.storageNodes);
    acceptCommits.run();
  }
}
