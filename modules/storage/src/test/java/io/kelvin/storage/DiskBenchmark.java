package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.transport.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * The two processes of benchmarks/disk_queue.py.
 *
 * <p>{@code serve DIRECTORY SCRUB_PERIOD_MILLIS} prints its address, and serves until its input
 * ends. {@code read DIRECTORY ADDRESS PATTERN IN_FLIGHT_COUNT} prints the bytes and requests that
 * it has received whenever it reads a byte of input.
 */
final class DiskBenchmark {
  private static final int FILE_COUNT = 120;
  private static final int FILE_LENGTH = 16 << 20;

  private enum Pattern {
    /** 16 ranges of 64 KiB, in different tiles. */
    SCATTERED,
    /** In each of 3 columns of a tile, 20 ranges of 30 KB within 2 MB. */
    REGIONAL,
    /** One range of 4 MiB. */
    RUNS,
    /** One range of a copy's long piece, without a deadline. */
    REPAIR
  }

  private DiskBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    TestNode node = new TestNode(Path.of(arguments[1]));
    if (arguments[0].equals("serve")) {
      createFiles(node.store);
      long periodMillis = Long.parseLong(arguments[2]);
      node.service.startScrub(periodMillis > 0 ? 8 << 20 : 0, periodMillis);
      System.out.println(node.getAddress());
      byte[] _ = System.in.readAllBytes();
    } else {
      Pattern pattern = Pattern.valueOf(arguments[3].toUpperCase(Locale.ROOT));
      readRanges(node, arguments[2], pattern, Integer.parseInt(arguments[4]));
    }
    System.exit(0);
  }

  private static void createFiles(BlobStore store) {
    byte[] piece = TestNode.createBytes(FILE_LENGTH / 16, 1);
    for (int id = 0; id < FILE_COUNT; id++) {
      BlobKey key = new BlobKey(BlobKind.BLOB_KIND_TILE, id, 0);
      if (store.getInfo(key) == null) {
        try (BlobStore.Draft draft = store.createDraft(FILE_LENGTH)) {
          CRC32C checksum = new CRC32C();
          for (int offset = 0; offset < FILE_LENGTH; offset += piece.length) {
            draft.write(offset, ByteBuffer.wrap(piece));
            checksum.update(piece);
          }
          draft.publish(key, (int) checksum.getValue(), true);
        }
      }
    }
  }

  private static void readRanges(TestNode node, String address, Pattern pattern, int inFlightCount)
      throws IOException {
    AtomicLong byteCount = new AtomicLong();
    AtomicLong requestCount = new AtomicLong();
    Semaphore permits = new Semaphore(inFlightCount);
    SplittableRandom random = new SplittableRandom();
    Runnable sendRequests =
        () -> {
          while (true) {
            permits.acquireUninterruptibly();
            Envelope<ReadBlobsRequest> request = Envelope.of(createRequest(pattern, random));
            node.transport
                .exchange(address, BlobMethods.READ_BLOBS, request, 60_000)
                .whenComplete(
                    (response, failure) -> {
                      if (failure == null) {
                        byteCount.addAndGet(response.payload().getLength());
                        requestCount.incrementAndGet();
                        response.payload().close();
                      } else if (KelvinException.from(failure).getCode() != ErrorCode.REFUSED) {
                        System.err.println(failure);
                        System.exit(1);
                      }
                      permits.release();
                    });
          }
        };
    Thread.ofPlatform().daemon().start(sendRequests);
    while (System.in.read() >= 0) {
      System.out.println(byteCount + " " + requestCount);
    }
  }

  private static ReadBlobsRequest createRequest(Pattern pattern, SplittableRandom random) {
    ReadBlobsRequest.Builder request =
        ReadBlobsRequest.newBuilder().setKind(BlobKind.BLOB_KIND_TILE);
    int id = random.nextInt(FILE_COUNT);
    switch (pattern) {
      case SCATTERED -> {
        for (int index = 0; index < 16; index++) {
          addRandomRange(request, random.nextInt(FILE_COUNT), 64 << 10, random);
        }
      }
      case REGIONAL -> {
        int start = random.nextInt(FILE_LENGTH / 3 - 2_000_000);
        for (int index = 0; index < 60; index++) {
          int offset = index / 20 * (FILE_LENGTH / 3) + start + index % 20 * 100_000;
          request.addIds(id).addOffsets(offset + random.nextInt(70_000)).addLengths(30_000);
        }
      }
      case RUNS -> addRandomRange(request, id, 4 << 20, random);
      case REPAIR -> addRandomRange(request, id, (5 << 20) - 4096, random);
    }
    return (pattern == Pattern.REPAIR ? request : request.setRemainingMillis(0)).build();
  }

  private static void addRandomRange(
      ReadBlobsRequest.Builder request, int id, int length, SplittableRandom random) {
    request.addIds(id).addOffsets(random.nextInt(FILE_LENGTH - length)).addLengths(length);
  }
}
