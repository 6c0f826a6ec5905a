package io.kelvin.compute;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The CPU time of this process, and the traffic of its network namespace. The kernel's counters
 * include uploads and downloads, and exclude the bytes that wait in a socket.
 */
record LocalHost(Executor threads) implements CapacityProbe.Host {
  private static final Path INTERFACE_COUNTERS = Path.of("/proc/net/dev");
  private static final int SENT_BYTES_COLUMN = 8;

  @Override
  public CapacityProbe.Usage readUsage() {
    long receivedBytes = 0;
    long sentBytes = 0;
    for (String line : readInterfaceCounters()) {
      if (line.contains(":")) {
        String[] columns = line.substring(line.lastIndexOf(':') + 1).strip().split(" +", -1);
        receivedBytes += Long.parseLong(columns[0]);
        sentBytes += Long.parseLong(columns[SENT_BYTES_COLUMN]);
      }
    }
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new CapacityProbe.Usage(system.getProcessCpuTime(), receivedBytes, sentBytes);
  }

  @Override
  public void consumeCpu(CompletableFuture<?> end) {
    threads.execute(
        () -> {
          while (!end.isDone() && !Thread.currentThread().isInterrupted()) {
            Thread.onSpinWait();
          }
        });
  }

  /** Without the file every node measures a rate of 0, so none is slower than its peers. */
  private static List<String> readInterfaceCounters() {
    try {
      return Files.readAllLines(INTERFACE_COUNTERS);
    } catch (IOException _) {
      return List.of();
    }
  }
}
