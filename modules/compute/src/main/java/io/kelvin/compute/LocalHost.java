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
final class LocalHost implements CapacityProbe.Host {
  private static final Path INTERFACE_COUNTERS = Path.of("/proc/net/dev");

  private final Executor threads;
  private final boolean isLoopback;
  private final TrafficCounter receivedBytes = new TrafficCounter(0);
  private final TrafficCounter sentBytes = new TrafficCounter(8);

  /** Loopback traffic counts only if {@code isLoopback}: the node's own address is on it. */
  LocalHost(Executor threads, boolean isLoopback) {
    this.threads = threads;
    this.isLoopback = isLoopback;
  }

  @Override
  public CapacityProbe.Usage readUsage() {
    List<String> lines =
        readInterfaceCounters().stream()
            .filter(line -> isLoopback || !line.strip().startsWith("lo:"))
            .toList();
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new CapacityProbe.Usage(
        system.getProcessCpuTime(), receivedBytes.addSample(lines), sentBytes.addSample(lines));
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
