package io.kelvin.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeMainTest {
  private static final String SECRET = "the secret of the test cluster";

  @TempDir Path directory;

  @Test
  void runsOneRoleOnALockedDirectoryUntilItIsTerminated() throws Exception {
    try (ServerSocket coordinator = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"))) {
      Files.writeString(directory.resolve("secret"), SECRET);
      Files.writeString(
          directory.resolve("cluster.properties"),
          """
          secret_file=secret
          coordinator.c.address=127.0.0.1:%1$d
          coordinator.c.http_port=%1$d
          node.id=s1
          node.data_directory=data
          """
              .formatted(coordinator.getLocalPort()));
      Process node = startNode("node.role=storage");
      try {
        // The first heartbeat shows that the node has started.
        coordinator.accept().close();
        assertRefused("node.role=storage", "is in use by a running node");
        assertRefused("node.role=observer", "node.role must be");
        node.toHandle().destroy();
        String output = readOutput(node);
        assertFalse(output.contains("ERROR") || output.contains(SECRET), output);
        String classes = Files.readString(directory.resolve("classes-" + node.pid()));
        assertTrue(classes.contains("io.kelvin.storage.StorageNode"));
        assertFalse(classes.contains("io.kelvin.compute") || classes.contains("io.kelvin.coord"));
      } finally {
        node.destroyForcibly();
      }
    }
  }

  private void assertRefused(String override, String expectedText) throws Exception {
    Process process = startNode(override);
    String output = readOutput(process);
    assertEquals(2, process.waitFor(), output);
    assertTrue(output.contains(expectedText), output);
  }

  private Process startNode(String override) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xlog:class+load:file=classes-%p",
            "-cp",
            System.getProperty("java.class.path"),
            NodeMain.class.getName(),
            "cluster.properties",
            override)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .start();
  }

  private static String readOutput(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
