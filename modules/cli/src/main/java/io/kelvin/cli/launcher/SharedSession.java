package io.kelvin.cli.launcher;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ShellWords;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/**
 * A detached shell that starts processes at low priority, all in its own session.
 *
 * <p>Linux divides the CPU among sessions first (autogroups), and applies nice values only within
 * one. Hundreds of busy compute nodes with a session each would leave the coordinators too little
 * CPU to keep a leader. See journal/scaling.md.
 */
final class SharedSession implements AutoCloseable {
  private final BufferedWriter commands;
  private final BufferedReader processIds;

  /** {@code shell} runs {@code sh}, in the processes' directory and with their environment. */
  SharedSession(ProcessBuilder shell) throws IOException {
    Process process = shell.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    commands = process.outputWriter(StandardCharsets.UTF_8);
    processIds = process.inputReader(StandardCharsets.UTF_8);
  }

  ProcessHandle startProcess(List<String> command, Path logFile) throws IOException {
    commands.write(
        "nice -n 15 %s </dev/null >>%s 2>&1 & echo $!\n"
            .formatted(ShellWords.join(command), ShellWords.quote(logFile.toString())));
    commands.flush();
    String processId = processIds.readLine();
    if (processId == null) {
      throw new IOException("the shell that starts the nodes has exited");
    }
    return ProcessHandle.of(Long.parseLong(processId))
        .orElseThrow(
            () -> new KelvinException(ErrorCode.INTERNAL, "a node exited at once; see " + logFile));
  }

  /** Ends the shell. Its processes keep running. */
  @Override
  public void close() throws IOException {
    commands.close();
    processIds.close();
  }
}
