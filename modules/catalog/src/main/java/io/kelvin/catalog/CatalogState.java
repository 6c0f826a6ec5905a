package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.kelvin.catalog.Dataset.NumberedBlock;
import io.kelvin.consensus.ReplicatedState;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileFilter;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DatasetRecord;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.FootprintRadii;
import io.kelvin.protocol.proto.LayoutRecord;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RecordCompactionStep;
import io.kelvin.protocol.proto.RequestReply;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.UserRecord;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The catalog's state machine. Its state is a function of the applied commands alone. */
public final class CatalogState implements Catalog, ReplicatedState<Command, CommandResult> {
  private final int pageTileCount;
  private Executor indexer = Runnable::run;
  private CatalogTables tables = new CatalogTables();
  private LongConsumer generationListener = _ -> {};

  public CatalogState() {
    this(TileSelector.DEFAULT_PAGE_TILE_COUNT);
  }

  /** Every member of a cluster must have the same {@code pageTileCount}. */
  public CatalogState(int pageTileCount) {
    this.pageTileCount = pageTileCount;
  }

  /** Returns the value of {@code UserRecord.token_hash} for {@code token}. */
  public static ByteString hashToken(String token) {
    return ByteString.copyFrom(Hashes.computeSha256(token));
  }

  @Override
  public Parser<Command> getCommandParser() {
    return Command.parser();
  }

  @Override
  public CommandResult apply(Command command) {
    if (command.hasRunningTimeMillis()) {
      tables.history.advanceRunningTime(command.getRunningTimeMillis());
    }
    try {
      CommandResult result = command.hasRequest() ? applyRequest(command) : applyKind(command);
      updateDigest(digest -> digest.addResult(result));
      return result;
    } catch (KelvinException rejection) {
      updateDigest(digest -> digest.addRejection(rejection));
      throw rejection;
    }
  }

  @Override
  public long getDigest() {
    return tables.digest.getValue();
  }

  private void updateDigest(Consumer<StateDigest> addOutcome) {
    if (getFeatureLevel() >= FeatureLevels.STATE_DIGESTS) {
      if (getDigest() == 0) {
        tables.digest.addState(tables);
      }
      addOutcome.accept(tables.digest);
      tables.digest.addVersions(tables.history);
    }
  }

  private CommandResult applyRequest(Command command) {
    tables.replies.checkNotApplied(command.getRequest().getRequestHash());
    CommandResult result = applyKind(command);
    tables.replies.recordReply(
        command.getRequest().toBuilder().setAppliedVersion(getVersion()).build());
    tables.changes.addChange(getLatestBranchId());
    return result;
  }

  /**
   * Up to release 0.6.0, a bounded Expire purged different tiles on different members. A leader
   * that has logged a tile for the name of a deleted dataset had purged that dataset.
   */
  private void finishPurgeOfDataset(String name) {
    if (getFeatureLevel() < FeatureLevels.STATE_DIGESTS
        && lookUpDataset(name)
            .map(Dataset::summary)
            .filter(summary -> summary.getDeletedVersion() != 0 && summary.getTileCount() == 0)
            .isPresent()) {
      while (tables.tiles.findPurgeable(getOldestReadableVersion()) != null) {
        tables.tileCommands.purgeTiles(
            getOldestReadableVersion(), Integer.MAX_VALUE, CommandResult.newBuilder());
      }
    }
  }

  private long getOldestReadableVersion() {
    return Math.min(getOldestVersion(), tables.queries.getOldestPinnedVersion());
  }

