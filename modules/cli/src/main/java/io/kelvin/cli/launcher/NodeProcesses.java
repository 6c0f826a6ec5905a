package io.kelvin.cli.launcher;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one local cluster.
 *
 * <p>They are found by their command lines, which name the cluster's configuration file. Unlike a
 * pid file, that cannot miss a node or mistake another process for one.
 */
final class NodeProcesses {
  private static final String ID_PREFIX = "node.id=";
  static final long TERMINATE_TIMEOUT_MILLIS = 5000;
  private static final long KILL_TIMEOUT_MILLIS = 60_000;
  private static final long PORT_TIMEOUT_MILLIS = 2000;
  private static final long POLL_MILLIS = 10;

  /**
   * Detaches a node from the terminal. It replaces itself with the JVM, so the pid is the JVM's.
   */
  private static final List<String> DETACH_COMMAND =
      List.of(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");

  private final ClusterDirectory directory;

  NodeProcesses(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Returns the running or paused processes by node id. */
  Map<String, ProcessHandle> findProcesses() {
    Map<String, ProcessHandle> processes = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
      List<String> overrides = Installation.findOverrides(arguments, directory.getConfigFile());
      if (!overrides.isEmpty() && overrides.getFirst().startsWith(ID_PREFIX)) {
        // A node's child has the same command line until it executes another program.
        processes.merge(
            overrides.getFirst().substring(ID_PREFIX.length()),
            process,
            (first, second) -> second.parent().equals(Optional.of(first)) ? first : second);
      }
    }
    return processes;
  }

  SharedSession openSharedSession() throws IOException {
    return new SharedSession(createDetachedProcess(List.of("/bin/sh")));
  }

  /** Starts a node in {@code session}, or in a session of its own if that is null. */
  ProcessHandle startProcess(
      ClusterLayout.Node node,
      JvmSizing sizing,
      List<String> jvmOptions,
      List<String> settings,
      @Nullable SharedSession session)
      throws IOException {
    // Nodes other than coordinators announce their addresses, so any port will do for them.
    boolean hasPorts = awaitPorts(node);
    if (!hasPorts && node.role() == Role.COORDINATOR) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "another process listens on port %d or %d, which belong to %s"
              .formatted(node.port(), node.getHttpPort(), node.id()));
    }
    List<String> overrides =
        new ArrayList<>(
            List.of(
                ID_PREFIX + node.id(),
                "node.role=" + node.role().getName(),
                "node.data_directory=" + directory.getDataDirectory(node.id()),
                "node.port=" + (hasPorts ? node.port() : 0),
                "node.http_port=" + (hasPorts ? node.getHttpPort() : 0),
                "node.memory=" + sizing.memoryBytes()));
    overrides.addAll(settings);
    List<String> command =
        Installation.createNodeCommand(sizing, jvmOptions, directory.getConfigFile(), overrides);
    Path logFile = directory.getLogFile(node.id());
    return session != null
        ? session.startProcess(command, logFile)
        : createDetachedProcess(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true)
            .start()
            .toHandle();
  }

  private ProcessBuilder createDetachedProcess(List<String> command) {
    var builder =
        new ProcessBuilder(new ArrayList<>(DETACH_COMMAND)).directory(directory.getPath().toFile());
    builder.command().addAll(command);
    builder.environment().remove("KELVIN_TOKEN");
    builder.environment().putAll(Installation.getNodeEnvironment());
    return builder;
  }

  /** Asks the processes to end, kills those that are paused or slow, and waits for all. */
  static void stopProcesses(Collection<ProcessHandle> processes) {
    stopProcesses(processes, TERMINATE_TIMEOUT_MILLIS);
  }

  static void stopProcesses(Collection<ProcessHandle> processes, long terminateTimeoutMillis) {
    // A handle checks the start time of its process, so it never signals a reused pid.
    for (ProcessHandle process : processes) {
      boolean _ = isPaused(process) ? process.destroyForcibly() : process.destroy();
    }
    List<ProcessHandle> remaining = awaitExit(processes, terminateTimeoutMillis);
    remaining.forEach(ProcessHandle::destroyForcibly);
    remaining = awaitExit(remaining, KILL_TIMEOUT_MILLIS);
    if (!remaining.isEmpty()) {
      throw new KelvinException(
          ErrorCode.TIMEOUT, "the processes " + remaining + " have not ended after SIGKILL");
    }
  }

  static boolean isPaused(ProcessHandle process) {
    return readStatus(process).contains("\nState:\tT");
  }

  /** A zombie has ended, although it stays listed until its parent collects it. */
  static boolean hasExited(ProcessHandle process) {
    String status = readStatus(process);
    return !process.isAlive()
        || (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
  }

  static void sleepBriefly() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
  }

  /** A node that was killed a moment ago holds its ports until the kernel has freed its memory. */
  private static boolean awaitPorts(ClusterLayout.Node node) {
    for (long waited = 0; waited < PORT_TIMEOUT_MILLIS; waited += POLL_MILLIS) {
      if (Ports.isFree(node.port()) && Ports.isFree(node.getHttpPort())) {
        return true;
      }
      sleepBriefly();
    }
    return false;
  }

  private static List<ProcessHandle> awaitExit(
      Collection<ProcessHandle> processes, long timeoutMillis) {
    List<ProcessHandle> remaining = new ArrayList<>(processes);
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (!remaining.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      sleepBriefly();
      remaining.removeIf(NodeProcesses::hasExited);
    }
    return remaining;
  }

  /** Returns Linux's status of the process, or nothing on other systems. */
  private static String readStatus(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/status"));
    } catch (IOException unavailable) {
      return "";
    }
  }
}
