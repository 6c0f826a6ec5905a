package io.kelvin.coordinator.restore;

import io.kelvin.catalog.CatalogState;
import io.kelvin.catalog.CommandFrames;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandRecord;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Rebuilds the latest catalog that an intact snapshot and the commands after it give. */
public final class CatalogRebuilder {
  private record Plan(BackupFileName snapshot, List<CommandRecord> commands) {
    long getEndVersion() {
      return commands.isEmpty() ? snapshot.version() : commands.getLast().getVersion();
    }

    long getEndCount() {
      return snapshot.commandCount() + commands.size();
    }
  }

  private final List<BackupSource> sources;
  private final long generationId;
  private final CommandGraph graph = new CommandGraph();
  private final List<String> damagedFiles = new ArrayList<>();

  /** The nodes whose commands cannot all be read. */
  private final Set<String> failedNodeIds = new TreeSet<>();

  private CatalogRebuilder(List<BackupSource> sources, long generationId) {
    this.sources = sources;
    this.generationId = generationId;
  }

  /** Rebuilds the generation {@code generationId}, or else the latest one that has a snapshot. */
  public static RebuiltCatalog rebuildCatalog(List<BackupSource> sources, OptionalLong generationId)
      throws IOException {
    return new CatalogRebuilder(sources, generationId.orElseGet(() -> selectGeneration(sources)))
        .rebuild(generationId.isPresent());
  }

