package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.TileFilter;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DatasetRecord;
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
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.UserRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads of the replicated state, on the event loop that applies its commands. A read is current
 * after the log's read barrier. Returned values are immutable.
 *
 * <p>A <em>retained</em> tile is live, or was replaced or deleted and is not yet purged. A
 * <em>replica filter</em> receives the ascending node numbers of a tile's replicas, and must not
 * change them.
 *
 * <p>A <em>file</em> is a segment, or a retained tile unless a compaction has released its file;
 * see segments.proto. The methods on replicas, and those that take a blob id, concern files.
 */
public interface Catalog {
  /** The number of ids that one ReserveBlobRange command reserves. */
  long BLOB_ID_RANGE_LENGTH = 1L << 24;

  int MAX_SEGMENT_SECTION_COUNT = 1024;
  int MAX_SEGMENT_MEMBER_COUNT = 1 << 16;

  /** A read whose work grows with the catalog. Commands can be applied between its steps. */
  interface StepwiseRead<T> {
    /** Does a few milliseconds of work, and returns the result once it is complete. */
    Optional<T> runStep();

    /** Can take seconds, so the leader's loop must not call it. */
    default T runAllSteps() {
      Optional<T> result;
      do {
        result = runStep();
      } while (result.isEmpty());
      return result.get();
    }
  }

  /** A pass over retained tiles, between whose steps commands can be applied. */
  interface TileCursor {
    /**
     * Returns at most {@code limit} more tiles, after bounded work; can be empty before the end.
     */
    List<TileRecord> readNext(int limit);

    boolean isDone();
  }

  /** Follows the numbers of tiles of the replica sets. */
  interface ReplicaSetWatcher {
    /**
     * Passes each change since the previous call to {@code visitor}, as a set and a difference.
     * Returns false, and passes none, at the first call or if there were too many.
     */
    boolean visitChanges(ObjIntConsumer<int[]> visitor);
  }

  /**
   * One step of a search of segments.
   *
   * @param lastBlobId after which the search continues, or null at its end
   */
  record SegmentPage(List<SegmentRecord> segments, @Nullable Long lastBlobId) {}

  /** Every id below {@code blobId} had been allocated at {@code runningTimeMillis}. */
  record Allocation(long runningTimeMillis, long blobId) {}

  Lineage getLineage();

  /** Returns {@code Lineage.generation_id}. */
  long getGenerationId();

  /** Returns one of the {@link io.kelvin.protocol.FeatureLevels}. No command lowers it. */
  int getFeatureLevel();

  /** Returns the {@code running_time_millis} of the latest command. */
  long getRunningTimeMillis();

  /** Returns a number that each command raises, and that is comparable within a generation. */
  long getCommandCount();

  /** Returns the version of the latest tile commit or deletion, or 0. */
  long getVersion();

  /** Returns the position of {@link #getVersion}. */
  CatalogPosition getPosition();

  /** Returns whether {@code position} is of this generation, and not in this catalog's history. */
  boolean lacksPosition(CatalogPosition position);

  Retention getRetention();

  /** Returns the lowest snapshot version that a new query can name. */
  long getOldestVersion();

  List<DatasetRecord> getDatasets();

  List<String> getDatasetNames();

  /** Also returns a deleted dataset, until its tiles are purged. */
  Optional<DatasetRecord> findDataset(String name);

  /** Fails with CONFLICT if the dataset is deleted. */
  void checkWritable(String dataset);

  /**
   * Returns the next tiles above {@code afterVersion} that match {@code filter} and were live at
   * {@code baseVersion}. Fails with NOT_FOUND if the dataset is absent or deleted.
   */
  DeletionBatch selectDeletionBatch(
      String dataset, TileFilter filter, long afterVersion, long baseVersion);

  /** Returns the datasets that need a ContinueDeletion command. */
  List<String> listDatasetsWithPendingDeletion();

  /** Returns the layouts that are saved with {@code dataset}, the oldest first. */
  List<LayoutRecord> getLayouts(String dataset);

  Optional<TileRecord> findLiveTile(String dataset, String tileId);

