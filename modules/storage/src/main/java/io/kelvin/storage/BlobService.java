package io.kelvin.storage;

import com.google.protobuf.MessageLite;
import io.kelvin.cluster.ClusterConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.cluster.Setting;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.AdmitBlobResponse;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.ConfirmMemberRequest;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DiskQueueUsage;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.MoveReadsRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.PutBlobResponse;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Failures;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link BlobMethods} from a blob store, on storage nodes and compute nodes alike. */
public final class BlobService {
  private static final Logger LOG = LoggerFactory.getLogger(BlobService.class);
  private static final int MAX_OPEN_TILES = 8192;
  private static final int MAX_OPEN_RESULTS = 64;
  private static final int STORAGE_TILE_THREADS = 8;
  private static final int MIN_RESULT_THREADS = 2;
  private static final int WRITE_PIECE_LENGTH = 256 << 10;

  private final BlobContext context;
  private final BlobVerifier verifier;
  private final BlobReceiver receiver;
  private final WriteAdmission admission;
  private final BlobCopier copier;
  private final Inventory inventory;
  private volatile LongSupplier unverifiedAgeMillis = () -> 0;
  private volatile boolean hasDiskFault;
  private final AtomicLong receivedBlobCount = new AtomicLong();
  private volatile boolean isDiskSlow;
  private volatile boolean areWritesHung;

  /** Registers the methods with the context's transport. */
  public BlobService(BlobContext context) {
    this.context = context;
    verifier = new BlobVerifier(context);
    receiver = new BlobReceiver(context, verifier);
    admission = new WriteAdmission(context.loop());
    copier = new BlobCopier(context, verifier);
    inventory = new Inventory(context.store(), verifier, context.self().getIncarnation());
    Empty empty = Empty.getDefaultInstance();
    context.transport().register(BlobMethods.READ_BLOBS, new ReadHandler(context, verifier));
    context
        .transport()
        .register(
            BlobMethods.AWAIT_DISK_POSITION,
            new DiskPositionHandler(context.loop(), context.diskQueue()::hasPassed));
    register(BlobMethods.MOVE_READS, this::moveReads);
    context.transport().register(BlobMethods.PUT_BLOB, this::put);
    register(BlobMethods.PING, _ -> CompletableFuture.completedFuture(empty));
    register(BlobMethods.ECHO, CompletableFuture::completedFuture);
    register(BlobMethods.ADMIT_BLOB, this::admitBlob);
    register(BlobMethods.CHECK_WRITES, _ -> checkWrites());
    register(BlobMethods.PING_BACK, request -> PeerProber.pingCaller(context.transport(), request));
    register(BlobMethods.COPY_BLOB, this::copy);
    register(BlobMethods.CONFIRM_BLOB, this::confirmBlob);
    register(BlobMethods.CONFIRM_MEMBER, this::confirmMember);
    register(
        BlobMethods.VERIFY_BLOB,
        request -> verify(BlobKey.of(request.getBlob())).thenApply(_ -> empty));
    registerBlocking(BlobMethods.STAT_BLOB, BlobId::getKind, this::statBlob);
    registerBlocking(BlobMethods.LIST_BLOBS, request -> request.getKind(), inventory::list);
    registerBlocking(
        BlobMethods.DELETE_BLOBS,
        request -> request.getKind(),
        request -> {
          inventory.delete(request);
          return empty;
        });
    SalvageService salvages = new SalvageService(context, verifier, copier);
    registerBlocking(
        BlobMethods.LIST_DAMAGED_BLOBS,
        _ -> BlobKind.BLOB_KIND_TILE,
        _ -> salvages.listDamagedBlobs());
    register(
        BlobMethods.READ_BLOB_FILE,
        request ->
            context
                .diskQueue()
                .awaitShare(
                    IoClass.REPAIR, Math.clamp(request.getLength(), 0, SalvageSource.BUFFER_LENGTH))
                .thenApplyAsync(_ -> salvages.readBlobFile(request), context.tileExecutor()));
    register(
        BlobMethods.SALVAGE_BLOB,
        request ->
            CompletableFuture.runAsync(
                    () -> inventory.raiseFence(request.getFence()), context.tileExecutor())
                .thenCompose(_ -> salvages.salvageBlob(request)));
  }

