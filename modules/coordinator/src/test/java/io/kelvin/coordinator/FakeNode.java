package io.kelvin.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.CatalogPositions;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExplainResponse;
import io.kelvin.protocol.proto.Fence;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.ListDamagedBlobsResponse;
import io.kelvin.protocol.proto.NodeCapacity;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.PreviewResultResponse;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.protocol.proto.ReadChunkResponse;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.Reservation;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A storage or compute node that follows the protocol, with blob ids in place of blobs. */
final class FakeNode {
  static final long MEMORY_BYTES = 64 << 20;
  static final StatBlobResponse TILE_HEADER =
      StatBlobResponse.newBuilder().setLength(1_000).build();

  /** What a read of any file returns. */
  private static final byte[] TILE = SegmentAdoptionTest.encodeTile();

  private static final int PAGE_LENGTH = 16;
  private static final Comparator<Fence> FENCE_ORDER =
      Comparator.comparingLong(Fence::getNextBlobId)
          .thenComparingLong(Fence::getLeaderEpoch)
          .thenComparingLong(Fence::getSequence);

  final String id;
  final NavigableSet<Long> tiles = new TreeSet<>();

  /** The tiles whose file has a flipped bit, which only a whole read finds. */
  final Set<Long> corruptTiles = new TreeSet<>();

  /** The headers of the files that are not those of the catalog's tiles, by blob id. */
  final Map<Long, StatBlobResponse> wrongHeaders = new TreeMap<>();

  final Set<Long> quarantinedTiles = new TreeSet<>();
  final List<BlobId> results = new ArrayList<>();
  final Map<Long, Long> reservations = new TreeMap<>();

  /** The running drivers, by query id. */
  final Map<Long, StartDriverRequest> drivers = new TreeMap<>();

  Lineage lineage = Lineage.getDefaultInstance();
  CatalogPosition position = CatalogPosition.getDefaultInstance();

  /** The most free bytes that the node reports, however few of {@link #capacityBytes} are used. */
  long freeDiskBytes = 1L << 40;

  long capacityBytes = 1L << 40;
  CompletableFuture<ReadChunkResponse> chunkResponse = new CompletableFuture<>();

  /** Takes precedence over {@link #chunkResponse}. */
  final Map<Long, CompletableFuture<ReadChunkResponse>> chunkResponsesByPlanHash = new HashMap<>();

  long borrowedBytes;
  long evictableDiskBytes;
  long rewriteReserveBytes;
  long heartbeatDelayMillis;

  /** The drivers of this node report that it cannot hold their plans. */
  boolean needsLargerNode;

  /** The drivers of this node report that they wait for their plans' memory. */
  boolean arePlansQueued;

  boolean areDriversStalled;
  boolean hasDiskFault;
  boolean hasCertificateFault;
  boolean isDiskSlow;
  boolean isCopyFailing;
  boolean isWarmingUp;
  boolean isStorageUnreachable;
  boolean isStorageLinkSlow;
  int symptomCount;
  double coreShare = 1;
  double linkBytesPerSecond = 50e6;
  int measurementCount;
  int probeAddressCount;
  boolean isListingFailing;
  long listingDelayMillis;
  int copyCount;
  int evictionCount;
  private final TestCluster cluster;
  private NodeInfo info;
  private Fence fence;
  private boolean isRunning;
  private boolean hasBeenLive;

  /** The tiles that it has read whole while the leader did not count it as live. */
  int startupReadCount;

  FakeNode(TestCluster cluster, String id, NodeRole role, String host) {
    this.cluster = cluster;
    this.id = id;
    info =
        NodeInfo.newBuilder()
            .setFeatureRange(FeatureLevels.SUPPORTED)
            .setNodeId(id)
            .setRole(role)
            .setAddress(id + ":1")
            .setHttpUrl("http://" + id)
            .setHost(host)
            .setCoreCount(1)
            .setMemoryBudgetBytes(MEMORY_BYTES)
            .build();
  }

  NodeInfo getInfo() {
    return info;
  }

  /** Takes effect at the next {@link #start}. */
  void setMemoryBudgetBytes(long budgetBytes) {
    info = info.toBuilder().setMemoryBudgetBytes(budgetBytes).build();
  }

