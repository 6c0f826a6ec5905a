package io.kelvin.coordinator.replication;

import io.kelvin.catalog.CommitDependencies;
import io.kelvin.catalog.CommitPolicy;
import io.kelvin.catalog.PendingUpload;
import io.kelvin.coordinator.term.CatalogCapacity;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.SetDeclarations;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileOverlap;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.VariableDeclaration;
import io.kelvin.protocol.proto.VariableSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides on commits, and logs the outcomes. A decision reads the applied state, so it waits for
 * the commands in flight that can invalidate it. Those are all from this term: a leader has applied
 * every earlier command, and a command applies only in the term in which it was submitted.
 */
final class TileCommitter {
  sealed interface Outcome {}

  record Added(TileRecord tile, List<TileOverlap> overlaps) implements Outcome {}

  /** An earlier request has committed the tile, possibly as another blob. */
  record Known(TileRecord tile) implements Outcome {}

  record Undecided(List<CompareTilesRequest> comparisons) implements Outcome {}

  /** The earlier upload {@code tileId}, a possible duplicate, is still pending. */
  record Waiting(String tileId) implements Outcome {}

  /** A request that awaits another upload is answered after this time, and then repeated. */
  private static final long MAX_HOLD_MILLIS = 1000;

  private final LeaderTerm term;
  private final PendingUploads pendingUploads;
  private final Predicate<CommitTile> hasReadableCopy;
  private final Map<CommitDependencies, CompletableFuture<?>> commandsInFlight =
      new LinkedHashMap<>();

  TileCommitter(
      LeaderTerm term, PendingUploads pendingUploads, Predicate<CommitTile> hasReadableCopy) {
    this.term = term;
    this.pendingUploads = pendingUploads;
    this.hasReadableCopy = hasReadableCopy;
  }

  CompletableFuture<Outcome> commitTile(CommitTile commit, List<TileComparison> comparisons) {
    CommitDependencies dependencies = new CommitDependencies(commit);
    return decideInOrder(
        dependencies,
        () -> {
          try {
            return decideCommit(commit, comparisons, dependencies);
          } catch (RuntimeException rejection) {
            pendingUploads.abandonUpload(commit.getBlobId());
            throw rejection;
          }
        });
  }

  private CompletableFuture<Outcome> decideCommit(
      CommitTile commit, List<TileComparison> comparisons, CommitDependencies dependencies) {
    long blobId = commit.getBlobId();
    PendingUpload pending = pendingUploads.addUpload(commit);
    return switch (term.getCatalog().getCommitPolicy().decideCommit(commit, pending, comparisons)) {
      case CommitPolicy.KnownTile known -> {
        pendingUploads.abandonUpload(blobId);
        yield term.awaitReadBarrier().thenApply(_ -> new Known(known.tile()));
      }
      case CommitPolicy.MissingComparisons missing -> {
        pendingUploads.renewLease(blobId);
        // An upload without a readable copy fails soon, and must not fail its successors.
        yield missing.requests().stream()
            .flatMap(request -> DuplicateScan.listOtherTiles(request.toBuilder()).stream())
            .flatMap(other -> pendingUploads.findCommit(other.getBlobId()).stream())
            .filter(hasReadableCopy.negate())
            .findFirst()
            .map(unreadable -> awaitUpload(unreadable, commit, comparisons))
            .orElseGet(() -> CompletableFuture.completedFuture(new Undecided(missing.requests())));
      }
      case CommitPolicy.AwaitedUpload awaited -> {
        pendingUploads.renewLease(blobId);
        yield awaitUpload(awaited.predecessor().getCommit(), commit, comparisons);
      }
      case CommitPolicy.NewTile accepted -> {
        CatalogCapacity.measure(term).checkAvailable();
        yield pendingUploads
            .endAfterCommand(
                blobId,
                submitCommand(dependencies, Command.newBuilder().setAddTile(accepted.command())))
            .<Outcome>thenApply(result -> new Added(result.getTile(), accepted.overlaps()))
            // Another command has ended a tile that this one ends.
            .exceptionallyCompose(
                failure ->
                    KelvinException.from(failure).getCode() == ErrorCode.CONFLICT
                        ? commitTile(commit, comparisons)
                        : CompletableFuture.failedFuture(failure));
      }
    };
  }

