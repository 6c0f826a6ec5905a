package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.transport.Envelope;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskTest {
  /** Opening a FIFO for writing blocks until it has a reader, as any write does on a hung disk. */
  @Test
  void nodeIsUnhealthyWhileItsDiskCompletesNoWrite(@TempDir Path directory) throws Exception {
    try (RelayCluster cluster = new RelayCluster(directory)) {
      CountDownLatch slowDiskReport = new CountDownLatch(1);
      cluster.leader.register(
          LeaderMethods.HEARTBEAT,
          request -> {
            if (request.message().getIsDiskSlow()) {
              slowDiskReport.countDown();
            }
            return CompletableFuture.completedFuture(
                Envelope.of(
                    HeartbeatResponse.newBuilder().setIsLive(true).setIntervalMillis(100).build()));
          });
      waitForHealthStatus(cluster, 200);

      Path fifo = directory.resolve("fifo");
      Path probe = cluster.compute.getConfig().dataDirectory().resolve("kelvin-probe");
      assertEquals(0, new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor());
      Files.move(fifo, probe, StandardCopyOption.ATOMIC_MOVE);
      assertTrue(slowDiskReport.await(60, TimeUnit.SECONDS), "no heartbeat has is_disk_slow");
      waitForHealthStatus(cluster, 503);

      try (var _ = new RandomAccessFile(probe.toFile(), "rw")) {
        Files.delete(probe);
        waitForHealthStatus(cluster, 200);
      }
    }
  }

  private static void waitForHealthStatus(RelayCluster cluster, int expectedStatus)
      throws Exception {
    String url = cluster.compute.getInfo().getHttpUrl() + "/health";
    while (cluster.send("GET", url, new byte[0]).statusCode() != expectedStatus) {
      Thread.sleep(50);
    }
  }
}