  /** Restarts the node as a release that supports the feature levels 1 to {@code maxLevel}. */
  void startWithMaxLevel(int maxLevel) {
    info = info.toBuilder().setFeatureRange(FeatureLevels.createRange(1, maxLevel)).build();
    start();
  }

  /** Restarts the node with the label {@code rack}. */
  void startInRack(String rack) {
    info = info.toBuilder().setRack(rack).build();
    start();
  }

  void startWithDisk(long diskId, boolean isNew) {
    info = info.toBuilder().setDiskId(diskId).setIsDiskNew(isNew).build();
    start();
  }

  /** Changes the disk id without a restart, as joining a generation does. */
  void renewDiskId(long diskId) {
    info = info.toBuilder().setDiskId(diskId).build();
  }

  boolean isRunning() {
    return isRunning;
  }

  BlobCopy toCopy() {
    return BlobCopy.newBuilder().setNodeId(id).setIncarnation(info.getIncarnation()).build();
  }

  /** Returns the new process's transport. */
  Transport start() {
    kill();
    info = info.toBuilder().setIncarnation(cluster.random.nextLong()).build();
    fence = Fence.getDefaultInstance();
    isRunning = true;
    hasBeenLive = false;
    Transport transport = cluster.network.connect(info.getAddress(), cluster.loop);
    transport.register(
        DriverMethods.READ_CHUNK,
        cluster.loop,
        request -> chunkResponsesByPlanHash.getOrDefault(request.getPlanHash(), chunkResponse));
    transport.register(
        BlobMethods.LIST_BLOBS,
        cluster.loop,
        request -> {
          if (listingDelayMillis == 0 || request.getKind() != BlobKind.BLOB_KIND_TILE) {
            return CompletableFuture.completedFuture(listBlobs(request));
          }
          CompletableFuture<Void> delay = new CompletableFuture<>();
          cluster.loop.schedule(listingDelayMillis, () -> delay.complete(null));
          return delay.thenApply(_ -> listBlobs(request));
        });
    serve(
        transport,
        BlobMethods.LIST_DAMAGED_BLOBS,
        _ -> ListDamagedBlobsResponse.getDefaultInstance());
    transport.register(BlobMethods.READ_BLOBS, request -> readRange(request.message(), TILE));
    serve(transport, BlobMethods.DELETE_BLOBS, this::deleteBlobs);
    serve(transport, BlobMethods.COPY_BLOB, this::copyBlob);
    serve(transport, BlobMethods.STAT_BLOB, this::statBlob);
    serve(transport, BlobMethods.CONFIRM_BLOB, this::confirmBlob);
    serve(transport, BlobMethods.CONFIRM_MEMBER, request -> confirmBlob(request.getBlob()));
    serve(transport, BlobMethods.PING, request -> request);
    serve(transport, BlobMethods.ECHO, request -> request);
    transport.register(
        BlobMethods.PING_BACK, cluster.loop, request -> PeerProber.pingCaller(transport, request));
    serve(transport, BlobMethods.RECORD_POSITION, this::recordPosition);
    serve(
        transport,
        DriverMethods.MEASURE_CAPACITY,
        _ -> {
          measurementCount++;
          return NodeCapacity.newBuilder()
              .setCoreShare(coreShare)
              .setLinkBytesPerSecond(linkBytesPerSecond)
              .build();
        });
    serve(transport, DriverMethods.START_DRIVER, this::startDriver);
    serve(
        transport,
        DriverMethods.STOP_DRIVER,
        request -> {
          drivers.remove(request.getQueryId());
          return Empty.getDefaultInstance();
        });
    serve(
        transport,
        DriverMethods.EXPLAIN,
        spec ->
            ExplainResponse.newBuilder().setExplanationJson("{\"node\":\"" + id + "\"}").build());
    serve(
        transport,
        DriverMethods.PREVIEW_RESULT,
        _ -> PreviewResultResponse.newBuilder().setWidth(1).build());
    sendHeartbeat(info);
    return transport;
  }

  /** Serves the first range of {@code request} from a blob with {@code content}. */
  static CompletableFuture<Envelope<ReadBlobsResponse>> readRange(
      ReadBlobsRequest request, byte[] content) {
    BlobHeader header =
        new BlobHeader(BlobMessages.createTileId(request.getIds(0)), content.length, 0);
    ByteBuffer range =
        ByteBuffer.allocate(BlobHeader.LENGTH + content.length)
            .put(header.encode())
            .put(content)
            .slice(BlobHeader.LENGTH + (int) request.getOffsets(0), request.getLengths(0));
    return CompletableFuture.completedFuture(
        new Envelope<>(ReadBlobsResponse.getDefaultInstance(), Payload.wrap(range)));
  }

