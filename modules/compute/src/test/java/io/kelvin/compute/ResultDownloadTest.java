package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.cluster.NodeRuntime;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.RecoverSliceResponse;
import io.kelvin.result.SlicePackWriter;
import io.kelvin.storage.BlobKey;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.NettyTransport;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResultDownloadTest {
  private static final BlobKey KEY = new BlobKey(BlobKind.BLOB_KIND_RESULT, -7, 3);
  private static final int CHUNK_COUNT = 10;
  private static final byte[] PACK = createPack();

  private RelayCluster cluster;
  private NodeRuntime storage;
  private List<String> sourceAddresses;

  @BeforeEach
  void storePack(@TempDir Path directory) throws IOException {
    cluster = new RelayCluster(directory);
    storage = cluster.startStorageNode(Long.MAX_VALUE);
    sourceAddresses =
        List.of(cluster.compute.getInfo().getAddress(), storage.getInfo().getAddress());
    for (String address : sourceAddresses) {
      BlobWriter.write(cluster.leader, address, KEY.toMessage(), ByteBuffer.wrap(PACK), 60_000)
          .join();
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void servesItsOwnCopyWithoutTheOther() throws Exception {
    storage.close();
    assertArrayEquals(PACK, download("").body());
    assertArrayEquals(createChunk(4), download("&key=sst/c/4").body());
    assertEquals(404, download("&key=sst/c/99").statusCode());
  }

  @Test
  void replacesCorruptBytesWithTheOtherCopys() throws Exception {
    flipBit(cluster.compute, PACK.length - 1);
    assertArrayEquals(createChunk(CHUNK_COUNT - 1), download("&key=sst/c/9").body());
    assertArrayEquals(PACK, download("").body());
  }

  @Test
  void ignoresOpenFileThatAnotherPackHasOverwritten() throws Exception {
    assertArrayEquals(createChunk(4), download("&key=sst/c/4").body());
    SlicePackWriter other = new SlicePackWriter();
    other.add("sst/c/50", new byte[PACK.length]);
    BlobWriter.write(
            cluster.leader,
            sourceAddresses.getFirst(),
            BlobMessages.createPackId(KEY.id(), 9),
            ByteBuffer.wrap(other.toByteArray()),
            60_000)
        .join();
    Path file = RelayCluster.listFiles(cluster.compute, "results").getFirst();
    Files.write(file.resolveSibling("3"), Files.readAllBytes(file.resolveSibling("9")));
    assertArrayEquals(createChunk(4), download("&key=sst/c/4").body());
    assertArrayEquals(PACK, download("").body());
  }

  @Test
  void readsAChunkFromThePacksThatHaveReplacedALostOne() throws Exception {
    RecoverSliceResponse.Builder response = RecoverSliceResponse.newBuilder().setIsUnknown(true);
    String address = storage.getInfo().getAddress();
    for (int slice = 0; slice < 2; slice++) {
      SlicePackWriter pack = new SlicePackWriter();
      pack.add("sst/c/" + slice, createChunk(slice));
      BlobId blob = BlobMessages.createPackId(8, slice);
      BlobWriter.write(cluster.leader, address, blob, ByteBuffer.wrap(pack.toByteArray()), 60_000)
          .join();
      response.getReplacementBuilder().addPacksBuilder().setBlob(blob).addAddresses(address);
    }
    cluster.leader.register(
        LeaderMethods.RECOVER_SLICE,
        _ -> CompletableFuture.completedFuture(Envelope.of(response.build())));
    flipBit(cluster.compute, 20);
    sourceAddresses = List.of(cluster.compute.getInfo().getAddress());
    assertArrayEquals(createChunk(1), download("&key=sst/c/1").body());
    assertEquals(404, download("&key=sst/c/2").statusCode());
    assertEquals(503, download("").statusCode());
  }

  @Test
  void movesOnFromAStalledCopy() throws Exception {
    flipBit(cluster.compute, 20);
    NettyTransport stalled = cluster.createTransport();
    stalled.register(BlobMethods.READ_BLOBS, _ -> new CompletableFuture<>());
    sourceAddresses = List.of(stalled.getAddress(), storage.getInfo().getAddress());
    assertArrayEquals(PACK, download("").body());
  }

  @Test
  void neverCompletesACorruptPackOrCallsLostDataEmpty() throws Exception {
    flipBit(cluster.compute, PACK.length - 1);
    flipBit(storage, PACK.length - 1);
    assertThrows(IOException.class, () -> download(""));
    assertEquals(503, download("&key=sst/c/9").statusCode());
    storage.close();
    assertEquals(503, download("").statusCode());
    assertEquals(503, download("&key=sst/c/99").statusCode());
  }

  @Test
  void refusesARevokedTokenAtOnce() throws Exception {
    assertEquals(200, download("&key=sst/c/4").statusCode());
    cluster.isTokenRevoked = true;
    assertEquals(401, download("&key=sst/c/4").statusCode());
    assertEquals(401, download("").statusCode());
  }

  @Test
  void clientThatStopsReadingBlocksNoOtherDownload() throws Exception {
    // The chunk exceeds both the node's budget and the kernel's socket buffers.
    byte[] chunk = new byte[8 << 20];
    new SplittableRandom(1).nextBytes(chunk);
    SlicePackWriter writer = new SlicePackWriter();
    writer.add("sst/c/0", chunk);
    ByteBuffer pack = ByteBuffer.wrap(writer.toByteArray());
    BlobId blob = BlobMessages.createPackId(KEY.id(), 9);
    BlobWriter.write(cluster.leader, sourceAddresses.getFirst(), blob, pack, 60_000).join();
    try (Socket stalled = RelayCluster.startRequest("GET", createUrl(9) + "&key=sst/c/0", 0)) {
      assertEquals(200, RelayCluster.readStatus(stalled));
      assertArrayEquals(createChunk(4), download("&key=sst/c/4").body());
      InputStream input = stalled.getInputStream();
      for (int lastBytes = 0; lastBytes != 0x0d0a0d0a; ) {
        lastBytes = lastBytes << 8 | input.readNBytes(1)[0];
      }
      assertArrayEquals(chunk, input.readNBytes(chunk.length));
    }
  }

  private HttpResponse<byte[]> download(String parameters) throws Exception {
    return cluster.send("GET", createUrl(KEY.part()) + parameters, new byte[0]);
  }

  private String createUrl(int slice) {
    return cluster.urls.createDownloadUrl(
        cluster.compute.getInfo().getHttpUrl(),
        KEY.id(),
        slice,
        PACK.length,
        sourceAddresses,
        7,
        cluster.leaderEpochMillis);
  }

  private static void flipBit(NodeRuntime node, int packOffset) throws IOException {
    Path file = RelayCluster.listFiles(node, "results").getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - PACK.length + packOffset] ^= 1;
    Files.write(file, bytes);
  }

  private static byte[] createPack() {
    SlicePackWriter writer = new SlicePackWriter();
    for (int index = 0; index < CHUNK_COUNT; index++) {
      writer.add("sst/c/" + index, createChunk(index));
    }
    return writer.toByteArray();
  }

  private static byte[] createChunk(int index) {
    byte[] bytes = new byte[400_000 + index];
    new SplittableRandom(index).nextBytes(bytes);
    return bytes;
  }
}
