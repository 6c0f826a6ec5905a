package io.kelvin.cli.launcher;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SharedSessionTest {
  @Test
  @Timeout(60)
  void processOutlivesTheShellAndGetsItsArgumentsVerbatim(@TempDir Path directory)
      throws Exception {
    String argument = "it's a \"path\" with $HOME; and\na line break";
    Path logFile = Files.createFile(directory.resolve("node's log"));
    ProcessHandle process;
    try (var session = new SharedSession(new ProcessBuilder("sh"))) {
      process =
          session.startProcess(
              List.of("sh", "-c", "printf %s \"$0\"; exec sleep 60", argument), logFile);
    }
    try {
      while (Files.size(logFile) == 0) {
        NodeProcesses.sleepBriefly();
      }
      assertEquals(argument, Files.readString(logFile));
      assertFalse(NodeProcesses.hasExited(process));
    } finally {
      NodeProcesses.stopProcesses(List.of(process));
    }
  }
}