  void kill() {
    isRunning = false;
    drivers.clear();
    reservations.clear();
    cluster.network.disconnect(info.getAddress());
  }

  private <Q extends MessageLite, R extends MessageLite> void serve(
      Transport transport, Method<Q, R> method, Function<Q, R> handler) {
    transport.register(
        method, cluster.loop, request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  private void sendHeartbeat(NodeInfo process) {
    if (!isRunning || process.getIncarnation() != info.getIncarnation()) {
      return;
    }
    long storedBytes = tiles.size() * TILE_HEADER.getLength();
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .setInfo(info)
            .setLineage(lineage)
            .setCatalogPosition(position)
            .setStoredBytes(storedBytes)
            .setFreeDiskBytes(
                Math.clamp(capacityBytes - storedBytes - rewriteReserveBytes, 0, freeDiskBytes))
            .setRewriteDiskBytes(Math.clamp(capacityBytes - storedBytes, 0, freeDiskBytes))
            .setEvictableDiskBytes(evictableDiskBytes)
            .setHasDiskFault(hasDiskFault)
            .setHasCertificateFault(hasCertificateFault)
            .setIsDiskSlow(isDiskSlow)
            .setPlanUsage(PlanUsage.newBuilder().setBorrowedBytes(borrowedBytes))
            .setIsWarmingUp(isWarmingUp)
            .setIsStorageUnreachable(isStorageUnreachable)
            .setIsStorageLinkSlow(isStorageLinkSlow)
            .setSymptomCount(symptomCount)
            .setHasBeenLive(hasBeenLive);
    reservations.forEach(
        (queryId, bytes) ->
            request.addReservations(Reservation.newBuilder().setQueryId(queryId).setBytes(bytes)));
    cluster
        .callLeader(LeaderMethods.HEARTBEAT, request.build())
        .whenComplete(
            (response, failure) -> {
              if (failure == null && process.getIncarnation() == info.getIncarnation()) {
                lineage = response.hasLineage() ? response.getLineage() : lineage;
                hasBeenLive |= response.getIsLive();
                rewriteReserveBytes = response.getRewriteReserveBytes();
                probeAddressCount = response.getStorageProbeAddressesCount();
                response.getEndedQueryIdsList().forEach(reservations::remove);
              }
              long intervalMillis = failure == null ? response.getIntervalMillis() : 100;
              cluster.loop.schedule(
                  intervalMillis + heartbeatDelayMillis, () -> sendHeartbeat(process));
            });
  }

  /** Unlike a real node, this one takes no position from the response to a heartbeat. */
  private CatalogPosition recordPosition(CatalogPosition received) {
    if (received.getGenerationId() == lineage.getGenerationId()
        && (received.getGenerationId() != position.getGenerationId()
            || CatalogPositions.isAfter(received, position))) {
      position = received;
    }
    return position;
  }

  private Empty startDriver(StartDriverRequest request) {
    checkIncarnation(request.getIncarnation());
    drivers.put(request.getSpec().getQueryId(), request);
    sendReports(request);
    return Empty.getDefaultInstance();
  }

  private void sendReports(StartDriverRequest driver) {
    long queryId = driver.getSpec().getQueryId();
    if (!driver.equals(drivers.get(queryId))) {
      return;
    }
    if (!areDriversStalled) {
      cluster.callLeader(
          LeaderMethods.REPORT_PROGRESS,
          ReportProgressRequest.newBuilder()
              .setQueryId(queryId)
              .setEpoch(driver.getEpoch())
              .setNeedsLargerNode(needsLargerNode)
              .setPlanQueuePosition(arePlansQueued ? 1 : 0)
              .build());
    }
    cluster.loop.schedule(400, () -> sendReports(driver));
  }

  private ListBlobsResponse listBlobs(ListBlobsRequest request) {
    checkIncarnation(request.getIncarnation());
    raiseFence(request.getFence());
    ListBlobsResponse.Builder page = ListBlobsResponse.newBuilder();
    if (request.getKind() == BlobKind.BLOB_KIND_RESULT) {
      results.forEach(blob -> page.addIds(blob.getId()).addParts(blob.getPart()));
      return page.build();
    }
    if (isListingFailing) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "Input/output error");
    }
    if (request.getCursor().isEmpty()) {
      page.addAllDamagedIds(quarantinedTiles);
    }
    long lastId =
        request.getCursor().isEmpty() ? 0 : Long.parseLong(request.getCursor().toStringUtf8());
    tiles.tailSet(lastId, false).stream().limit(PAGE_LENGTH).forEach(page::addIds);
    page.getIdsList().forEach(id -> page.addLengths(getHeader(id).getLength()));
    if (page.getIdsCount() == PAGE_LENGTH) {
      page.setNextCursor(ByteString.copyFromUtf8(Long.toString(page.getIds(PAGE_LENGTH - 1))));
    }
    return page.build();
  }

