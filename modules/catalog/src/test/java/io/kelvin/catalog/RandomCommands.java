package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddReplicas;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.AdvanceWatermark;
import io.kelvin.protocol.proto.AssignDriver;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.ClassifyTiles;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.Command.KindCase;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ContinueDeletion;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.DropNode;
import io.kelvin.protocol.proto.EnableCollection;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.ForgetCompaction;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.LayoutRecord;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.PutUser;
import io.kelvin.protocol.proto.QueryIncidents;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.RaiseFeatureLevel;
import io.kelvin.protocol.proto.RecordCompactionStep;
import io.kelvin.protocol.proto.RecordQueryIncidents;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.RegisterNode;
import io.kelvin.protocol.proto.ReleaseFiles;
import io.kelvin.protocol.proto.RemoveLayout;
import io.kelvin.protocol.proto.RemoveNode;
import io.kelvin.protocol.proto.RemoveReplicas;
import io.kelvin.protocol.proto.RemoveUser;
import io.kelvin.protocol.proto.RequestReply;
import io.kelvin.protocol.proto.ReserveBlobIds;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.RetentionPeriod;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.SetDeclarations;
import io.kelvin.protocol.proto.SetDraining;
import io.kelvin.protocol.proto.SetFingerprints;
import io.kelvin.protocol.proto.SetMaintenance;
import io.kelvin.protocol.proto.SetOutage;
import io.kelvin.protocol.proto.SetUnverifiedReplicas;
import io.kelvin.protocol.proto.SetUserLimits;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StageSlices;
import io.kelvin.protocol.proto.StartDeletion;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.UserLimits;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.protocol.proto.VariableDeclaration;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws commands of every kind, most of which are valid for the present state of a catalog. */
final class RandomCommands {
  static final List<String> DATASETS = List.of("a", "b", "c", "d");

  private static final int STORAGE_NODE_COUNT = 3;
  private static final List<KindCase> KINDS =
      Stream.of(KindCase.values()).filter(kind -> kind != KindCase.KIND_NOT_SET).toList();

  private final TestCatalog catalog;
  private final Random random;
  private final List<Command> recentCommands = new ArrayList<>();

  RandomCommands(TestCatalog catalog, long seed) {
    this.catalog = catalog;
    random = new Random(seed);
  }

  /** A tenth of the commands repeat an earlier one, which may have become stale. */
  Command drawCommand() {
    catalog.timeMillis += random.nextInt(1_000);
    Command.Builder command =
        !recentCommands.isEmpty() && random.nextInt(10) == 0
            ? drawElement(recentCommands).toBuilder()
            : createCommand(random.nextInt(3) == 0 ? KindCase.ADD_TILE : drawElement(KINDS));
    recentCommands.add(command.build());
    if (recentCommands.size() > 100) {
      recentCommands.removeFirst();
    }
    return command
        .setTimeMillis(catalog.timeMillis)
        .setRunningTimeMillis(catalog.timeMillis)
        .build();
  }