  private static long selectGeneration(List<BackupSource> sources) {
    Set<Long> generationIds =
        sources.stream()
            .flatMap(source -> source.getFiles().stream())
            .filter(BackupFileName::isSnapshot)
            .map(BackupFileName::generationId)
            .collect(Collectors.toCollection(TreeSet::new));
    if (generationIds.isEmpty()) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE,
          "none of the storage nodes %s has a backup of the catalog"
              .formatted(sources.stream().map(BackupSource::nodeId).toList()));
    }
    Set<Long> latestIds = new TreeSet<>(generationIds);
    for (BackupSource source : sources) {
      Lineage lineage = source.listing().getLineage();
      if (generationIds.contains(lineage.getGenerationId())) {
        lineage.getEarlierGenerationIdsList().forEach(latestIds::remove);
      }
    }
    if (latestIds.size() != 1) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          ("the storage nodes have backups of the generations %s, of which none is known to be the"
                  + " latest; select one with --generation")
              .formatted(
                  generationIds.stream().map(id -> describeGeneration(sources, id)).toList()));
    }
    return latestIds.iterator().next();
  }

  private static String describeGeneration(List<BackupSource> sources, long generationId) {
    Set<String> nodeIds = new TreeSet<>();
    long version = 0;
    for (BackupSource source : sources) {
      for (BackupFileName file : source.getFiles()) {
        if (file.generationId() == generationId) {
          nodeIds.add(source.nodeId());
          version = Math.max(version, file.version());
        }
      }
    }
    return "%016x (version %d or later, on %s)".formatted(generationId, version, nodeIds);
  }

  private RebuiltCatalog rebuild(boolean isGenerationExplicit) throws IOException {
    sources.forEach(this::readCommands);
    Queue<Plan> plans =
        new PriorityQueue<>(
            Comparator.comparingLong(Plan::getEndVersion)
                .thenComparingLong(Plan::getEndCount)
                .thenComparingLong(plan -> plan.snapshot().commandCount())
                .reversed());
    sources.stream()
        .flatMap(source -> getFiles(source, true).stream())
        .distinct()
        .forEach(snapshot -> plans.add(new Plan(snapshot, graph.findPath(snapshot))));
    long maxEndVersion = plans.stream().mapToLong(Plan::getEndVersion).max().orElse(0);
    while (!plans.isEmpty()) {
      Plan plan = plans.remove();
      Optional<CatalogState> catalog = readSnapshot(plan.snapshot());
      if (catalog.isEmpty()) {
        continue;
      }
      int matchingCount = replayCommands(catalog.get(), plan);
      if (matchingCount == plan.commands().size()) {
        Set<Long> laterIds =
            isGenerationExplicit ? Set.of() : findLaterGenerationIds(catalog.get().getLineage());
        List<CatalogPosition> positions = listRecordedPositions(laterIds);
        return new RebuiltCatalog(
            catalog.get(),
            positions.stream()
                .mapToLong(CatalogPosition::getVersion)
                .reduce(Math.max(graph.getMaxVersion(), maxEndVersion), Math::max),
            positions.stream()
                .mapToLong(CatalogPosition::getChangeCount)
                .reduce(graph.getMaxChangeCount(), Math::max),
            List.copyOf(laterIds),
            findAbsentNodes(catalog.get()),
            damagedFiles);
      }
      // Another snapshot may give the leader's state. Otherwise the backup is incomplete.
      plans.add(new Plan(plan.snapshot(), plan.commands().subList(0, matchingCount)));
    }
    throw new KelvinException(
        ErrorCode.DATA_UNAVAILABLE,
        "no storage node has an intact snapshot of generation %016x; damaged: %s"
            .formatted(generationId, damagedFiles));
  }

  private List<BackupFileName> getFiles(BackupSource source, boolean isSnapshot) {
    return source.getFiles().stream()
        .filter(file -> file.generationId() == generationId && file.isSnapshot() == isSnapshot)
        .toList();
  }

  private void readCommands(BackupSource source) {
    for (BackupFileName file : getFiles(source, false)) {
      try (InputStream input = source.openFile(file)) {
        if (CommandFrames.decodeRecords(input.readAllBytes(), graph::addRecord)) {
          recordDamage(source, file, "a frame fails its checksum");
        }
      } catch (IOException failure) {
        recordDamage(source, file, failure.toString());
        failedNodeIds.add(source.nodeId());
      }
    }
  }

  private Optional<CatalogState> readSnapshot(BackupFileName file) {
    for (BackupSource source : sources) {
      Optional<CatalogState> catalog = readSnapshot(source, file);
      if (catalog.isPresent()) {
        return catalog;
      }
    }
    return Optional.empty();
  }

  private Optional<CatalogState> readSnapshot(BackupSource source, BackupFileName file) {
    if (!source.getFiles().contains(file)) {
      return Optional.empty();
    }
    CatalogState catalog = new CatalogState();
    try (InputStream input = source.openFile(file)) {
      catalog.readSnapshot(input).run();
      if (catalog.getGenerationId() == generationId
          && catalog.getCommandCount() == file.commandCount()
          && catalog.getLatestBranchId() == file.id()) {
        return Optional.of(catalog);
      }
      recordDamage(source, file, "it has the content of another snapshot");
    } catch (IOException | KelvinException failure) {
      recordDamage(source, file, String.valueOf(failure.getMessage()));
    }
    return Optional.empty();
  }

  private void recordDamage(BackupSource source, BackupFileName file, String reason) {
    damagedFiles.add("%s/%s: %s".formatted(source.nodeId(), file, reason));
  }

  /** Returns the number of commands before the first that gives another version than it did. */
  private int replayCommands(CatalogState catalog, Plan plan) throws IOException {
    for (int index = 0; index < plan.commands().size(); index++) {
      CommandRecord record = plan.commands().get(index);
      try {
        catalog.apply(Command.parseFrom(record.getCommand()));
      } catch (KelvinException _) {
        // The coordinators rejected it too, which the version confirms.
      }
      if (catalog.getVersion() != record.getVersion()) {
        damagedFiles.add(
            "%s: command %d after it gives version %d; expected %d"
                .formatted(
                    plan.snapshot(),
                    record.getCommandCount(),
                    catalog.getVersion(),
                    record.getVersion()));
        return index;
      }
    }
    return plan.commands().size();
  }

  /**
   * Returns the generations of the nodes' positions that the rebuilt one is not known to have
   * replaced. They can have acknowledged changes without a snapshot. A node's own lineage is no
   * evidence against that, since its write can have failed.
   */
  private Set<Long> findLaterGenerationIds(Lineage rebuilt) {
    Set<Long> laterIds = new TreeSet<>();
    Set<Long> excludedIds = new TreeSet<>(List.of(0L, generationId));
    excludedIds.addAll(rebuilt.getEarlierGenerationIdsList());
    for (BackupSource source : sources) {
      Lineage lineage = source.listing().getLineage();
      if (lineage.getClusterId() == 0 || lineage.getClusterId() == rebuilt.getClusterId()) {
        laterIds.add(source.listing().getPosition().getGenerationId());
      }
      if (lineage.getGenerationId() == generationId) {
        excludedIds.addAll(lineage.getEarlierGenerationIdsList());
      }
    }
    laterIds.removeAll(excludedIds);
    return laterIds;
  }

  private List<CatalogPosition> listRecordedPositions(Set<Long> laterGenerationIds) {
    return sources.stream()
        .map(source -> source.listing().getPosition())
        .filter(
            position ->
                position.getGenerationId() == generationId
                    || laterGenerationIds.contains(position.getGenerationId()))
        .toList();
  }

  /**
   * A dropped node can have returned after the backup; one with an empty disk has lost its files,
   * even if it has since joined the cluster that coordinators with empty disks form.
   */
  private List<String> findAbsentNodes(CatalogState catalog) {
    long clusterId = catalog.getLineage().getClusterId();
    Set<String> presentIds =
        sources.stream()
            .filter(source -> source.listing().getLineage().getClusterId() == clusterId)
            .map(BackupSource::nodeId)
            .filter(nodeId -> !failedNodeIds.contains(nodeId))
            .collect(Collectors.toSet());
    return catalog.getNodes().stream()
        .filter(node -> node.getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE)
        .map(node -> node.getInfo().getNodeId())
        .filter(nodeId -> !presentIds.contains(nodeId))
        .toList();
  }
}