  private CommandResult applyKind(Command command) {
    long time = command.getTimeMillis();
    long runningTime = getRunningTimeMillis();
    long retentionTime = command.hasRunningTimeMillis() ? runningTime : time;
    TileCommands tiles = tables.tileCommands;
    NodeRegistry nodes = tables.nodes;
    QueryTable queries = tables.queries;
    CommandResult.Builder result = CommandResult.newBuilder();
    switch (command.getKindCase()) {
      case RESERVE_BLOB_RANGE ->
          result.setFirstBlobId(reserveRange(command.getReserveBlobRange(), time));
      case RESERVE_BLOB_IDS -> {
        result.setFirstBlobId(
            tables.blobIds.reserveRangeByTime(command.getReserveBlobIds().getMinBlobId(), time));
        reportGeneration();
      }
      case ADD_TILE -> {
        finishPurgeOfDataset(command.getAddTile().getTile().getDataset());
        result.setTile(tiles.addTile(command.getAddTile(), retentionTime));
      }
      case COMMIT_TILE ->
          result.setTile(
              tables.releasedCommands.commitTile(command.getCommitTile(), retentionTime));
      case DELETE_TILE -> result.setTile(tiles.deleteTile(command.getDeleteTile(), retentionTime));
      case DELETE_TILES ->
          result.setDeletedTiles(
              tables.bulkDeletion.deleteTiles(command.getDeleteTiles(), retentionTime));
      case START_DELETION ->
          tables.bulkDeletion.startDeletion(command.getStartDeletion(), retentionTime);
      case CONTINUE_DELETION ->
          tables.bulkDeletion.continueDeletion(
              command.getContinueDeletion().getDataset(), retentionTime);
      case SET_DATASET_DELETED ->
          tables.bulkDeletion.setDatasetDeleted(command.getSetDatasetDeleted(), retentionTime);
      case CLASSIFY_TILES -> tiles.classifyTiles(command.getClassifyTiles());
      case SET_SOURCES -> tiles.setSources(command.getSetSources());
      case SET_DECLARATIONS -> tiles.setDeclarations(command.getSetDeclarations());
      case SET_FINGERPRINTS -> tiles.setFingerprints(command.getSetFingerprints());
      case RECORD_SOURCES -> tables.releasedCommands.recordSources(command.getRecordSources());
      case ADD_REPLICAS -> result.addAllChangedBlobIds(tiles.addReplicas(command.getAddReplicas()));
      case REMOVE_REPLICAS ->
          result.addAllChangedBlobIds(tiles.removeReplicas(command.getRemoveReplicas()));
      case REGISTER_NODE -> result.setNode(nodes.registerNode(command.getRegisterNode().getInfo()));
      case DROP_NODE -> result.setNode(nodes.dropNode(command.getDropNode()));
      case SET_MAINTENANCE -> result.setNode(nodes.setMaintenance(command.getSetMaintenance()));
      case SET_UNVERIFIED_REPLICAS ->
          result.setNode(nodes.setUnverifiedReplicas(command.getSetUnverifiedReplicas()));
      case SET_OUTAGE -> result.setNode(nodes.setOutage(command.getSetOutage()));
      case SET_DRAINING -> result.setNode(nodes.setDraining(command.getSetDraining()));
      case REMOVE_NODE ->
          nodes.removeNode(command.getRemoveNode().getNodeId(), tables.tiles.getReplicaSets());
      case ACCEPT_QUERY ->
          result.setQuery(
              queries.acceptQuery(
                  command.getAcceptQuery(),
                  this::buildSpec,
                  time,
                  getFeatureLevel() >= FeatureLevels.ACCEPT_RUNNING_TIME
                      ? OptionalLong.of(runningTime)
                      : OptionalLong.empty()));
      case ASSIGN_DRIVER -> result.setQuery(queries.assignDriver(command.getAssignDriver()));
      case CHECKPOINT_QUERY ->
          result.setQuery(queries.checkpointQuery(command.getCheckpointQuery()));
      case RECORD_QUERY_INCIDENTS -> queries.recordIncidents(command.getRecordQueryIncidents());
      case STAGE_SLICES -> queries.stageSlices(command.getStageSlices());
      case FINISH_QUERY ->
          result.setQuery(queries.finishQuery(command.getFinishQuery(), time, runningTime));
      case ASSIGN_RECOMPUTATION ->
          result.setQuery(queries.assignRecomputation(command.getAssignRecomputation()));
      case FINISH_RECOMPUTATION ->
          result.setQuery(queries.finishRecomputation(command.getFinishRecomputation()));
      case CANCEL_QUERY ->
          result.setQuery(
              queries.cancelQuery(command.getCancelQuery().getQueryId(), time, runningTime));
      case EXPIRE -> applyExpire(command, retentionTime, result);
      case ADVANCE_WATERMARK -> {
        tables.blobIds.advanceWatermark(command.getAdvanceWatermark().getBlobId());
        tables.compactionSteps.removeCompactionsBelow(getCollectionWatermark());
      }
      case ENABLE_COLLECTION -> tables.blobIds.enableCollection(command.getEnableCollection());
      case PUT_USER -> tables.users.putUser(command.getPutUser().getUser());
      case REMOVE_USER -> tables.users.removeUser(command.getRemoveUser().getName());
      case SET_USER_LIMITS ->
          tables.users.setLimits(
              command.getSetUserLimits().getName(), command.getSetUserLimits().getLimits());
      case PUT_LAYOUT -> tables.layouts.putLayout(command.getPutLayout());
      case REMOVE_LAYOUT ->
          tables.layouts.removeLayout(
              command.getRemoveLayout().getDataset(), command.getRemoveLayout().getName());
      case UPDATE_RETENTION ->
          tables.retention =
              RetentionPeriods.applyUpdate(tables.retention, command.getUpdateRetention());
      case RECORD_REPLY -> tables.replies.recordReply(command.getRecordReply());
      case RAISE_FEATURE_LEVEL ->
          nodes.raiseFeatureLevel(command.getRaiseFeatureLevel().getLevel());
      case RECORD_COMPACTION_STEP ->
          tables.compactionSteps.recordStep(
              command.getRecordCompactionStep(), getFeatureLevel(), getCollectionWatermark());
      case FORGET_COMPACTION ->
          tables.compactionSteps.removeCompaction(command.getForgetCompaction().getCompactionId());
      case SWAP_FILES -> {
        result.setLayoutVersion(
            tables.swapCommands.swapFiles(
                command.getSwapFiles(), getOldestReadableVersion(), retentionTime));
        tables.compactionSteps.removeCompaction(command.getSwapFiles().getCompactionId());
      }
      case RELEASE_FILES -> tables.swapCommands.releaseFiles(command.getReleaseFiles(), result);
      case ADOPT_SEGMENTS ->
          tables.adoptionCommands.adoptSegments(command.getAdoptSegments(), retentionTime);
      case MOVE_TILES -> tables.adoptionCommands.moveTiles(command.getMoveTiles(), retentionTime);
      case KIND_NOT_SET -> {
        if (!command.getUnknownFields().isEmpty()) {
          // Skipping a command that newer members apply would make this replica diverge.
          throw new IllegalStateException("the log has a command from a newer version of Kelvin");
        }
        throw Rejections.create(ErrorCode.INVALID_INPUT, "the command has no kind");
      }
    }
    return result.build();
  }

