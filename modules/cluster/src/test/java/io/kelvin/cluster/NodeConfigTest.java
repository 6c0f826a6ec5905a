package io.kelvin.cluster;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String SECRET = "the secret of the test cluster";
  private static final String FILE_TEXT =
      """
      secret_file = secret
      coordinator.b.address = [::1]:7002
      coordinator.b.http_port = 8002
      coordinator.a.address = 127.0.0.1:7001
      coordinator.a.http_port = 8001
      node.id = n1
      node.role = compute
      node.data_directory = data
      """;

  @TempDir Path directory;

  @Test
  void readsDefaultsAndOverrides() throws IOException {
    NodeConfig config = load(FILE_TEXT, "node.memory=2GiB", "replica_count=3");
    assertEquals(
        List.of("127.0.0.1:7001", "[::1]:7002"), config.cluster().getCoordinatorAddresses());
    assertEquals("127.0.0.1", config.bindHost());
    assertEquals(0, config.port());
    assertEquals(2L << 30, config.memoryBudgetBytes());
    assertEquals(3, config.cluster().get(Setting.REPLICA_COUNT));
    assertEquals(directory.resolve("data"), config.dataDirectory());
    assertFalse(config.toString().contains(SECRET));
    NodeConfig coordinator = load(FILE_TEXT, "node.id=a", "node.role=coordinator");
    assertEquals(List.of(7001, 8001), List.of(coordinator.port(), coordinator.httpPort()));
  }

  @Test
  void advertisedHostOfACoordinatorIgnoresNodeHost() throws IOException {
    String text = FILE_TEXT + "node.host = 127.0.0.2\n";
    assertEquals("127.0.0.2", load(text).getAdvertisedHost());
    assertEquals("127.0.0.1", load(text, "node.id=a", "node.role=coordinator").getAdvertisedHost());
  }

  @Test
  void reportsUnresolvedHostWithRestartableExitStatus() {
    // An address on an absent interface fails to resolve without a DNS query.
    KelvinException failure =
        assertThrows(KelvinException.class, () -> load(FILE_TEXT, "node.host=fe80::1%absent0"));
    assertTrue(String.valueOf(failure.getMessage()).contains("cannot resolve"));
    assertEquals(1, failure.getCode().getExitStatus());
  }

  @Test
  void ignoresByteOrderMarksLineEndingsAndTrailingSpaces() throws IOException {
    NodeConfig config = load("\uFEFF" + FILE_TEXT.replace("\n", " \r\n"));
    assertEquals(load(FILE_TEXT).cluster().coordinators(), config.cluster().coordinators());
    assertArrayEquals(new Secret(SECRET).sign("test"), config.cluster().secret().sign("test"));
  }

  @ParameterizedTest
  @CsvSource({
    "replica_count=1, replica_count must be an integer from 2",
    "replica_cuont=3, unknown configuration key \"replica_cuont\"",
    "node.memory=lots, node.memory must be an integer",
    "node.memory=9999999999TiB, node.memory must be an integer",
    "node.id=../up, node.id must match",
    "node.rack=row 3, node.rack must match",
    "node.role=leader, node.role must be",
    "node.role=coordinator, lacks coordinator.n1.address",
    "coordinator.c.address=127.0.0.1, expected host:port",
    "coordinator.c.address=127.0.0.1:7003, coordinator.c.http_port must be",
    "node.bind_host=0.0.0.0, would send tokens in clear text",
    "node.host=0.0.0.0, node.host must be an address that other nodes can reach",
    "tls.between_nodes=true, lacks tls.certificate_file",
    "secret_file=absent, cannot read secret_file",
    "nonsense, expected key=value"
  })
  void namesTheInvalidSetting(String override, String expectedText) {
    KelvinException error = assertThrows(KelvinException.class, () -> load(FILE_TEXT, override));
    assertEquals(ErrorCode.INVALID_INPUT, error.getCode());
    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }

  @Test
  void trustFileTurnsOnTlsBetweenNodes() throws IOException {
    String text = FILE_TEXT + "tls.certificate_file=a\ntls.key_file=b\n";
    assertFalse(load(text).cluster().isTlsBetweenNodes());
    assertTrue(load(text, "tls.trust_file=c").cluster().isTlsBetweenNodes());
    assertFalse(
        load(text, "tls.trust_file=c", "tls.between_nodes=false").cluster().isTlsBetweenNodes());
  }

  @Test
  void refusesARepeatedKey() {
    KelvinException error =
        assertThrows(KelvinException.class, () -> load(FILE_TEXT + "node.id=n2"));
    assertTrue(error.getMessage().contains("node.id appears twice"), error.getMessage());
  }

  @Test
  void allowsPlainHttpOnAnyAddressOnlyOnRequest() throws IOException {
    assertEquals(
        "0.0.0.0",
        load(
                FILE_TEXT,
                "node.bind_host=0.0.0.0",
                "http.allow_insecure=true",
                "tls.between_nodes=false")
            .bindHost());
  }

  @ParameterizedTest
  @CsvSource({"n1, storage", "n1, compute", "a, coordinator"})
  void refusesClearTextBetweenNodesOffLoopbackWithoutOptIn(String nodeId, String role)
      throws IOException {
    String text = FILE_TEXT + "tls.certificate_file=a\ntls.key_file=b\nnode.bind_host=0.0.0.0\n";
    String idKey = "node.id=" + nodeId;
    String roleKey = "node.role=" + role;
    KelvinException error = assertThrows(KelvinException.class, () -> load(text, idKey, roleKey));
    assertEquals(ErrorCode.INVALID_INPUT, error.getCode());
    assertTrue(error.getMessage().contains("tls.between_nodes=false"), error.getMessage());
    assertTrue(
        load(text, idKey, roleKey, "tls.between_nodes=false").cluster().isClearTextAllowed());
    assertFalse(load(text, idKey, roleKey, "tls.trust_file=c").cluster().isClearTextAllowed());
  }

  private NodeConfig load(String text, String... overrides) throws IOException {
    Files.writeString(directory.resolve("secret"), "\uFEFF" + SECRET + "\r\n");
    return NodeConfig.load(
        Files.writeString(directory.resolve("cluster.properties"), text), List.of(overrides));
  }
}