  /**
   * Decides again as soon as {@code earlier} has ended, unless that takes too long for one call.
   */
  private CompletableFuture<Outcome> awaitUpload(
      CommitTile earlier, CommitTile commit, List<TileComparison> comparisons) {
    CompletableFuture<Boolean> hasEnded =
        pendingUploads.awaitEnd(earlier.getBlobId()).thenApply(_ -> true);
    term.getLoop().schedule(MAX_HOLD_MILLIS, () -> hasEnded.complete(false));
    return hasEnded.thenCompose(
        isDecidable ->
            isDecidable
                ? term.yieldLoop().thenCompose(_ -> commitTile(commit, comparisons))
                : CompletableFuture.completedFuture(new Waiting(earlier.getTileId())));
  }

  /** See {@link CommitPolicy#checkNewSources}. */
  CompletableFuture<?> recordSources(TileRecord tile, List<VariableSource> sources) {
    RecordSources command =
        RecordSources.newBuilder().setBlobId(tile.getBlobId()).addAllSources(sources).build();
    CommitTile.Builder change =
        CommitTile.newBuilder().setDataset(tile.getDataset()).setTileId(tile.getTileId());
    change.getMetadataBuilder().addAllSources(sources);
    CommitDependencies dependencies = new CommitDependencies(change.build());
    return decideInOrder(
        dependencies,
        () ->
            term.getCatalog().getCommitPolicy().checkNewSources(command)
                ? submitCommand(dependencies, Command.newBuilder().setSetSources(command))
                : CompletableFuture.completedFuture(CommandResult.getDefaultInstance()));
  }

  /** See {@link CommitPolicy#hasNewDeclarations}. */
  CompletableFuture<?> recordDeclarations(TileRecord tile, List<VariableDeclaration> declarations) {
    SetDeclarations command =
        SetDeclarations.newBuilder()
            .setBlobId(tile.getBlobId())
            .addAllDeclarations(declarations)
            .build();
    CommitPolicy policy = term.getCatalog().getCommitPolicy();
    if (term.getCatalog().getFeatureLevel() < FeatureLevels.RERUN_DECLARATIONS
        || !policy.hasNewDeclarations(command)) {
      return CompletableFuture.completedFuture(null);
    }
    CommitTile.Builder change =
        CommitTile.newBuilder().setDataset(tile.getDataset()).setTileId(tile.getTileId());
    change.getMetadataBuilder().addAllDeclarations(declarations);
    CommitDependencies dependencies = new CommitDependencies(change.build());
    return decideInOrder(
        dependencies,
        () ->
            policy.hasNewDeclarations(command)
                ? submitCommand(dependencies, Command.newBuilder().setSetDeclarations(command))
                : CompletableFuture.completedFuture(CommandResult.getDefaultInstance()));
  }

  /** Calls {@code decision} at a moment at which no command that it depends on is in flight. */
  private <T> CompletableFuture<T> decideInOrder(
      CommitDependencies dependencies, Supplier<CompletableFuture<T>> decision) {
    for (Map.Entry<CommitDependencies, CompletableFuture<?>> entry : commandsInFlight.entrySet()) {
      if (dependencies.dependsOn(entry.getKey())) {
        return entry
            .getValue()
            .handle((_, _) -> null)
            .thenCompose(_ -> term.yieldLoop())
            .thenCompose(_ -> decideInOrder(dependencies, decision));
      }
    }
    try {
      return decision.get();
    } catch (KelvinException rejection) {
      return term.rejectIfLeader(rejection);
    }
  }

  private CompletableFuture<CommandResult> submitCommand(
      CommitDependencies dependencies, Command.Builder command) {
    CompletableFuture<CommandResult> result = term.submit(command);
    commandsInFlight.put(dependencies, result);
    return result.whenComplete((_, _) -> commandsInFlight.remove(dependencies));
  }
}