  private long reserveRange(ReserveBlobRange command, long timeMillis) {
    if (tables.blobIds.isGenerationEnded()) {
      tables.history.skipVersions(command.getVersionEntropy());
      tables.queries.skipEpochs(timeMillis, command.getBlobIdEntropy());
      tables.queries.forgetKeptStates();
    }
    tables.history.startBranch(command.getBranchId());
    long firstBlobId = tables.blobIds.reserveRange(command, getRunningTimeMillis());
    reportGeneration();
    return firstBlobId;
  }

  /** Passes the committed generation's id to {@code listener}, on the event loop, once or more. */
  public void setGenerationListener(LongConsumer listener) {
    generationListener = listener;
  }

  /** Makes {@link #readSnapshot} do a part of its work on {@code executor}, and wait for that. */
  public void setIndexer(Executor executor) {
    indexer = executor;
  }

  private void reportGeneration() {
    if (getGenerationId() != 0) {
      generationListener.accept(getGenerationId());
    }
  }

  private void applyExpire(Command command, long timeMillis, CommandResult.Builder result) {
    Expire expire = command.getExpire();
    ToLongFunction<QueryRecord> getEndMillis =
        command.hasRunningTimeMillis()
            ? QueryRecord::getEndRunningTimeMillis
            : QueryRecord::getEndTimeMillis;
    result.addAllExpiredQueries(
        tables.queries.expireQueries(
            expire, query -> timeMillis - getEndMillis.applyAsLong(query)));
    tables.history.expireVersions(timeMillis - expire.getSnapshotRetentionMillis());
    result.setHasMore(tables.bulkDeletion.endExpiredTiles());
    tables.tileCommands.purgeTiles(getOldestReadableVersion(), expire.getExactPurgeCount(), result);
  }

  @Override
  public CatalogSnapshot captureSnapshot() {
    return tables.captureSnapshot();
  }

  @Override
  public void discardState() {
    tables = new CatalogTables();
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    CatalogTables restored = CatalogTables.read(input, indexer);
    return () -> {
      tables = restored;
      reportGeneration();
    };
  }

