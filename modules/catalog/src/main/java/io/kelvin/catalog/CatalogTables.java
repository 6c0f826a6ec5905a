package io.kelvin.catalog;

import com.google.protobuf.MessageLite;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.RecordCompactionStep;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.StoredCatalog;
import io.kelvin.protocol.proto.StoredDataset;
import io.kelvin.protocol.proto.StoredSegment;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Everything that the catalog stores, and its snapshot format. The {@link SnapshotFrames frames} of
 * a snapshot are one StoredCatalog, each QueryRecord, each RecordCompactionStep, and each
 * StoredDataset followed by its {@link RowBlock#capture blocks} and each StoredSegment. Indexes are
 * rebuilt on reading.
 */
final class CatalogTables {
  final TileTable tiles = new TileTable();
  final VersionHistory history = new VersionHistory();
  final ChangeHistory changes = new ChangeHistory();
  final StateDigest digest = new StateDigest();
  final BlobIds blobIds = new BlobIds();
  final NodeRegistry nodes = new NodeRegistry();
  final QueryTable queries = new QueryTable();
  final UserTable users = new UserTable();
  final LayoutTable layouts = new LayoutTable();
  final ReplyTable replies = new ReplyTable();
  final CompactionSteps compactionSteps = new CompactionSteps();
  final TileCommands tileCommands = new TileCommands(tiles, history, nodes, blobIds);
  final BulkDeletion bulkDeletion = new BulkDeletion(tiles, history);
  final SwapCommands swapCommands = new SwapCommands(tiles, history, nodes, blobIds);
  final AdoptionCommands adoptionCommands =
      new AdoptionCommands(tiles, history, nodes, blobIds, swapCommands);
  final UploadChecks uploadChecks = new UploadChecks(tiles, history);
  final ReleasedCommands releasedCommands = new ReleasedCommands(tiles, tileCommands, uploadChecks);
  final CommitPolicy commitPolicy = new CommitPolicy(tiles, uploadChecks, nodes);
  final TileSelector tileSelector = new TileSelector(tiles, history, queries);
  Retention retention = Retention.getDefaultInstance();

  CatalogSnapshot captureSnapshot() {
    List<QueryRecord> queryRecords = queries.getQueries();
    List<RecordCompactionStep> steps = compactionSteps.listSteps();
    StoredCatalog.Builder stored =
        StoredCatalog.newBuilder()
            .addAllUsers(users.getUsers())
            .addAllLayouts(layouts.getLayouts())
            .setRetention(retention)
            .setStateDigest(digest.getValue())
            .addAllReplies(replies.getReplies())
            .setQueryCount(queryRecords.size())
            .setCompactionStepCount(steps.size())
            .setDatasetCount(tiles.getDatasets().size());
    history.save(stored);
    changes.save(stored);
    blobIds.save(stored);
    nodes.save(stored);
    StoredCatalog withoutReplicaSets = stored.build();
    List<int[]> replicaSets = tiles.getReplicaSets().captureSets();

    List<List<? extends CatalogSnapshot.Frame>> frameGroups = new ArrayList<>();
    CatalogSnapshot.Frame firstFrame =
        _ -> ReplicaSets.save(replicaSets, withoutReplicaSets.toBuilder()).build().toByteArray();
    frameGroups.add(List.of(firstFrame));
    frameGroups.add(queryRecords.stream().map(CatalogTables::createFrame).toList());
    frameGroups.add(steps.stream().map(CatalogTables::createFrame).toList());
    for (Dataset dataset : tiles.getDatasets().values()) {
      StoredDataset.Builder header =
          dataset.summary().save().setSegmentCount(dataset.blocks().size());
      if (dataset.files().getVersion() != 0) {
        header.setFileLayout(dataset.files().save());
      }
      frameGroups.add(List.of(createFrame(header.build())));
      frameGroups.add(
          dataset.blocks().values().stream().map(owner -> owner.block().capture()).toList());
      dataset.files().getSegments().copyLeavesTo(frameGroups);
    }
    return new CatalogSnapshot(nodes.getFeatureLevel(), frameGroups);
  }

  private static CatalogSnapshot.Frame createFrame(MessageLite message) {
    return _ -> message.toByteArray();
  }

  /** Reads a snapshot; fails with CORRUPT_DATA if it is damaged or of another format version. */
  static CatalogTables read(InputStream input) throws IOException {
    return read(input, Runnable::run);
  }

  /** {@code indexer} builds the indexes of positions, which are 40% of the work, block by block. */
  static CatalogTables read(InputStream input, Executor indexer) throws IOException {
    SnapshotFrames.readHeader(input);
    StoredCatalog stored = StoredCatalog.parseFrom(SnapshotFrames.readFrame(input));
    CatalogTables tables = new CatalogTables();
    tables.nodes.load(stored);
    tables.retention = stored.getRetention();
    tables.history.load(stored);
    tables.changes.load(stored);
    tables.digest.setValue(stored.getStateDigest());
    tables.blobIds.load(stored);
    tables.tiles.getReplicaSets().load(stored);
    stored.getRepliesList().forEach(tables.replies::recordReply);
    stored.getLayoutsList().forEach(tables.layouts::putLayout);
    stored.getUsersList().forEach(tables.users::putUser);
    for (int index = 0; index < stored.getQueryCount(); index++) {
      tables.queries.putQuery(QueryRecord.parseFrom(SnapshotFrames.readFrame(input)));
    }
    for (int index = 0; index < stored.getCompactionStepCount(); index++) {
      tables.compactionSteps.putStep(
          RecordCompactionStep.parseFrom(SnapshotFrames.readFrame(input)));
    }
    CompletableFuture<?>[] indexed = {CompletableFuture.completedFuture(null)};
    for (int index = 0; index < stored.getDatasetCount(); index++) {
      tables.readDataset(
          input,
          block ->
              indexed[0] =
                  indexed[0].thenRunAsync(() -> tables.tiles.indexPositions(block), indexer));
    }
    SnapshotFrames.readEnd(input);
    indexed[0].join();
    return tables;
  }

  private void readDataset(InputStream input, Consumer<Dataset.NumberedBlock> blockListener)
      throws IOException {
    StoredDataset stored = StoredDataset.parseFrom(SnapshotFrames.readFrame(input));
    Dataset dataset = new Dataset(new DatasetSummary(stored));
    dataset.files().load(stored.getFileLayout());
    for (int block = 0; block < stored.getSegmentCount(); block++) {
      blockListener.accept(
          tiles.loadBlock(dataset, RowBlock.decode(SnapshotFrames.readFrame(input))));
    }
    for (int segment = 0; segment < stored.getFileLayout().getSegmentCount(); segment++) {
      StoredSegment storedSegment = StoredSegment.parseFrom(SnapshotFrames.readFrame(input));
      tiles.getSegments().addSegment(dataset, new Segment(storedSegment));
    }
  }
}