  /** A new kind of command needs a case here; DeterminismTest fails without one. */
  private Command.Builder createCommand(KindCase kind) {
    CatalogState state = catalog.state;
    String dataset = drawElement(DATASETS);
    List<TileRecord> tiles = state.listLiveTiles(dataset, 0, Integer.MAX_VALUE);
    TileRecord tile = tiles.isEmpty() ? TileRecord.getDefaultInstance() : drawElement(tiles);
    List<QueryRecord> queries = state.getQueries();
    QueryRecord query = queries.isEmpty() ? QueryRecord.getDefaultInstance() : drawElement(queries);
    long queryId = query.getSpec().getQueryId();
    int nodeNumber = 1 + random.nextInt(STORAGE_NODE_COUNT);
    String name = "name-" + random.nextInt(3);
    Command.Builder command = Command.newBuilder();
    if (state.getFeatureLevel() >= FeatureLevels.ATOMIC_REQUESTS && random.nextInt(20) == 0) {
      command.setRequest(RequestReply.newBuilder().setRequestHash(drawHash()));
    }
    return switch (kind) {
      case RESERVE_BLOB_RANGE ->
          command.setReserveBlobRange(
              ReserveBlobRange.newBuilder()
                  .setBlobIdEntropy(random.nextLong() >>> 30)
                  .setVersionEntropy(random.nextLong())
                  .setBranchId(random.nextLong()));
      case RESERVE_BLOB_IDS -> command.setReserveBlobIds(ReserveBlobIds.getDefaultInstance());
      case COMMIT_TILE -> command.setCommitTile(drawCommit(dataset).clearPositionHash());
      case ADD_TILE -> command.setAddTile(drawAddition(dataset));
      case DELETE_TILE ->
          command.setDeleteTile(
              DeleteTile.newBuilder()
                  .setDataset(dataset)
                  .setTileId(tile.getTileId())
                  .setRequestId(name));
      case DELETE_TILES ->
          command.setDeleteTiles(
              DeleteTiles.newBuilder()
                  .setDataset(dataset)
                  .setRequestId(name)
                  .addAllVersions(drawSubset(tiles).stream().map(TileRecord::getVersion).toList()));
      case SET_DECLARATIONS ->
          command.setSetDeclarations(
              SetDeclarations.newBuilder()
                  .setBlobId(tile.getBlobId())
                  .addDeclarations(
                      VariableDeclaration.newBuilder()
                          .setName("sst")
                          .setKey("positive")
                          .setValue(name)));
      case START_DELETION ->
          command.setStartDeletion(
              StartDeletion.newBuilder()
                  .setDataset(dataset)
                  .setRequestId(name)
                  .addAllVersionBounds(List.of(tile.getVersion(), state.getVersion() + 1)));
      case CONTINUE_DELETION ->
          command.setContinueDeletion(ContinueDeletion.newBuilder().setDataset(dataset));
      case SET_DATASET_DELETED ->
          command.setSetDatasetDeleted(
              SetDatasetDeleted.newBuilder()
                  .setDataset(dataset)
                  .setIsDeleted(random.nextInt(4) == 0));
      case CLASSIFY_TILES ->
          command.setClassifyTiles(
              ClassifyTiles.newBuilder()
                  .addAllTiles(
                      drawSubset(tiles).stream()
                          .map(
                              legacy ->
                                  ClassifyTiles.Entry.newBuilder()
                                      .setBlobId(legacy.getBlobId())
                                      .addAllVariables(drawVariables())
                                      .build())
                          .toList()));
      case RECORD_SOURCES -> command.setRecordSources(createSources(tile));
      case SET_SOURCES -> command.setSetSources(createSources(tile));
      case SET_FINGERPRINTS ->
          command.setSetFingerprints(
              SetFingerprints.newBuilder()
                  .setDataset(dataset)
                  .addTiles(
                      SetFingerprints.Entry.newBuilder()
                          .setVersion(tile.getVersion())
                          .setFingerprint(random.nextLong())));
      case ADD_REPLICAS ->
          command.setAddReplicas(
              AddReplicas.newBuilder()
                  .setCopy(TestCatalog.createCopy(nodeNumber))
                  .addAllBlobIds(drawFileIds()));
      case REMOVE_REPLICAS ->
          command.setRemoveReplicas(
              RemoveReplicas.newBuilder()
                  .setNodeId("s" + nodeNumber)
                  .addAllBlobIds(drawFileIds())
                  .setMinRemainingCount(random.nextInt(2)));
      case REGISTER_NODE ->
          command.setRegisterNode(
              RegisterNode.newBuilder()
                  .setInfo(
                      NodeInfo.newBuilder()
                          .setNodeId(name)
                          .setRole(NodeRole.NODE_ROLE_COMPUTE)
                          .setFeatureRange(FeatureLevels.SUPPORTED)
                          .setIncarnation(random.nextInt(3))));
      case DROP_NODE ->
          command.setDropNode(
              DropNode.newBuilder().setNodeId(name).setIncarnation(random.nextInt(3)));
      case SET_DRAINING ->
          command.setSetDraining(
              SetDraining.newBuilder().setNodeId(name).setIsDraining(random.nextBoolean()));
      case SET_MAINTENANCE ->
          command.setSetMaintenance(
              SetMaintenance.newBuilder().setNodeId(name).setEndMillis(catalog.timeMillis));
      case REMOVE_NODE -> command.setRemoveNode(RemoveNode.newBuilder().setNodeId(name));
      case ACCEPT_QUERY ->
          command.setAcceptQuery(
              catalog
                  .createAccept()
                  .setDataset(dataset)
                  .setIdempotencyKey("key-" + random.nextInt(30))
                  .setMaxHistoryBytes(8_000)
                  .setSnapshotVersion(state.getVersion() - random.nextInt(10)));
      case ASSIGN_DRIVER -> command.setAssignDriver(createAssignment(query));
      case ASSIGN_RECOMPUTATION -> command.setAssignRecomputation(createAssignment(query));
      case CHECKPOINT_QUERY -> command.setCheckpointQuery(drawCheckpoint(query));
      case FINISH_RECOMPUTATION -> command.setFinishRecomputation(drawCheckpoint(query));
      case RECORD_QUERY_INCIDENTS ->
          command.setRecordQueryIncidents(
              RecordQueryIncidents.newBuilder()
                  .setQueryId(queryId)
                  .setIncidents(QueryIncidents.newBuilder().setIncidentCount(random.nextInt(8))));
      case STAGE_SLICES ->
          command.setStageSlices(
              StageSlices.newBuilder()
                  .setQueryId(queryId)
                  .setEpoch(query.getEpoch())
                  .addSlices(drawSlice()));
      case FINISH_QUERY ->
          command.setFinishQuery(
              FinishQueryRequest.newBuilder()
                  .setQueryId(queryId)
                  .setEpoch(query.getEpoch())
                  .addSlices(drawSlice())
                  .setKeptState(KeptState.newBuilder().setKey(ByteString.copyFromUtf8(name)))
                  .setErrorCode(random.nextInt(4) == 0 ? "internal" : ""));
      case CANCEL_QUERY ->
          command.setCancelQuery(
              CancelQuery.newBuilder()
                  .setQueryId(
                      state.getActiveQueries().stream()
                          .findFirst()
                          .orElse(query)
                          .getSpec()
                          .getQueryId()));
      case EXPIRE ->
          command.setExpire(
              Expire.newBuilder()
                  .setSnapshotRetentionMillis(random.nextInt(30_000))
                  .setResultRetentionMillis(random.nextInt(60_000))
                  .setRecordRetentionMillis(200_000)
                  .setExactPurgeCount(4));
      case ADVANCE_WATERMARK ->
          command.setAdvanceWatermark(AdvanceWatermark.newBuilder().setBlobId(tile.getBlobId()));
      case ENABLE_COLLECTION ->
          command.setEnableCollection(
              EnableCollection.newBuilder()
                  .setLastConfirmedNodeNumber(nodeNumber)
                  .setWithdrawsConfirmation(nodeNumber == 2));
      case PUT_USER ->
          command.setPutUser(
              PutUser.newBuilder()
                  .setUser(
                      UserRecord.newBuilder()
                          .setName(name)
                          .setRole(UserRole.USER_ROLE_QUERY)
                          .setTokenHash(drawHash())));
      case REMOVE_USER -> command.setRemoveUser(RemoveUser.newBuilder().setName(name));
      case SET_USER_LIMITS ->
          command.setSetUserLimits(
              SetUserLimits.newBuilder()
                  .setName(name)
                  .setLimits(UserLimits.newBuilder().setMaxQueries(random.nextInt(3))));
      case PUT_LAYOUT ->
          command.setPutLayout(
              LayoutRecord.newBuilder().setDataset(dataset).setName(name).setJson("{}"));
      case REMOVE_LAYOUT ->
          command.setRemoveLayout(RemoveLayout.newBuilder().setDataset(dataset).setName(name));
      case UPDATE_RETENTION ->
          command.setUpdateRetention(
              Retention.newBuilder()
                  .setSnapshots(
                      RetentionPeriod.newBuilder()
                          .setMillis(random.nextInt(1_000))
                          .setIsSetByAdmin(random.nextBoolean())));
      case RECORD_REPLY ->
          command.setRecordReply(
              RequestReply.newBuilder()
                  .setRequestHash(drawHash())
                  .setStatus(random.nextBoolean() ? 200 : 0));
      case RAISE_FEATURE_LEVEL ->
          command.setRaiseFeatureLevel(
              RaiseFeatureLevel.newBuilder()
                  .setLevel(
                      random.nextInt(20) == 0 ? FeatureLevels.LATEST : FeatureLevels.INITIAL));
      case RECORD_COMPACTION_STEP ->
          command.setRecordCompactionStep(
              RecordCompactionStep.newBuilder()
                  .setCompactionId(tile.getBlobId())
                  .setStepNumber(random.nextInt(2))
                  .setStep(drawHash()));
      case FORGET_COMPACTION ->
          command.setForgetCompaction(
              ForgetCompaction.newBuilder().setCompactionId(tile.getBlobId()));
      case SWAP_FILES -> command.setSwapFiles(drawSwap(dataset));
      case RELEASE_FILES ->
          command.setReleaseFiles(
              ReleaseFiles.newBuilder()
                  .setDataset(dataset)
                  .setLayoutVersion(state.getVersion() - random.nextInt(20)));
      case SET_OUTAGE ->
          command.setSetOutage(
              SetOutage.newBuilder()
                  .setNodeId("s" + nodeNumber)
                  .setIsInOutage(random.nextBoolean()));
      case SET_UNVERIFIED_REPLICAS ->
          command.setSetUnverifiedReplicas(
              SetUnverifiedReplicas.newBuilder()
                  .setNodeId("s" + nodeNumber)
                  .setFirstBlobId(tile.getBlobId()));
      case MOVE_TILES ->
          command.setMoveTiles(
              random.nextBoolean()
                  ? createAdoption(dataset, drawSubset(tiles))
                  : AdoptSegments.newBuilder()
                      .setDataset(dataset)
                      .addMoves(
                          AdoptSegments.Move.newBuilder()
                              .setMemberVersion(tile.getVersion())
                              .addFileCopies(TestCatalog.createCopy(nodeNumber))));
      case ADOPT_SEGMENTS -> command.setAdoptSegments(createAdoption(dataset, drawSubset(tiles)));
      default -> command;
    };
  }