  @Override
  public Lineage getLineage() {
    return tables.blobIds.getLineage();
  }

  @Override
  public long getGenerationId() {
    return tables.blobIds.getGenerationId();
  }

  @Override
  public int getFeatureLevel() {
    return tables.nodes.getFeatureLevel();
  }

  @Override
  public long getRunningTimeMillis() {
    return tables.history.getRunningTimeMillis();
  }

  @Override
  public long getCommandCount() {
    return tables.history.getCommandCount();
  }

  @Override
  public long getVersion() {
    return tables.history.getVersion();
  }

  @Override
  public CatalogPosition getPosition() {
    return CatalogPosition.newBuilder()
        .setGenerationId(getGenerationId())
        .setVersion(getVersion())
        .setBranchId(tables.history.getBranchId(getVersion()))
        .setChangeCount(tables.changes.getChangeCount())
        .setChangeBranchId(tables.changes.getBranchId(tables.changes.getChangeCount()))
        .build();
  }

  /**
   * Returns the id of the latest branch, which identifies the state together with its command
   * count.
   */
  public long getLatestBranchId() {
    return tables.history.getBranchId(Long.MAX_VALUE);
  }

  @Override
  public Retention getRetention() {
    return tables.retention;
  }

  @Override
  public boolean lacksPosition(CatalogPosition position) {
    return position.getGenerationId() == getGenerationId()
        && (position.getVersion() > getVersion()
            || position.getBranchId() != tables.history.getBranchId(position.getVersion())
            || tables.changes.lacksChanges(position));
  }

  @Override
  public long getOldestVersion() {
    return tables.history.getOldestVersion();
  }

  @Override
  public List<DatasetRecord> getDatasets() {
    return tables.tiles.getDatasets().values().stream()
        .map(dataset -> dataset.summary().toRecord())
        .toList();
  }

  @Override
  public List<String> getDatasetNames() {
    return List.copyOf(tables.tiles.getDatasets().keySet());
  }

  @Override
  public Optional<DatasetRecord> findDataset(String name) {
    return Optional.ofNullable(tables.tiles.getDatasets().get(name))
        .map(dataset -> dataset.summary().toRecord());
  }

  @Override
  public void checkWritable(String dataset) {
    UploadChecks.checkNotDeleted(tables.tiles, dataset);
  }

  @Override
  public DeletionBatch selectDeletionBatch(
      String dataset, TileFilter filter, long afterVersion, long baseVersion) {
    return tables.bulkDeletion.selectBatch(dataset, filter, afterVersion, baseVersion);
  }

  @Override
  public List<String> listDatasetsWithPendingDeletion() {
    return tables.bulkDeletion.listDatasetsWithPendingDeletion();
  }

  @Override
  public List<LayoutRecord> getLayouts(String dataset) {
    return tables.layouts.getLayouts(dataset);
  }

  @Override
  public Optional<TileRecord> findLiveTile(String dataset, String tileId) {
    return Optional.ofNullable(tables.tiles.findLatest(dataset, tileId))
        .filter(Tile::isLive)
        .map(tables.tiles::toRecord);
  }

  @Override
  public CommitPolicy getCommitPolicy() {
    return tables.commitPolicy;
  }

  @Override
  public Optional<TileRecord> findAcknowledgement(CommitTile command) {
    return Optional.ofNullable(tables.uploadChecks.findAcknowledged(command))
        .map(tables.tiles::toRecord);
  }

  @Override
  public boolean replacesMetadata(CommitTile command) {
    return tables.uploadChecks.replacesMetadata(command);
  }

  @Override
  public List<String> findUnclassifiedDatasets() {
    return tables.tiles.getDatasets().values().stream()
        .map(Dataset::summary)
        .filter(DatasetSummary::hasUnclassifiedTiles)
        .map(DatasetSummary::getName)
        .toList();
  }

  @Override
  public boolean isUnclassified(long blobId) {
    Tile tile = tables.tiles.findByBlobId(blobId);
    return tile != null && tile.getSummary().isUnclassified(tile);
  }

  @Override
  public List<String> listVariableNames(long blobId) {
    Tile tile = tables.tiles.findByBlobId(blobId);
    return tile == null ? List.of() : tile.getSummary().getVariableNames(tile.getDetails());
  }

