package io.kelvin.executor;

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
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Serves every blob id with the same tile, one request at a time. */
final class FakeStorage {
  static final int READING_COUNT = 80_000;
  static final byte[] TILE_BYTES = encodeTile();
  static final TileIndex INDEX = TileIndex.parse(ByteBuffer.wrap(TILE_BYTES));

  final String address;
  byte[] bytes = TILE_BYTES.clone();

  /** Unless this is 0, each file has been overwritten with that of another blob. */
  long idShift;

  long freeMillis;
  long servedBytes;
  int indexReadCount;
  int verifyCount;

  private final FakeLoop clock;

  FakeStorage(FakeNetwork network, FakeLoop clock, String address, int bytesPerMilli) {
    this.clock = clock;
    this.address = address;
    Transport transport = network.connect(address, clock);
    transport.register(BlobMethods.PING, clock, CompletableFuture::completedFuture);
    transport.register(
        BlobMethods.VERIFY_BLOB,
        clock,
        _ -> {
          verifyCount++;
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    transport.register(BlobMethods.READ_BLOBS, request -> read(request, bytesPerMilli));
  }

  private CompletableFuture<Envelope<ReadBlobsResponse>> read(
      Envelope<ReadBlobsRequest> request, int bytesPerMilli) {
    ReadBlobsRequest ranges = request.message();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int index = 0; index < ranges.getIdsCount(); index++) {
      int headerLength = ranges.getOffsets(index) == BlobHeader.OFFSET ? BlobHeader.LENGTH : 0;
      BlobHeader header =
          new BlobHeader(
              BlobMessages.createTileId(ranges.getIds(index) + idShift), bytes.length, 0);
      output.write(header.encode().array(), 0, headerLength);
      output.write(
          bytes,
          (int) ranges.getOffsets(index) + headerLength,
          ranges.getLengths(index) - headerLength);
    }
    indexReadCount += ranges.getOffsets(0) == BlobHeader.OFFSET ? 1 : 0;
    servedBytes += output.size();
    freeMillis = Math.max(freeMillis, clock.getMillis()) + output.size() / bytesPerMilli;
    Payload payload = Payload.wrap(ByteBuffer.wrap(output.toByteArray()));
    CompletableFuture<Envelope<ReadBlobsResponse>> response = new CompletableFuture<>();
    clock.schedule(
        freeMillis - clock.getMillis(),
        () -> response.complete(new Envelope<>(ReadBlobsResponse.getDefaultInstance(), payload)));
    return response;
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