  private Empty deleteBlobs(DeleteBlobsRequest request) {
    checkIncarnation(request.getIncarnation());
    if (request.getKind() == BlobKind.BLOB_KIND_RESULT) {
      results.removeIf(blob -> request.getIdsList().contains(blob.getId()));
    } else if (FENCE_ORDER.compare(request.getFence(), fence) < 0) {
      throw new KelvinException(ErrorCode.FENCED, "the fence is old");
    } else {
      request.getIdsList().forEach(this::deleteTile);
      cluster.checkDeletion(this, request.getIdsList());
    }
    return Empty.getDefaultInstance();
  }

  private BlobCopy copyBlob(CopyBlobRequest request) {
    raiseFence(request.getFence());
    if (isCopyFailing) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "Input/output error");
    }
    BlobId blob = request.getBlob();
    if (!hasBlob(blob)) {
      if (request.getSourceAddressesList().stream()
          .map(address -> cluster.getNode(address.substring(0, address.indexOf(':'))))
          .noneMatch(source -> source.isRunning && source.hasBlob(blob))) {
        throw new KelvinException(ErrorCode.DATA_UNAVAILABLE, "no source has the blob");
      }
      copyCount++;
      evictionCount += request.getEvictsPacks() ? 1 : 0;
      if (blob.getKind() == BlobKind.BLOB_KIND_TILE) {
        deleteTile(blob.getId());
        tiles.add(blob.getId());
      } else {
        results.add(blob);
      }
    }
    return toCopy();
  }

  private StatBlobResponse statBlob(BlobId blob) {
    if (!tiles.contains(blob.getId())) {
      throw new KelvinException(ErrorCode.NOT_FOUND, id + " lacks the blob");
    }
    return getHeader(blob.getId());
  }

  private ConfirmBlobResponse confirmBlob(BlobId blob) {
    if (results.contains(blob)) {
      return ConfirmBlobResponse.newBuilder().setCopy(toCopy()).build();
    }
    if (cluster.getState(this) == Node.State.STARTING) {
      startupReadCount++;
    }
    if (corruptTiles.contains(blob.getId())) {
      deleteTile(blob.getId());
    }
    return ConfirmBlobResponse.newBuilder().setCopy(toCopy()).setInfo(statBlob(blob)).build();
  }

  private StatBlobResponse getHeader(long blobId) {
    return wrongHeaders.getOrDefault(blobId, TILE_HEADER);
  }

  private void deleteTile(long blobId) {
    tiles.remove(blobId);
    corruptTiles.remove(blobId);
    quarantinedTiles.remove(blobId);
    wrongHeaders.remove(blobId);
  }

  boolean hasIntactTile(long blobId) {
    return tiles.contains(blobId)
        && !corruptTiles.contains(blobId)
        && !wrongHeaders.containsKey(blobId);
  }

  private boolean hasBlob(BlobId blob) {
    return blob.getKind() == BlobKind.BLOB_KIND_TILE
        ? hasIntactTile(blob.getId())
        : results.contains(blob);
  }

  private void raiseFence(Fence other) {
    fence = FENCE_ORDER.compare(other, fence) > 0 ? other : fence;
  }

  private void checkIncarnation(long incarnation) {
    if (incarnation != info.getIncarnation()) {
      throw new KelvinException(ErrorCode.FENCED, "the incarnation is not this node's");
    }
  }
}