  @Override
  public Optional<TileRecord> findTile(long blobId) {
    return tables.tiles.findFile(blobId);
  }

  @Override
  public Optional<TileRecord> findTileByVersion(String dataset, long version) {
    return lookUpDataset(dataset).map(found -> found.findTile(version)).map(tables.tiles::toRecord);
  }

  @Override
  public Optional<SegmentRecord> findSegment(long blobId) {
    SegmentTable segments = tables.tiles.getSegments();
    return Optional.ofNullable(segments.findSegment(blobId)).map(segments::toRecord);
  }

  @Override
  public Optional<TileRecord> findTileByBlobId(long blobId) {
    return Optional.ofNullable(tables.tiles.findByBlobId(blobId)).map(tables.tiles::toRecord);
  }

  @Override
  public List<TileRecord> listFilesOf(TileRecord tile) {
    Tile found = tables.tiles.findByBlobId(tile.getBlobId());
    return found == null ? List.of() : tables.tiles.listFiles(found);
  }

  @Override
  public List<List<TileRecord>> listFilesOfEach(List<TileRecord> tiles) {
    return tables.tiles.listFiles(
        tiles.stream()
            .map(tile -> Objects.requireNonNull(tables.tiles.findByBlobId(tile.getBlobId())))
            .toList());
  }

  @Override
  public boolean isLostInRestore(long version) {
    return tables.history.isLostInRestore(version);
  }

  @Override
  public boolean hasUnconfirmedTiles(long segmentBlobId) {
    if (tables.blobIds.isUnconfirmed(segmentBlobId)) {
      return true;
    }
    SegmentTable segments = tables.tiles.getSegments();
    Segment segment = segments.findSegment(segmentBlobId);
    return segment != null
        && Arrays.stream(segments.getReplicas(segment))
            .anyMatch(nodeNumber -> tables.blobIds.needsConfirmation(segmentBlobId, nodeNumber))
        && IntStream.range(0, segment.getMemberCount())
            .mapToLong(segment::getMemberVersion)
            .anyMatch(this::isLostInRestore);
  }

  @Override
  public SegmentPage findSegments(
      String dataset, long afterBlobId, LongPredicate minTimeFilter, int limit) {
    return lookUpDataset(dataset)
        .map(
            found ->
                tables.tiles.getSegments().findSegments(found, afterBlobId, minTimeFilter, limit))
        .orElse(new SegmentPage(List.of(), null));
  }

  @Override
  public FileLayout getFileLayout(String dataset) {
    return lookUpDataset(dataset)
        .map(found -> found.files().toRecord())
        .orElse(FileLayout.getDefaultInstance());
  }

  @Override
  public long getOldestLayoutVersion(String dataset) {
    return lookUpDataset(dataset).map(found -> found.files().getOldestVersion()).orElse(0L);
  }

  @Override
  public List<String> findDatasetsWithRetiredFiles() {
    return tables.tiles.getDatasets().keySet().stream()
        .filter(name -> hasFilesRetiredBy(name, Long.MAX_VALUE))
        .toList();
  }

  @Override
  public List<UnreleasedSwap> listUnreleasedSwaps(String dataset) {
    return lookUpDataset(dataset)
        .map(found -> found.files().listUnreleasedSwaps())
        .orElse(List.of());
  }

  @Override
  public List<TileSection> listSections(long tileBlobId) {
    Tile tile = tables.tiles.findByBlobId(tileBlobId);
    return tile == null ? List.of() : tile.listSections();
  }

  @Override
  public boolean hasFilesRetiredBy(String dataset, long layoutVersion) {
    return lookUpDataset(dataset)
        .filter(found -> found.files().hasFilesRetiredBy(layoutVersion))
        .isPresent();
  }

  @Override
  public List<TileRecord> listLiveTiles(String dataset, long afterVersion, int limit) {
    return findTiles(dataset, afterVersion, limit, RowBlock::hasLiveRows, Tile::isLive).stream()
        .map(tables.tiles::toRecord)
        .toList();
  }

  @Override
  public List<TileRecord> listUncompactedTiles(String dataset, long afterVersion, int limit) {
    return findTiles(
            dataset,
            afterVersion,
            limit,
            RowBlock::hasFiles,
            tile -> tile.hasFile() && tile.awaitsCompaction())
        .stream()
        .map(
            tile ->
                tables.tiles.toRecord(tile).toBuilder().addAllSections(tile.listSections()).build())
        .toList();
  }

