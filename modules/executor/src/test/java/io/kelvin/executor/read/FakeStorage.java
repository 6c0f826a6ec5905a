package io.kelvin.executor.read;

import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import io.kelvin.transport.SendQueue;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves every blob id with the same tile, through a disk, a send queue and a link. */
public final class FakeStorage {
  public static final int READING_COUNT = 80_000;
  public static final byte[] TILE_BYTES = encodeTile();
  public static final TileIndex INDEX = TileIndex.parse(ByteBuffer.wrap(TILE_BYTES));

  public final String address;
  public byte[] bytes = TILE_BYTES.clone();
  final FakeDisk disk;
  final SendQueue queue;
  int bytesPerMilli;

  /** When the link has sent all that it holds. */
  double freeMillis;

  public long servedBytes;
  public int indexReadCount;
  int verifyCount;

  /** A node of release 0.6.0 ignores {@code max_selected_bytes}. */
  boolean obeysLimits = true;

  /** If not 0, each file has the header of another blob. */
  long headerIdOffset;

  private final FakeLoop clock;
  private final Transport transport;
  private final List<Runnable> moveActions = new ArrayList<>();
  private final Map<String, Connection> connections = new HashMap<>();
  private final IdentityHashMap<Object, String> callersByRequest = new IdentityHashMap<>();

