package io.kelvin.testing.simulation;

import com.google.protobuf.MessageLite;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.NodeRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the rule of deletions from the messages: replica_count other nodes, without a drain or
 * maintenance, have told a leader that they read the file in full. {@link LayoutChecker} applies it
 * to releases.
 */
final class DeletionChecker implements FakeNetwork.Observer {
  private final SimulatedCluster cluster;
  private final DomainChecker domains;
  private final Map<Long, Set<String>> readerIdsByBlobId = new HashMap<>();

  DeletionChecker(SimulatedCluster cluster, DomainChecker domains) {
    this.cluster = cluster;
    this.domains = domains;
    cluster.network.addObserver(this);
    cluster.raft.addCommitListener(this::checkTrim);
  }

  /** Returns whether other files may be deleted because this one has their readings. */
  boolean isRedundant(long blobId) {
    List<SimulatedDataNode> readers = listReliableReaders(blobId, "");
    return readers.size() >= cluster.configuration.replicaCount()
        && (domains.hasDrainedStorageNode() || domains.isFullySpread(readers));
  }

  @Override
  public void onResponse(FakeNetwork.Call call, MessageLite response) {
    if (call.method().id() == BlobMethods.CONFIRM_BLOB.id()
        && call.from().startsWith("coordinator")
        && call.request() instanceof BlobId blob
        && blob.getKind() == BlobKind.BLOB_KIND_TILE) {
      readerIdsByBlobId.computeIfAbsent(blob.getId(), _ -> new HashSet<>()).add(call.to());
    }
  }

  /** This covers damaged files, which no command removes. */
  @Override
  public void onRequest(FakeNetwork.Call call) {
    if (call.request() instanceof DeleteBlobsRequest request
        && request.getKind() == BlobKind.BLOB_KIND_TILE) {
      for (long blobId : request.getIdsList()) {
        Set<String> readerIds = new HashSet<>(readerIdsByBlobId.getOrDefault(blobId, Set.of()));
        readerIds.remove(call.to());
        if (cluster.catalog.findTile(blobId).isPresent()) {
          checkCount(blobId, call.to(), readerIds.size());
        }
      }
    }
  }

  private void checkTrim(Command command, CommandResult result) {
    if (command.getRemoveReplicas().getMinRemainingCount() > 0) {
      String nodeId = command.getRemoveReplicas().getNodeId();
      for (long blobId : result.getChangedBlobIdsList()) {
        checkCount(blobId, nodeId, listReliableReaders(blobId, nodeId).size());
      }
    }
  }

  private void checkCount(long blobId, String nodeId, int readerCount) {
    if (readerCount < cluster.configuration.replicaCount()) {
      cluster.reportFailure(
          "P2: blob %x is deleted on %s, and only %d other nodes have read it"
              .formatted(blobId, nodeId, readerCount));
    }
  }

  private List<SimulatedDataNode> listReliableReaders(long blobId, String excludedId) {
    Set<String> readerIds = readerIdsByBlobId.getOrDefault(blobId, Set.of());
    return cluster.storageNodes.stream()
        .filter(node -> readerIds.contains(node.id) && !node.id.equals(excludedId))
        .filter(node -> cluster.catalog.findNode(node.id).filter(this::isReliable).isPresent())
        .toList();
  }

  private boolean isReliable(NodeRecord node) {
    return !node.getIsDraining()
        && node.getMaintenanceEndMillis() <= cluster.catalog.getRunningTimeMillis();
  }
}