  private List<Tile> findTiles(
      String datasetName,
      long afterVersion,
      int limit,
      Predicate<RowBlock> blockFilter,
      Predicate<Tile> filter) {
    List<Tile> found = new ArrayList<>();
    Dataset dataset = tables.tiles.getDatasets().get(datasetName);
    if (dataset == null || afterVersion >= getVersion()) {
      return found;
    }
    for (NumberedBlock owner : dataset.getBlocksFrom(afterVersion)) {
      if (!blockFilter.test(owner.block())) {
        continue;
      }
      for (int row = owner.block().findRow(afterVersion + 1);
          row < owner.block().getRowCount();
          row++) {
        if (found.size() >= limit) {
          return found;
        }
        Tile tile = new Tile(owner, row);
        if (filter.test(tile)) {
          found.add(tile);
        }
      }
    }
    return found;
  }

  private Optional<Dataset> lookUpDataset(String dataset) {
    return Optional.ofNullable(tables.tiles.getDatasets().get(dataset));
  }

  @Override
  public StepwiseRead<TilePage> startListing(ListTilesRequest request) {
    return startListing(request, WorkBudget.STEP_ROW_COUNT);
  }

  StepwiseRead<TilePage> startListing(ListTilesRequest request, int stepRowCount) {
    return tables.tileSelector.startListing(request, pageTileCount, stepRowCount);
  }

  @Override
  public StepwiseRead<FootprintRadii> startRadiusScan(QuerySpec spec) {
    return new RadiusScan(tables.tiles, spec);
  }

  @Override
  public long countTiles(Predicate<int[]> replicaFilter) {
    return tables.tiles.getReplicaSets().countTiles(replicaFilter);
  }

  @Override
  public long countLostEndedTiles() {
    return tables.tiles.getLostEndedTileCount();
  }

  @Override
  public TileCursor scanTiles(Predicate<int[]> replicaFilter) {
    return new ReplicaCursor(() -> tables.tiles, replicaFilter);
  }

  @Override
  public long getReplicaCount(int nodeNumber) {
    return tables.tiles.getReplicaSets().getReplicaCount(nodeNumber);
  }

  @Override
  public long getReplicaBytes(int nodeNumber) {
    return tables.tiles.getReplicaSets().getReplicaBytes(nodeNumber);
  }

  @Override
  public void visitReplicaSets(ObjIntConsumer<int[]> visitor) {
    tables.tiles.getReplicaSets().visitSets(visitor);
  }

  @Override
  public int getReplicaSetCount() {
    return tables.tiles.getReplicaSets().getUsedSetCount();
  }

  @Override
  public ReplicaSetWatcher createReplicaSetWatcher() {
    return new ReplicaSetChanges.Watcher(() -> tables.tiles.getReplicaSets());
  }

  @Override
  public long estimateHeapBytes(long segmentBytes) {
    return tables.tiles.estimateHeapBytes(segmentBytes);
  }

  @Override
  public long getNextBlobId() {
    return tables.blobIds.getNextId();
  }

  @Override
  public List<RecordCompactionStep> listCompactionSteps() {
    return tables.compactionSteps.listSteps();
  }

  @Override
  public long getCollectionWatermark() {
    return tables.blobIds.getWatermark();
  }

  @Override
  public boolean isCollectionEnabled() {
    return tables.blobIds.isCollectionEnabled();
  }

  @Override
  public boolean isCollectable(long blobId) {
    return isCollectable(blobId, Integer.MAX_VALUE);
  }

  @Override
  public boolean isCollectable(long blobId, int nodeNumber) {
    return tables.blobIds.isInCollectionRange(blobId, nodeNumber) && !tables.tiles.hasFile(blobId);
  }

  @Override
  public boolean isNodeConfirmed(int nodeNumber) {
    return tables.blobIds.isNodeConfirmed(nodeNumber);
  }

  @Override
  public boolean needsConfirmation(long blobId, int nodeNumber) {
    return tables.blobIds.needsConfirmation(blobId, nodeNumber) && !tables.tiles.hasFile(blobId);
  }

  @Override
  public boolean isForeign(long blobId) {
    return tables.blobIds.isForeign(blobId);
  }

  @Override
  public boolean isDeletionDelayed(long blobId) {
    return tables.blobIds.isDeletionDelayed(blobId);
  }