  private CommitTile.Builder drawCommit(String dataset) {
    return catalog
        .createCommit("tile-" + random.nextInt(40), "content-" + random.nextInt(5))
        .setDataset(dataset)
        .setReplace(true)
        .setBaseVersion(Math.max(0, catalog.state.getVersion() - random.nextInt(60)))
        .setPositionHash(random.nextLong())
        .clearVariables()
        .addAllVariables(drawVariables());
  }

  private AddTile.Builder drawAddition(String dataset) {
    CommitTile.Builder commit = drawCommit(dataset);
    AddTile.Builder addition = AddTile.newBuilder().setTile(commit);
    catalog
        .state
        .findLiveTile(dataset, commit.getTileId())
        .ifPresent(replaced -> addition.addEndedBlobIds(replaced.getBlobId()));
    return random.nextInt(5) == 0
        ? addition.addGroupTileIds(commit.getTileId()).setGroupId(1 + random.nextInt(3))
        : addition;
  }

  private List<VariableInfo> drawVariables() {
    return List.of(
        TestCatalog.createVariable("lat", 90),
        TestCatalog.createVariable("sst", 1 << random.nextInt(4)));
  }

  private RecordSources.Builder createSources(TileRecord tile) {
    return RecordSources.newBuilder()
        .setBlobId(tile.getBlobId())
        .addSources(VariableSource.newBuilder().setName("sst").setSource("group/sst"));
  }

