package io.kelvin.coordinator.membership;

import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.CatalogPositions;
import io.kelvin.protocol.proto.CatalogPosition;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a catalog that has lost acknowledged versions without a restore, and halts the term. Two
 * storage nodes record each version before it is acknowledged. See journal/lineage.md.
 */
public final class RollbackCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackCheck.class);
  private static final int WITNESS_COUNT = LeaderOptions.MIN_REPLICA_COUNT;
  private static final long TIMEOUT_MILLIS = 1_000;

  private final LeaderTerm term;
  private final Membership membership;

  /** The storage nodes of earlier terms whose positions this term has not compared. */
  private final Set<Node> uncheckedNodes = new HashSet<>();

  private final CompletableFuture<CatalogPosition> missingPosition = new CompletableFuture<>();
  private CompletableFuture<Void> poll = CompletableFuture.completedFuture(null);

  public RollbackCheck(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
    uncheckedNodes.addAll(
        membership.getNodes(node -> node.isStorage() && node.permits(Permission.READ)));
    // A node becomes live only after the check of its heartbeat, and a dead one is not waited for.
    membership.addListener(
        node -> {
          if (node.getState() != Node.State.PRESUMED_LIVE) {
            uncheckedNodes.remove(node);
          }
        });
  }

  /** Completes if the term is halted, with the position that its catalog lacks. */
  public CompletableFuture<CatalogPosition> awaitMissingPosition() {
    return missingPosition.copy();
  }

  /** Halts the term if the catalog lacks the node's {@code position}, and then fails. */
  public CompletableFuture<Void> checkPosition(String nodeId, CatalogPosition position) {
    if (!term.getCatalog().lacksPosition(position)) {
      return CompletableFuture.completedFuture(null);
    }
    // A deposed leader lacks the versions of its successor.
    return term.awaitReadBarrier()
        .thenRun(
            () -> {
              term.checkNotHalted(ErrorCode.UNAVAILABLE);
              if (term.getCatalog().lacksPosition(position)) {
                String reason = describeRollback(nodeId, position);
                LOG.error("{}", reason);
                term.halt(reason);
                missingPosition.complete(position);
                term.checkNotHalted(ErrorCode.UNAVAILABLE);
              }
            });
  }

  /**
   * Completes once the position of some witness of each version has been compared, or the nodes
   * have failed to answer. Fails with {@code code} if the term is halted.
   */
  public CompletableFuture<Void> awaitClearance(ErrorCode code) {
    if (uncheckedNodes.size() < WITNESS_COUNT) {
      return CompletableFuture.<Void>completedFuture(null).thenRun(() -> term.checkNotHalted(code));
    }
    if (poll.isDone()) {
      poll = pollNodes();
    }
    return poll.thenRun(
        () -> {
          term.checkNotEnded();
          term.checkNotHalted(code);
        });
  }

  /**
   * Has two live storage nodes record {@code position}, and by preference those of {@code
   * replicaNodeIds}. Returns those that have fsynced it in time.
   */
  public CompletableFuture<Set<Node>> recordPosition(
      CatalogPosition position, List<String> replicaNodeIds) {
    Set<Node> witnesses = new HashSet<>();
    return CompletableFuture.allOf(
            Stream.concat(
                    replicaNodeIds.stream().map(membership::findNode).filter(Objects::nonNull),
                    membership.getNodes(Node::isStorage).stream()
                        .sorted(Comparator.comparing(membership::isLate)))
                .filter(Permission.COUNT_COPY)
                .distinct()
                .limit(Math.max(WITNESS_COUNT, replicaNodeIds.size()))
                .map(
                    node ->
                        sendPosition(node, position)
                            .thenAccept(
                                saved -> {
                                  if (CatalogPositions.includes(saved, position)) {
                                    witnesses.add(node);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> witnesses);
  }

  private CompletableFuture<Void> pollNodes() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture.allOf(
            membership.getNodes(uncheckedNodes::contains).stream()
                .map(
                    node ->
                        sendPosition(node, CatalogPosition.getDefaultInstance())
                            .thenCompose(position -> checkPosition(node.getId(), position))
                            .thenRun(
                                () -> {
                                  uncheckedNodes.remove(node);
                                  if (uncheckedNodes.size() < WITNESS_COUNT) {
                                    result.complete(null);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> result.complete(null));
    return result;
  }

  private CompletableFuture<CatalogPosition> sendPosition(Node node, CatalogPosition position) {
    return term.call(node.getAddress(), BlobMethods.RECORD_POSITION, position, TIMEOUT_MILLIS);
  }

  private String describeRollback(String nodeId, CatalogPosition position) {
    CatalogPosition latest = term.getCatalog().getPosition();
    boolean lacksVersion =
        term.getCatalog()
            .lacksPosition(position.toBuilder().clearChangeCount().clearChangeBranchId().build());
    return ("the catalog has gone back in time: node %s has recorded the acknowledged %s %d,"
            + " which the coordinators lack; their latest is %d. Nothing is answered or deleted."
            + " Restart the coordinators on their latest data directories. If those are lost, stop"
            + " them, run 'kelvin cluster fetch-backup', and restore that file."
            + " If the node has the data directory of a copy of this cluster, stop it"
            + " and restart the leader")
        .formatted(
            nodeId,
            lacksVersion ? "version" : "administrative change",
            lacksVersion ? position.getVersion() : position.getChangeCount(),
            lacksVersion ? latest.getVersion() : latest.getChangeCount());
  }
}