  /** Serves the files of the node's data directory until the runtime closes. */
  public static BlobService start(NodeRuntime runtime) {
    ClusterConfig cluster = runtime.getConfig().cluster();
    NodeInfo info = runtime.getInfo();
    boolean isStorage = info.getRole() == NodeRole.NODE_ROLE_STORAGE;
    FileBlobStore.Limits limits =
        new FileBlobStore.Limits(
            cluster.get(Setting.MIN_FREE_DISK_BYTES),
            cluster.get(Setting.MAX_STORED_BYTES),
            isStorage ? DescriptorLimit.getCacheCapacity(MAX_OPEN_TILES) : MAX_OPEN_RESULTS);
    FileBlobStore store =
        runtime.own(
            new FileBlobStore(
                runtime.getConfig().dataDirectory(), limits, runtime.getPayloadPool()));
    BlobContext context =
        new BlobContext(
            store,
            runtime.getTransport(),
            runtime.getLeader(),
            runtime.getLoop(),
            BlobCopy.newBuilder()
                .setNodeId(info.getNodeId())
                .setIncarnation(info.getIncarnation())
                .build(),
            runtime.createThreadPool(
                "tile-disk", isStorage ? STORAGE_TILE_THREADS : info.getCoreCount()),
            runtime.createThreadPool(
                "result-disk", Math.max(MIN_RESULT_THREADS, info.getCoreCount())),
            new DiskQueue(
                store,
                runtime.getLoop(),
                runtime.createThreadPool("disk-read", DiskQueue.THREAD_COUNT)));
    if (limits.maxStoredBytes() == Long.MAX_VALUE) {
      context.tileExecutor().execute(store::measureStoredBytes);
    } else {
      // The limit must hold from the first write.
      store.measureStoredBytes();
    }
    return new BlobService(context);
  }

  public BlobContext getContext() {
    return context;
  }

  /**
   * Starts rereading every tile in the background, once in {@code periodMillis} under any load, and
   * at {@code bytesPerSecond} or more on an idle disk. A rate of 0 turns that off.
   */
  public void startScrub(long bytesPerSecond, long periodMillis) {
    Scrubber scrubber =
        new Scrubber(
            context,
            verifier,
            bytesPerSecond,
            periodMillis,
            context.diskQueue()::getQueryCostBytes);
    scrubber.start();
    unverifiedAgeMillis = scrubber::getUnverifiedAgeMillis;
  }

  /**
   * Returns whether the blob is intact. A corrupt one is quarantined, and a lost tile is reported.
   */
  public CompletableFuture<Boolean> verify(BlobKey key) {
    return verifier.verifyExpected(key);
  }

  /** Stores a slice pack that this node has computed, unless it has an intact copy. No fsync. */
  public CompletableFuture<BlobCopy> storePack(BlobId blob, ByteBuffer bytes) {
    BlobKey key = BlobKey.of(blob);
    return verifier
        .verify(key)
        .thenApplyAsync(
            condition -> {
              if (condition != BlobStore.Condition.INTACT) {
                writeBlob(key, bytes);
              }
              return context.self();
            },
            context.resultExecutor());
  }

  /** Returns a heartbeat with the node's description and disk usage. */
  public HeartbeatRequest.Builder createHeartbeat(NodeInfo info) {
    DiskScheduler.Status disk = context.diskQueue().getStatus();
    return HeartbeatRequest.newBuilder()
        .setInfo(info)
        .setDiskQueue(
            DiskQueueUsage.newBuilder()
                .setWaitingCount(disk.waitingCount())
                .setStartedCount(disk.startedCount())
                .setWaitMillis(disk.waitMillis())
                .setBusyMillis(disk.busyMillis()))
        .setHasDiskFault(hasDiskFault)
        .setIsDiskSlow(isDiskSlow)
        .setUnverifiedAgeMillis(unverifiedAgeMillis.getAsLong())
        .setFreeDiskBytes(hasDiskFault ? 0 : context.store().getFreeBytes())
        .setRewriteDiskBytes(hasDiskFault ? 0 : context.store().getRewriteBytes())
        .setTileReserveBytes(context.store().getTileReserveBytes())
        .setEvictableDiskBytes(context.store().getEvictableBytes())
        .setStoredBytes(context.store().getStoredBytes());
  }

  long getReceivedBlobCount() {
    return receivedBlobCount.get();
  }

  /** Returns whether a {@link DiskMonitor} finds that the disk completes no write. */
  public boolean areWritesHung() {
    return areWritesHung;
  }

  void setWritesHung(boolean areWritesHung) {
    this.areWritesHung = areWritesHung;
  }