  /**
   * Returns the acknowledgement that {@code command} would get without storing anything, or nothing
   * if it would add a version; fails with CONFLICT as it would. Reads only the fields from {@code
   * dataset} to {@code request_id}.
   */
  Optional<TileRecord> findAcknowledgement(CommitTile command);

  /** Returns whether the command's metadata needs a new version, even for equal content. */
  boolean replacesMetadata(CommitTile command);

  /** Returns the leader's rules, which must not be kept beyond this turn of the event loop. */
  CommitPolicy getCommitPolicy();

  /** Returns the names of the datasets with a tile that {@link #isUnclassified}. */
  List<String> findUnclassifiedDatasets();

  /** Returns whether the blob is a live tile of an earlier release that awaits ClassifyTiles. */
  boolean isUnclassified(long blobId);

  /** Returns the names of a retained tile's variables, in the order of its own file. */
  List<String> listVariableNames(long blobId);

  /** Returns the file with the given blob id, which can be retired. */
  Optional<TileRecord> findTile(long blobId);

  /** Returns the retained tile that was committed at {@code version}, with or without a file. */
  Optional<TileRecord> findTileByVersion(String dataset, long version);

  /** Returns the segment with the given blob id, which can be retired. */
  Optional<SegmentRecord> findSegment(long blobId);

  /** Returns the retained tile that the blob id identifies, with or without a file. */
  Optional<TileRecord> findTileByBlobId(long blobId);

  /**
   * Returns the files in which the present layout has the readings of {@code tile}: its own, or
   * segments. There are none once the tile has been purged.
   */
  List<TileRecord> listFilesOf(TileRecord tile);

  /** Like {@link #listFilesOf} for retained tiles of one dataset, in one pass over its segments. */
  List<List<TileRecord>> listFilesOfEach(List<TileRecord> tiles);

  /** Returns whether a restore has lost {@code version}, because it is later than the backup. */
  boolean isLostInRestore(long version);

  /**
   * Returns whether the segment has a member that a restore has lost, and whose deletion no
   * operator has confirmed. A segment from a node that joined late keeps that state after its
   * removal.
   */
  boolean hasUnconfirmedTiles(long segmentBlobId);

  /**
   * Returns at most {@code limit} segments of the present layout above {@code afterBlobId}, in
   * order of id and after bounded work: those that have a purged member, or whose earliest time
   * passes {@code minTimeFilter}.
   */
  SegmentPage findSegments(
      String dataset, long afterBlobId, LongPredicate minTimeFilter, int limit);

  /**
   * Returns at most {@code limit} tiles above {@code afterVersion} that count in {@code
   * FileLayout.uncompacted_tile_count}, with their sections, in order of version.
   */
  List<TileRecord> listUncompactedTiles(String dataset, long afterVersion, int limit);

  /** Returns the default instance for an unknown dataset. */
  FileLayout getFileLayout(String dataset);

  /** Returns the lowest layout version of {@code dataset} that can still be listed. */
  long getOldestLayoutVersion(String dataset);

  /** Returns the names of the datasets with retired files. */
  List<String> findDatasetsWithRetiredFiles();

  /** Returns the swaps that have retired files, in order of version. */
  List<UnreleasedSwap> listUnreleasedSwaps(String dataset);

  /** Returns the sections of a retained tile, and none for any other blob id. */
  List<TileSection> listSections(long tileBlobId);

  /** Returns whether ReleaseFiles with these arguments would release a file. */
  boolean hasFilesRetiredBy(String dataset, long layoutVersion);

  /** Returns at most {@code limit} live tiles above {@code afterVersion}, in order of version. */
  List<TileRecord> listLiveTiles(String dataset, long afterVersion, int limit);

  /**
   * Starts to list one page of a query's tiles. This call and each step fail with UNAVAILABLE if
   * this member has not reached the snapshot, and with INVALID_QUERY if tiles of the snapshot have
   * been purged. A step fails with CONFLICT if files of the layout have been released.
   */
  StepwiseRead<TilePage> startListing(ListTilesRequest request);

  /** Runs all steps of {@link #startListing}. */
  default TilePage listTiles(ListTilesRequest request) {
    return startListing(request).runAllSteps();
  }

