package io.kelvin.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.StringJoiner;

/** The resources that this process may use, within its CPU affinity and its control group. */
public record Machine(int coreCount, long memoryBytes, long maxThreadCount) {
  private static final int MAX_COMPUTE_NODES_PER_CORE = 4;
  private static final int MAX_WARMED_NODES_PER_CORE = 2;
  private static final int MAX_CORES_PER_LOOP_CORE = 3;
  private static final long MIN_OPTIMIZED_MEMORY_BYTES = 64 * ByteSize.MIB;

  public static Machine detect() {
    return new Machine(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Math.min(
            readKernelNumber("kernel/pid_max").orElse(Long.MAX_VALUE),
            readKernelNumber("kernel/threads-max").orElse(Long.MAX_VALUE)));
  }

  /** Returns the first number of a Linux kernel parameter. */
  static OptionalLong readKernelNumber(String name) {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/sys", name))) {
      return OptionalLong.of(Long.parseLong(String.valueOf(reader.readLine()).split("\\s", 2)[0]));
    } catch (IOException | NumberFormatException unavailable) {
      return OptionalLong.empty();
    }
  }

  /** Refuses a cluster whose nodes could together exhaust the memory or the process ids. */
  void checkCapacity(ClusterLayout layout) {
    long neededBytes = 0;
    long threadCount = 0;
    StringJoiner details = new StringJoiner(", ");
    for (Role role : Role.values()) {
      int count = layout.getNodes(role).size();
      JvmSizing sizing = getSizing(layout, role);
      neededBytes += count * sizing.estimateResidentBytes();
      threadCount += (long) count * sizing.estimateThreadCount();
      details.add(
          count + " " + role.getName() + " x " + ByteSize.format(sizing.estimateResidentBytes()));
    }
    if (neededBytes > memoryBytes) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the cluster needs %s of memory (%s), but this machine has %s; use fewer nodes or a smaller --compute-memory"
              .formatted(ByteSize.format(neededBytes), details, ByteSize.format(memoryBytes)));
    }
    if (threadCount > maxThreadCount) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the cluster needs %d threads, but kernel.pid_max and kernel.threads-max allow %d"
              .formatted(threadCount, maxThreadCount));
    }
  }

  /** Returns how many sessions the compute nodes share, or 0 if each has its own. */
  int getSharedSessionCount(ClusterLayout layout) {
    return isOversubscribed(layout) ? Math.ceilDiv(coreCount, 2) : 0;
  }

  /**
   * Returns options that delay the optimizing compiler of many small compute nodes. Each would
   * spend seconds in it, on code that it runs too little to gain them back; see journal/scaling.md.
   */
  List<String> getCompilerOptions(ClusterLayout layout) {
    return isOversubscribed(layout) && layout.computeMemoryBytes() < MIN_OPTIMIZED_MEMORY_BYTES
        ? List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-AOTReplayTraining",
            "-XX:Tier4InvocationThreshold=200000",
            "-XX:Tier4MinInvocationThreshold=24000",
            "-XX:Tier4CompileThreshold=600000",
            "-XX:Tier4BackEdgeThreshold=1600000")
        : List.of();
  }

  /** Returns the configuration keys that follow from a node's share of the cores. */
  List<String> getNodeSettings(ClusterLayout layout, ClusterLayout.Node node) {
    if (node.role() != Role.COMPUTE) {
      return List.of();
    }
    int nodeCoreCount = getSizing(layout, Role.COMPUTE).coreCount();
    if (nodeCoreCount > 1 && nodeCoreCount <= MAX_CORES_PER_LOOP_CORE) {
      int index = layout.getNodes(Role.COMPUTE).indexOf(node);
      return List.of("node.loop_core=" + (index * nodeCoreCount + 1));
    }
    // Nodes with less of a core could not finish their warm-up anyway.
    return layout.getNodes(Role.COMPUTE).size() > MAX_WARMED_NODES_PER_CORE * coreCount
            && layout.computeMemoryBytes() >= MIN_OPTIMIZED_MEMORY_BYTES
            && !layout.settings().containsKey("node.warmup_seconds")
        ? List.of("node.warmup_seconds=8")
        : List.of();
  }

  private boolean isOversubscribed(ClusterLayout layout) {
    return layout.getNodes(Role.COMPUTE).size() > MAX_COMPUTE_NODES_PER_CORE * coreCount;
  }

  /**
   * Returns whether compute nodes should touch their heaps as they start. Otherwise the page faults
   * fall in the collector's pauses during the first queries; see journal/jit-warm-up.md.
   */
  boolean canTouchComputeHeaps(ClusterLayout layout) {
    return !isOversubscribed(layout)
        && layout.getNodes(Role.COMPUTE).size() * layout.computeMemoryBytes() <= memoryBytes / 8;
  }

  /** The compute nodes divide the cores among them. */
  JvmSizing getSizing(ClusterLayout layout, Role role) {
    return role == Role.COMPUTE
        ? new JvmSizing(
            role,
            layout.computeMemoryBytes(),
            Math.ceilDiv(coreCount, Math.max(1, layout.getNodes(role).size())))
        : new JvmSizing(role, layout.coordinatorMemoryBytes(), coreCount);
  }
}