  private SwapFiles.Builder drawSwap(String dataset) {
    SwapFiles.Builder swap = catalog.createSwap(List.of()).setDataset(dataset);
    Map<Long, Long> readingCounts = new TreeMap<>();
    for (TileRecord tile : drawSubset(catalog.state.listUncompactedTiles(dataset, 0, 100))) {
      swap.addInputBlobIds(tile.getBlobId());
      readingCounts.put(tile.getVersion(), tile.getReadingCount());
    }
    for (SegmentRecord segment :
        drawSubset(catalog.state.findSegments(dataset, 0, _ -> true, 100).segments())) {
      SegmentContent content = segment.getContent();
      swap.addInputBlobIds(content.getBlobId());
      for (int index = 0; index < content.getMemberVersionsCount(); index++) {
        if (segment.getMemberEndVersions(index) != Segment.PURGED) {
          readingCounts.put(
              content.getMemberVersions(index), content.getMemberReadingCounts(index));
        }
      }
    }
    return readingCounts.isEmpty() ? swap : swap.addOutputs(catalog.createOutput(readingCounts));
  }

  private AdoptSegments.Builder createAdoption(String dataset, List<TileRecord> members) {
    SwapFiles.Output.Builder file =
        catalog.createOutput(
            members.stream()
                .collect(Collectors.toMap(TileRecord::getVersion, TileRecord::getReadingCount)));
    AdoptSegments.Builder adoption = AdoptSegments.newBuilder().setDataset(dataset);
    adoption.addNewSegmentsBuilder().setFile(file);
    members.forEach(
        member ->
            adoption
                .addMovesBuilder()
                .setMemberVersion(member.getVersion())
                .addSegmentBlobIds(file.getContent().getBlobId()));
    return adoption;
  }

  private static AssignDriver.Builder createAssignment(QueryRecord query) {
    return AssignDriver.newBuilder()
        .setQueryId(query.getSpec().getQueryId())
        .setEpoch(query.getEpoch() + 1);
  }

  private CheckpointQuery.Builder drawCheckpoint(QueryRecord query) {
    return CheckpointQuery.newBuilder()
        .setQueryId(query.getSpec().getQueryId())
        .setEpoch(query.getEpoch())
        .setShape(PlanShape.newBuilder().setPlanHash(random.nextInt(2)))
        .addSlices(drawSlice());
  }

  private SliceResult.Builder drawSlice() {
    return SliceResult.newBuilder().setSlice(random.nextInt(4));
  }

  private List<Long> drawFileIds() {
    return drawSubset(catalog.state.scanTiles(_ -> true).readNext(1_000)).stream()
        .map(TileRecord::getBlobId)
        .toList();
  }

  private ByteString drawHash() {
    return CatalogState.hashToken("token-" + random.nextInt(200));
  }

  private <T> List<T> drawSubset(List<T> elements) {
    double share = random.nextDouble(1.3);
    return elements.stream().filter(_ -> random.nextDouble() < share).toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
