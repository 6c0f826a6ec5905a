package io.kelvin.storage;

import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import io.kelvin.transport.TlsFiles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;

/**
 * Measures the CPU time of READ_BLOBS over loopback, for random ranges of files in the page cache.
 *
 * <p>Arguments: {@code DIRECTORY MEAN_RANGE_BYTES REQUEST_BYTES [CERTIFICATE_FILE KEY_FILE]}.
 */
final class ReadBenchmark {
  private static final int FILE_COUNT = 400;
  private static final int FILE_LENGTH = 2 << 20;
  private static final int MAX_READS_IN_FLIGHT = 8;
  private static final long ROUND_NANOS = 1_500_000_000;
  private static final int ROUND_COUNT = 4;

  private ReadBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    int rangeBytes = Integer.parseInt(arguments[1]);
    int requestBytes = Integer.parseInt(arguments[2]);
    TlsFiles tls =
        arguments.length < 5
            ? null
            : new TlsFiles(Path.of(arguments[3]), Path.of(arguments[4]), Path.of(arguments[3]));
    try (TestNode server = new TestNode(directory.resolve("server"), Long.MAX_VALUE, tls);
        TestNode client = new TestNode(directory.resolve("client"), Long.MAX_VALUE, tls)) {
      createFiles(server.store);
      for (int round = 0; round < ROUND_COUNT; round++) {
        long startCpuNanos = measureNetworkCpuNanos();
        long byteCount = runRound(client, server.getAddress(), rangeBytes, requestBytes);
        double cpuNanos = (double) (measureNetworkCpuNanos() - startCpuNanos);
        // The first round compiles the code.
        if (round > 0) {
          System.out.printf(
              "%.3f ns/B (%.1f GB/s)  ", cpuNanos / byteCount, (double) byteCount / ROUND_NANOS);
        }
      }
      System.out.println();
    }
  }

  private static void createFiles(BlobStore store) {
    byte[] contents = TestNode.createBytes(FILE_LENGTH, 1);
    for (int id = 0; id < FILE_COUNT; id++) {
      BlobKey key = new BlobKey(BlobKind.BLOB_KIND_TILE, id, 0);
      if (store.getInfo(key) == null) {
        try (BlobStore.Draft draft = store.createDraft(FILE_LENGTH)) {
          draft.write(0, ByteBuffer.wrap(contents));
          draft.publish(key, TestNode.computeChecksum(contents), true);
        }
      }
    }
  }

  private static long runRound(TestNode client, String address, int rangeBytes, int requestBytes)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom();
    Semaphore readPermits = new Semaphore(MAX_READS_IN_FLIGHT);
    long byteCount = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < ROUND_NANOS; ) {
      ReadBlobsRequest.Builder request =
          ReadBlobsRequest.newBuilder().setKind(BlobKind.BLOB_KIND_TILE);
      for (long end = byteCount + requestBytes; byteCount < end; ) {
        int length = random.nextInt(rangeBytes / 2, rangeBytes * 3 / 2);
        request.addIds(random.nextInt(FILE_COUNT));
        request.addOffsets(random.nextInt(FILE_LENGTH - length)).addLengths(length);
        byteCount += length;
      }
      readPermits.acquire();
      client
          .transport
          .exchange(address, BlobMethods.READ_BLOBS, Envelope.of(request.build()), 10_000)
          .thenAcceptAsync(
              response -> {
                // Like a task, read the bytes on another thread.
                try (Payload payload = response.payload()) {
                  new CRC32C().update(payload.getBuffer());
                }
                readPermits.release();
              },
              client.loop);
    }
    readPermits.acquire(MAX_READS_IN_FLIGHT);
    return byteCount;
  }

  /** Returns the user and kernel time of the sender's and the receiver's network threads. */
  private static long measureNetworkCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("bulk-io"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