  @Override
  public List<Allocation> getAllocations() {
    return tables.blobIds.getAllocations();
  }

  @Override
  public List<NodeRecord> getNodes() {
    return tables.nodes.getNodes();
  }

  @Override
  public Optional<NodeRecord> findNode(String nodeId) {
    return tables.nodes.findNode(nodeId);
  }

  @Override
  public Optional<NodeRecord> findNode(int nodeNumber) {
    return tables.nodes.findNode(nodeNumber);
  }

  @Override
  public List<QueryRecord> getQueries() {
    return tables.queries.getQueries();
  }

  @Override
  public List<QueryRecord> getActiveQueries() {
    return tables.queries.getActiveQueries();
  }

  @Override
  public Map<String, Long> getOpenQueryBytesByUser() {
    return tables.queries.getOpenBytesByUser();
  }

  @Override
  public long getRecordedSliceCount() {
    return tables.queries.getRecordedSliceCount();
  }

  @Override
  public Optional<QueryRecord> findQuery(long queryId) {
    return tables.queries.findQuery(queryId);
  }

  @Override
  public Optional<QueryRecord> findQuery(String user, String idempotencyKey) {
    return tables.queries.findQuery(user, idempotencyKey);
  }

  @Override
  public QuerySpec createSpec(AcceptQuery command) {
    QuerySpec spec = buildSpec(command);
    Objects.requireNonNull(tables.tiles.getDatasets().get(command.getDataset()))
        .summary()
        .checkLegacyUnits(command.getVariableNamesList(), spec.getSnapshotVersion());
    return spec;
  }

  /** A replay calls this, so a new rejection here would drop queries that were accepted. */
  private QuerySpec buildSpec(AcceptQuery command) {
    long version = command.hasSnapshotVersion() ? command.getSnapshotVersion() : getVersion();
    if (tables.history.isLostInRestore(version)) {
      throw Rejections.create(
          ErrorCode.INVALID_QUERY,
          "snapshot_version %d does not exist; the catalog was restored from a backup, which lacks"
              + " the versions after it. The latest version is %d",
          version,
          getVersion());
    }
    if (version < getOldestVersion() || version > getVersion()) {
      throw Rejections.create(
          ErrorCode.INVALID_QUERY,
          "snapshot_version must be among the retained versions %d to %d, got %d",
          getOldestVersion(),
          getVersion(),
          version);
    }
    Dataset dataset = tables.tiles.getDatasets().get(command.getDataset());
    if (dataset == null) {
      throw Rejections.create(
          ErrorCode.INVALID_QUERY,
          "dataset %s does not exist; the datasets include %s",
          Json.describe(command.getDataset()),
          tables.tiles.getDatasets().keySet().stream().limit(20).toList());
    }
    if (dataset.summary().isDeletedAt(version)) {
      throw Rejections.create(
          ErrorCode.INVALID_QUERY,
          "dataset %s was deleted at version %d",
          Json.describe(command.getDataset()),
          dataset.summary().getDeletedVersion());
    }
    BulkDeletion.checkNoPendingDeletion(dataset.summary(), version);
    QuerySpec.Builder spec =
        QuerySpec.newBuilder()
            .setQueryId(command.getQueryId())
            .setQueryJson(command.getQueryJson())
            .setLanguageVersion(command.getLanguageVersion())
            .setSnapshotVersion(version)
            .setUser(command.getUser());
    if (getFeatureLevel() >= FeatureLevels.SEGMENTS) {
      spec.setDataset(command.getDataset()).setLayoutVersion(dataset.files().getVersion());
    }
    dataset.summary().addStats(command.getVariableNamesList(), spec);
    if (command.hasFootprintRadii()) {
      RadiusScan.narrowRadii(dataset, command.getFootprintRadii(), spec);
    }
    return spec.build();
  }

  @Override
  public List<UserRecord> getUsers() {
    return tables.users.getUsers();
  }

  @Override
  public Optional<UserRecord> findUser(String name) {
    return tables.users.findUser(name);
  }

  @Override
  public Optional<UserRecord> findUserByToken(String token) {
    return tables.users.findUser(hashToken(token));
  }

  @Override
  public Optional<RequestReply> findReply(ByteString requestHash) {
    return tables.replies.findReply(requestHash);
  }
}