  /**
   * Starts to compute {@code AcceptQuery.footprint_radii}; {@code spec} is created without them.
   */
  StepwiseRead<FootprintRadii> startRadiusScan(QuerySpec spec);

  /**
   * Counts the retained tiles that pass the filter, in time linear in the distinct replica sets.
   */
  long countTiles(Predicate<int[]> replicaFilter);

  /** Counts the files without a recorded replica that are retired, or have no live tile. */
  long countLostEndedTiles();

  /** Starts a pass over the retained tiles that pass the filter when the pass reaches them. */
  TileCursor scanTiles(Predicate<int[]> replicaFilter);

  /** Returns the number of retained tiles of which the node is a replica. */
  long getReplicaCount(int nodeNumber);

  /** Returns the total length of the retained tiles of which the node is a replica. */
  long getReplicaBytes(int nodeNumber);

  /** Passes each distinct replica set of the retained tiles, with its number of tiles. */
  void visitReplicaSets(ObjIntConsumer<int[]> visitor);

  /** Returns the number of distinct replica sets of the retained tiles. */
  int getReplicaSetCount();

  ReplicaSetWatcher createReplicaSetWatcher();

  /**
   * Estimates the heap of the datasets, their retained tiles and their segments, and of the
   * segments that compacting the tiles into files of {@code segmentBytes} would add.
   */
  long estimateHeapBytes(long segmentBytes);

  /** Returns the first blob id that has not been reserved. */
  long getNextBlobId();

  long getCollectionWatermark();

  /** Returns the steps of unfinished compactions, ascending by compaction id and step number. */
  List<RecordCompactionStep> listCompactionSteps();

  /** Returns the starts of the reservations above the watermark, in ascending order. */
  List<Allocation> getAllocations();

  /** Returns false from a restore until the EnableCollection command. */
  boolean isCollectionEnabled();

  /**
   * Returns whether every copy of a tile blob can be deleted: collection is enabled, and the id is
   * below the watermark or released, and is not that of a file. Once true, this stays true, except
   * during {@link #isDeletionDelayed}. It is false for an id that another catalog, or this one
   * after its restored backup, can have committed.
   */
  boolean isCollectable(long blobId);

  /** Also returns true for such an id, if an operator has confirmed their deletion on the node. */
  boolean isCollectable(long blobId, int nodeNumber);

  /** Returns whether the node's copy has such an id, no retained tile and no confirmation. */
  boolean needsConfirmation(long blobId, int nodeNumber);

  /** Returns whether an operator has confirmed the deletion of the node's unknown tiles. */
  boolean isNodeConfirmed(int nodeNumber);

  /** Returns whether another catalog, or this one after its backup, can have committed the id. */
  boolean isForeign(long blobId);

  /**
   * Returns whether the id is foreign or from before a restore, and the delay after the latest
   * confirmation has not ended.
   */
  boolean isDeletionDelayed(long blobId);

  /** Returns the registered nodes, in order of node number. */
  List<NodeRecord> getNodes();

  Optional<NodeRecord> findNode(String nodeId);

  Optional<NodeRecord> findNode(int nodeNumber);

  /** Returns every query record, in order of acceptance. */
  List<QueryRecord> getQueries();

  /** Returns the queued and running queries, in order of acceptance. */
  List<QueryRecord> getActiveQueries();

  /** Returns an estimate of the heap that the records of active queries and of results take. */
  Map<String, Long> getOpenQueryBytesByUser();

  /** Returns the number of slices in the records of active queries and retained results. */
  long getRecordedSliceCount();

  Optional<QueryRecord> findQuery(long queryId);

  Optional<QueryRecord> findQuery(String user, String idempotencyKey);

  /**
   * Returns the specification that {@code command} would get now, or fails if the leader must not
   * submit it.
   */
  QuerySpec createSpec(AcceptQuery command);

  /** Returns the users, in order of name. */
  List<UserRecord> getUsers();

  Optional<UserRecord> findUser(String name);

  /** Returns the user whose token is {@code token}. */
  Optional<UserRecord> findUserByToken(String token);

  Optional<RequestReply> findReply(ByteString requestHash);
}