  public FakeStorage(FakeNetwork network, FakeLoop clock, String address, int bytesPerMilli) {
    this.clock = clock;
    this.address = address;
    this.bytesPerMilli = bytesPerMilli;
    disk = new FakeDisk(clock);
    queue = new SendQueue(clock);
    network.addObserver(
        new FakeNetwork.Observer() {
          @Override
          public void onRequest(FakeNetwork.Call call) {
            if (call.to().equals(address)) {
              callersByRequest.put(call.request(), call.from());
            }
          }
        });
    transport = network.connect(address, clock);
    transport.register(BlobMethods.PING, clock, CompletableFuture::completedFuture);
    transport.register(
        BlobMethods.VERIFY_BLOB,
        clock,
        _ -> {
          verifyCount++;
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    transport.register(BlobMethods.READ_BLOBS, request -> read(request.message()));
  }

  /** Without this, the node is one of release 0.6.0, which moves no reads. */
  void enableMoves() {
    transport.register(BlobMethods.AWAIT_DISK_POSITION, clock, _ -> awaitIdleDisk());
    transport.register(
        BlobMethods.MOVE_READS,
        clock,
        _ -> {
          moveActions.forEach(Runnable::run);
          moveActions.clear();
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  private CompletableFuture<Empty> awaitIdleDisk() {
    return disk.loadBytes(0).thenApply(_ -> Empty.getDefaultInstance());
  }

  /** The connection of one reader. */
  final class Connection {
    private long acknowledgedBytes;
    private final SendQueue.Receiver receiver = new SendQueue.Receiver(() -> acknowledgedBytes);

    /** Passes true to {@code onEnd} once the bytes have crossed the link, or false if refused. */
    void submitRequest(SendQueue.Demand demand, Consumer<Boolean> onEnd) {
      queue.submitRequest(
          receiver,
          demand,
          isAdmitted -> {
            long byteCount = isAdmitted ? demand.byteCount() : 0;
            clock.schedule(
                occupyLink(byteCount),
                () -> {
                  acknowledgedBytes += byteCount;
                  onEnd.accept(isAdmitted);
                });
            return byteCount;
          });
    }
  }

  /** Returns the time until {@code byteCount} more bytes have been sent. */
  private long occupyLink(long byteCount) {
    servedBytes += byteCount;
    freeMillis =
        Math.max(freeMillis, (double) clock.getMillis()) + (double) byteCount / bytesPerMilli;
    return (long) freeMillis - clock.getMillis();
  }

  private boolean exceedsLimit(ReadBlobsRequest request) {
    int byteCount = request.getLengthsList().stream().mapToInt(length -> length).sum();
    return obeysLimits
        && request.getMaxSelectedBytes() > 0
        && createResponse(ReadBlobsResponse.newBuilder(), request, byteCount)
                .message()
                .getSelectedLengthsList()
                .stream()
                .mapToInt(Integer::intValue)
                .sum()
            > request.getMaxSelectedBytes();
  }

  private CompletableFuture<Envelope<ReadBlobsResponse>> read(ReadBlobsRequest request) {
    if (exceedsLimit(request)) {
      callersByRequest.remove(request);
      return CompletableFuture.completedFuture(
          Envelope.of(disk.describeLoad().setExceedsLimit(true).build()));
    }
    int byteCount = request.getLengthsList().stream().mapToInt(length -> length).sum();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<Envelope<ReadBlobsResponse>> moved = new CompletableFuture<>();
    if (byteCount == 0) {
      clock.schedule(occupyLink(0), () -> end.complete(true));
    } else {
      indexReadCount += request.getOffsets(0) < 0 ? 1 : 0;
      Connection connection =
          connections.computeIfAbsent(callersByRequest.remove(request), _ -> new Connection());
      SendQueue.Demand demand =
          new SendQueue.Demand(byteCount, request.getRemainingMillis(), false);
      CompletableFuture<Void> load = disk.loadBytes(byteCount);
      if (request.getIsMovable() && !load.isDone()) {
        moveActions.add(
            () -> {
              if (disk.removeRead(load)) {
                moved.complete(Envelope.of(disk.describeLoad().setIsMoved(true).build()));
              }
            });
      }
      load.thenRun(() -> connection.submitRequest(demand, end::complete))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  end.complete(false);
                }
              });
    }
    SendQueue.Load arrivalLoad = queue.getLoad();
    return end.thenApply(
            isSent -> {
              if (!isSent) {
                throw new KelvinException(ErrorCode.REFUSED, "the request waited too long");
              }
              SendQueue.Load load = byteCount == 0 ? arrivalLoad : queue.getLoad();
              return createResponse(
                  disk.describeLoad()
                      .setWaitingBytes(load.waitingBytes())
                      .setUnacknowledgedBytes(load.unacknowledgedBytes())
                      .setBytesPerMilli(load.bytesPerMilli()),
                  request,
                  byteCount);
            })
        .applyToEither(moved, response -> response);
  }

  private Envelope<ReadBlobsResponse> createResponse(
      ReadBlobsResponse.Builder response, ReadBlobsRequest ranges, int byteCount) {
    ByteBuffer output = ByteBuffer.allocate(byteCount);
    for (int index = 0; index < ranges.getIdsCount(); index++) {
      if (hasFilter(ranges, index)) {
        ByteBuffer stored =
            ByteBuffer.wrap(bytes, (int) ranges.getOffsets(index), ranges.getLengths(index));
        BucketFilter filter =
            BucketFilter.readFrom(ranges.getBucketFilters(index).asReadOnlyByteBuffer());
        ByteBuffer selected = new BucketDirectory().selectBuckets(stored, filter);
        response.addSelectedLengths(selected.remaining());
        output.put(selected);
      }
    }
    for (int index = 0; index < ranges.getIdsCount(); index++) {
      if (hasFilter(ranges, index)) {
        continue;
      }
      int headerLength = ranges.getOffsets(index) < 0 ? BlobHeader.LENGTH : 0;
      BlobId blob = BlobMessages.createTileId(ranges.getIds(index) + headerIdOffset);
      output.put(new BlobHeader(blob, bytes.length, 0).encode().array(), 0, headerLength);
      output.put(
          bytes,
          (int) ranges.getOffsets(index) + headerLength,
          ranges.getLengths(index) - headerLength);
    }
    return new Envelope<>(response.build(), Payload.wrap(output.flip()));
  }

  private static boolean hasFilter(ReadBlobsRequest ranges, int index) {
    return index < ranges.getBucketFiltersCount() && !ranges.getBucketFilters(index).isEmpty();
  }

  private static byte[] encodeTile() {
    Shape shape = Shape.ofPoints(READING_COUNT);
    SplittableRandom random = new SplittableRandom(2);
    List<PackedColumn> coordinates = new ArrayList<>();
    for (String name : List.of("lat", "lon")) {
      double[] values = random.doubles(READING_COUNT, -80, 80).toArray();
      coordinates.add(
          new PackedColumn(
              name, "", PackedType.FLOAT64, values, shape.getDenseStrides(), Packing.IDENTITY));
    }
    PackedColumn times = PackedColumn.ofTime(new long[READING_COUNT], shape.getDenseStrides());
    return TileEncoder.encode(
            new TileData(shape, coordinates.get(0), coordinates.get(1), times, List.of()))
        .bytes();
  }
}
