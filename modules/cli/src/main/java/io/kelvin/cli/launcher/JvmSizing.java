package io.kelvin.cli.launcher;

import static io.kelvin.cli.console.ByteSize.MIB;

import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.MemoryBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The JVM options of a node. journal/jvm-sizing.md has the measurements behind them.
 *
 * <p>A storage node stays within 128 MiB of resident memory plus its read buffers, and a compute
 * node within its budget plus 200 MiB, and 4 MiB for each core after the first.
 *
 * @param memoryBytes a compute node's budget or a coordinator's largest heap; unused for storage
 * @param coreCount the cores that the node may use
 */
public record JvmSizing(Role role, long memoryBytes, int coreCount) {
  public static final long DEFAULT_COORDINATOR_BYTES = CoordinatorMemory.DEFAULT_HEAP_BYTES;

  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final int MAX_COORDINATOR_CORE_COUNT = 4;

  /**
   * Heap beyond the budget, for garbage, plans, connections and the JDK. It is small because the
   * collector fills the whole heap with garbage before its first full collection.
   */
  private static final long COMPUTE_BASE_HEAP_BYTES = 24 * MIB;

  /** Heap for the decoders, scanners and work space of each core after the first. */
  private static final long COMPUTE_CORE_HEAP_BYTES = 4 * MIB;

  /** Beyond this budget, a full collection on one thread would pause a node for too long. */
  private static final long MAX_SERIAL_GC_BYTES = 2048 * MIB;

  public List<String> getOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+UnlockDiagnosticVMOptions",
                // JDK 25 miscompiles with it; see journal/bugs/bug-K700. bin/kelvin has this too.
                "-XX:-ReduceAllocationMerges",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:ActiveProcessorCount=" + getActiveCoreCount()));
    options.addAll(
        switch (role) {
          // A coordinator sizes accumulators with the classes that implement them.
          case COORDINATOR ->
              List.of(
                  "--add-modules=jdk.incubator.vector",
                  "-XX:+UseG1GC",
                  // Commits are too rare to reach the usual thresholds; see
                  // journal/raft-latency.md.
                  "-XX:CompileThresholdScaling=0.05",
                  // Only a large catalog repays the optimizing compiler's time.
                  "-XX:TieredStopAtLevel=" + (memoryBytes > DEFAULT_COORDINATOR_BYTES ? 4 : 1),
                  "-Xms64m",
                  "-Xmx" + formatSize(memoryBytes));
          case STORAGE ->
              List.of(
                  "-XX:+UseSerialGC",
                  "-Xms12m",
                  "-Xmn4m",
                  // The collector lets garbage fill all of it.
                  "-Xmx30m",
                  // Smaller compilations keep the node within its memory.
                  "-XX:MaxInlineLevel=3",
                  "-XX:MaxDirectMemorySize=48m");
          case COMPUTE -> getComputeOptions();
        });
    if (role != Role.COORDINATOR) {
      options.addAll(getCompilerOptions());
    }
    return options;
  }

  /**
   * Returns further options for a cluster with TLS. Only the optimizing compiler uses the
   * processor's AES-GCM instructions, so a node that has it off gets it for the ciphers alone.
   */
  public List<String> getTlsOptions() {
    Path directives = Installation.getConfFile("tls-directives.json");
    if (directives == null || !getOptions().contains("-XX:TieredStopAtLevel=1")) {
      return List.of();
    }
    return List.of("-XX:TieredStopAtLevel=4", "-XX:CompilerDirectivesFile=" + directives);
  }

  /** Returns the resident memory to plan for when many nodes share a machine. */
  long estimateResidentBytes() {
    return switch (role) {
      case COORDINATOR -> memoryBytes / 8 + 200 * MIB;
      case STORAGE -> 56 * MIB;
      case COMPUTE ->
          memoryBytes + getCoreHeapBytes() + Math.min(memoryBytes / 4 + 112 * MIB, 200 * MIB);
    };
  }

  int estimateThreadCount() {
    return role == Role.COORDINATOR ? 100 : 20 + 2 * getActiveCoreCount();
  }

  private int getActiveCoreCount() {
    return switch (role) {
      case COORDINATOR -> Math.min(coreCount, MAX_COORDINATOR_CORE_COUNT);
      case STORAGE -> 1;
      case COMPUTE -> coreCount;
    };
  }

  private long getCoreHeapBytes() {
    return (coreCount - 1) * COMPUTE_CORE_HEAP_BYTES;
  }

  private List<String> getComputeOptions() {
    MemoryBudget budget = new MemoryBudget(memoryBytes);
    long budgetHeapBytes =
        budget.getAccumulatorBytes()
            + budget.getBufferBytes() * 3 / 4
            + budget.getExtraCacheMemoryBytes();
    // A collection costs the same at any size, but a small node has no memory to spare.
    long maxYoungBytes = Math.clamp(memoryBytes / 8, 32 * MIB, 128 * MIB);
    long youngBytes = Math.clamp(memoryBytes / 4, 8 * MIB, maxYoungBytes);
    // One survivor space is always empty.
    long survivorBytes = Math.min(youngBytes / 4, 16 * MIB);
    String heapSize =
        formatSize(budgetHeapBytes + survivorBytes + COMPUTE_BASE_HEAP_BYTES + getCoreHeapBytes());
    List<String> options =
        new ArrayList<>(
            List.of(
                "--add-modules=jdk.incubator.vector",
                memoryBytes > MAX_SERIAL_GC_BYTES ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
                "-Xmn" + formatSize(youngBytes),
                "-Xms" + heapSize,
                "-Xmx" + heapSize,
                "-XX:MaxDirectMemorySize=" + formatSize(budget.getBufferBytes() * 3 + 24 * MIB)));
    if (IS_LINUX && memoryBytes >= 256 * MIB) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  /**
   * Ends the profiling of all code early, and compiles each kernel by itself; see
   * journal/jit-warm-up.md. A storage node's kernels are TLS, hashing and bucket selection.
   */
  private static List<String> getCompilerOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                // Keeps compiled code however long it is unused, such as overnight.
                "-XX:NmethodSweepActivity=0",
                "-XX:FreqInlineSize=100",
                "-XX:-UseProfiledLoopPredicate",
                // Optimized code then reuses the memory of the profiling code that it replaces.
                "-XX:-SegmentedCodeCache",
                // By default, a queued method that is not called for 50 ms loses its turn.
                "-XX:TieredCompileTaskTimeout=60000",
                "-XX:Tier3BackEdgeThreshold=6000",
                "-XX:Tier3InvokeNotifyFreqLog=7",
                "-XX:Tier4InvocationThreshold=500",
                "-XX:Tier4MinInvocationThreshold=60",
                "-XX:Tier4CompileThreshold=1500",
                "-XX:Tier4BackEdgeThreshold=200000"));
    if (IS_LINUX) {
      // The compiler frees tens of MiB, which glibc would otherwise keep.
      options.add("-XX:TrimNativeHeapInterval=5000");
    }
    // The directives reserve the optimizing compiler for code that runs per reading, byte or tile.
    // All else is too rarely run to repay it, and would delay the kernels in its queue.
    Path directives = Installation.getConfFile("compiler-directives.json");
    if (directives != null) {
      options.add("-XX:CompilerDirectivesFile=" + directives);
    }
    return options;
  }

  private static String formatSize(long bytes) {
    return Math.ceilDiv(bytes, MIB) + "m";
  }
}
