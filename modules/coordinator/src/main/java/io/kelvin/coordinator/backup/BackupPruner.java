package io.kelvin.coordinator.backup;

import static io.kelvin.coordinator.term.LeaderOptions.MIN_REPLICA_COUNT;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.proto.BackupListing;
import io.kelvin.protocol.proto.DeleteBackupsRequest;
import io.kelvin.protocol.proto.Empty;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Deletes all but the two latest snapshots and the commands after them. It never deletes a file
 * with a command count above its own snapshot's, so a deposed leader's deletions do no harm.
 */
final class BackupPruner {
  private static final long TIMEOUT_MILLIS = 10_000;

  private final LeaderTerm term;
  private final Membership membership;

  BackupPruner(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
  }

  /** Called once {@code latest} is durable on {@code latestNodes}. */
  void deleteOldFiles(BackupFileName latest, List<Node> latestNodes) {
    // A single copy replaces only the files on its own disk.
    List<Node> nodes =
        latestNodes.size() < MIN_REPLICA_COUNT
            ? latestNodes
            : membership.getNodes(node -> node.isStorage() && node.isLive());
    Map<Node, BackupListing> listings = new LinkedHashMap<>();
    CompletableFuture.allOf(
            nodes.stream()
                .map(
                    node ->
                        term.call(
                                node.getAddress(),
                                BackupMethods.LIST_BACKUPS,
                                Empty.getDefaultInstance(),
                                TIMEOUT_MILLIS)
                            .thenAccept(listing -> listings.put(node, listing)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, _) -> {
              BackupFileName previous = findPreviousSnapshot(latest, listings);
              listings.forEach(
                  (node, listing) ->
                      deleteFiles(
                          node,
                          listing,
                          file ->
                              file.generationId() == latest.generationId()
                                  ? isSuperseded(file, previous, latest)
                                  : isOfReplacedGeneration(file, listing)));
            });
  }

  /** Prefers a snapshot with two copies; returns {@code latest} if there is no earlier one. */
  private static BackupFileName findPreviousSnapshot(
      BackupFileName latest, Map<Node, BackupListing> listings) {
    Map<BackupFileName, Long> copyCounts =
        listings.values().stream()
            .flatMap(listing -> listing.getNamesList().stream())
            .map(BackupFileName::parse)
            .filter(
                file ->
                    file.isSnapshot()
                        && file.generationId() == latest.generationId()
                        && file.commandCount() < latest.commandCount())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    return copyCounts.entrySet().stream()
        .max(
            Comparator.comparing(
                    (Map.Entry<BackupFileName, Long> copies) ->
                        copies.getValue() >= MIN_REPLICA_COUNT)
                .thenComparingLong(copies -> copies.getKey().commandCount()))
        .map(Map.Entry::getKey)
        .orElse(latest);
  }

  private static boolean isSuperseded(
      BackupFileName file, BackupFileName previous, BackupFileName latest) {
    return file.isSnapshot()
        ? file.commandCount() < latest.commandCount() && !file.equals(previous)
        : file.commandCount() < previous.commandCount();
  }

  /** Until the operator has completed a restore, another one may need the earlier files. */
  private boolean isOfReplacedGeneration(BackupFileName file, BackupListing listing) {
    return term.getCatalog().isCollectionEnabled()
        && listing.getLineage().getGenerationId() == term.getCatalog().getGenerationId()
        && listing.getLineage().getEarlierGenerationIdsList().contains(file.generationId());
  }

  private void deleteFiles(Node node, BackupListing listing, Predicate<BackupFileName> isObsolete) {
    List<String> names =
        listing.getNamesList().stream()
            .filter(name -> isObsolete.test(BackupFileName.parse(name)))
            .toList();
    if (!names.isEmpty()) {
      term.logFailure(
          term.call(
              node.getAddress(),
              BackupMethods.DELETE_BACKUPS,
              DeleteBackupsRequest.newBuilder().addAllNames(names).build(),
              TIMEOUT_MILLIS),
          "deleting old backups on " + node.getId());
    }
  }
}