  private CompletableFuture<Empty> checkWrites() {
    if (areWritesHung) {
      throw new KelvinException(ErrorCode.REFUSED, "the node's disk completes no write");
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  void setDiskSlow(boolean isDiskSlow) {
    this.isDiskSlow = isDiskSlow;
  }

  void setDiskFault(boolean hasDiskFault) {
    this.hasDiskFault = hasDiskFault;
  }

  /** The sender waits, since waiting pieces would delay the reads that share their connection. */
  private CompletableFuture<AdmitBlobResponse> admitBlob(AdmitBlobRequest request) {
    return context
        .diskQueue()
        .awaitShare(IoClass.UPLOAD, Math.clamp(request.getTotalLength(), 0, Integer.MAX_VALUE))
        .thenCompose(_ -> admission.admitBlob(request));
  }

  private CompletableFuture<Envelope<PutBlobResponse>> put(Envelope<PutBlobRequest> request) {
    return Failures.capture(() -> receivePiece(request.message(), request.payload()))
        .whenComplete((_, _) -> request.payload().close())
        .thenApply(
            isComplete ->
                Envelope.of(
                    PutBlobResponse.newBuilder()
                        .setIsComplete(isComplete)
                        .setCopy(context.self())
                        .build()));
  }

  private CompletableFuture<Boolean> receivePiece(PutBlobRequest request, Payload piece) {
    BlobKey key = BlobKey.of(request.getBlob());
    long length = piece.getLength();
    CompletableFuture<Boolean> write = Failures.capture(() -> receiver.receive(request, piece));
    if (key.isTile()) {
      admission.trackPiece(key, length, write);
    }
    write.thenAccept(isComplete -> receivedBlobCount.addAndGet(isComplete ? 1 : 0));
    return write;
  }

  private CompletableFuture<BlobCopy> copy(CopyBlobRequest request) {
    BlobKey key = BlobKey.of(request.getBlob());
    OptionalLong tileLength =
        request.hasTileLength() ? OptionalLong.of(request.getTileLength()) : OptionalLong.empty();
    // Raising the fence can wait for an unlink.
    return CompletableFuture.runAsync(
            () -> {
              inventory.raiseFence(request.getFence());
              if (request.getEvictsPacks()) {
                context.store().evictPacks(request.getTileLength());
              }
            },
            context.getExecutor(key.kind()))
        .thenCompose(_ -> copier.copy(key, tileLength, request.getSourceAddressesList()))
        .thenApply(_ -> context.self());
  }

  private CompletableFuture<ConfirmBlobResponse> confirmBlob(BlobId blob) {
    BlobKey key = BlobKey.of(blob);
    return verifier
        .verifyExpectedAgain(key)
        .thenApplyAsync(
            isIntact -> {
              if (!isIntact) {
                throw new KelvinException(
                    ErrorCode.NOT_FOUND,
                    context.self().getNodeId() + " has no intact copy of " + key);
              }
              if (key.isTile()) {
                LOG.info("read the tile blob {} in full", Long.toHexString(key.id()));
              }
              return ConfirmBlobResponse.newBuilder()
                  .setCopy(context.self())
                  .setInfo(statBlob(blob))
                  .build();
            },
            context.getExecutor(key.kind()));
  }

  private CompletableFuture<ConfirmBlobResponse> confirmMember(ConfirmMemberRequest request) {
    BlobKey key = BlobKey.of(request.getBlob());
    int indexLength = Math.clamp(request.getIndexLength(), 0, TileIndex.MAX_INDEX_BYTES);
    MemberVerification verification =
        new MemberVerification(context.store(), key, indexLength, request.getMemberVersion());
    return verifier
        .runInQueue(key, verification, IoClass.REPAIR)
        .thenCompose(
            isIntact -> {
              BlobStore.Info info = verification.getInfo();
              if (!isIntact || info == null) {
                return confirmBlob(request.getBlob());
              }
              ConfirmBlobResponse.Builder response =
                  ConfirmBlobResponse.newBuilder().setCopy(context.self());
              response.getInfoBuilder().setLength(info.length()).setChecksum(info.checksum());
              return CompletableFuture.completedFuture(response.build());
            });
  }

  /** Writes in pieces, because the JDK copies each heap buffer to a direct one that it keeps. */
  private void writeBlob(BlobKey key, ByteBuffer bytes) {
    int length = bytes.remaining();
    CRC32C checksum = new CRC32C();
    try (BlobStore.Draft draft = context.store().createPackDraft(length)) {
      for (int offset = 0; offset < length; offset += WRITE_PIECE_LENGTH) {
        ByteBuffer piece =
            bytes.slice(bytes.position() + offset, Math.min(WRITE_PIECE_LENGTH, length - offset));
        checksum.update(piece.duplicate());
        draft.write(offset, piece);
      }
      draft.publish(key, (int) checksum.getValue(), false);
    }
  }

  private StatBlobResponse statBlob(BlobId blob) {
    BlobKey key = BlobKey.of(blob);
    BlobStore.Info info = context.store().getInfo(key);
    if (info == null) {
      verify(key);
      throw new KelvinException(ErrorCode.NOT_FOUND, context.self().getNodeId() + " lacks " + key);
    }
    return StatBlobResponse.newBuilder()
        .setLength(info.length())
        .setChecksum(info.checksum())
        .build();
  }

  private <Q extends MessageLite, R extends MessageLite> void registerBlocking(
      Method<Q, R> method, Function<Q, BlobKind> kindGetter, Function<Q, R> handler) {
    register(
        method,
        request ->
            CompletableFuture.supplyAsync(
                () -> handler.apply(request), context.getExecutor(kindGetter.apply(request))));
  }

  private CompletableFuture<Empty> moveReads(MoveReadsRequest request) {
    context
        .diskQueue()
        .moveLoads(
            new BlobKey(BlobKind.BLOB_KIND_TILE, request.getBlobId(), 0),
            context.loop().getMillis() + request.getPosition().getRemainingMillis());
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    context
        .transport()
        .register(
            method,
            request -> {
              request.payload().close();
              return handler.apply(request.message()).thenApply(Envelope::of);
            });
  }
}
