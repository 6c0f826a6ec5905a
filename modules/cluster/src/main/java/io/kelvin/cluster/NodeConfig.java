package io.kelvin.cluster;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.transport.CertificateCheck;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.LoopbackGuard;
import io.kelvin.transport.NettyTransport;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;

/**
 * The configuration of one node: the cluster's, and the {@code node.*} keys.
 *
 * @param host the name or address that other nodes and clients use
 * @param rack the label of the host's rack, or an empty string
 * @param port the transport's port; 0 selects a free one, as it does for {@code httpPort}
 * @param memoryBudgetBytes a compute node's budget for accumulators and buffers
 * @param cacheBytes the limit on the tile data that a compute node keeps for later queries
 * @param stateBytes the limit on the kept states of earlier queries on its disk
 * @param loopCoreNumber which of the process's cores, from 1, runs its event loops; 0 for any
 * @param warmupTimeout the longest time that a compute process spends compiling its code before it
 *     joins the cluster
 * @param isMissingMembersAllowed lets a restarted coordinator vote although a peer is absent, which
 *     can lose commits if its disk is older than it was
 */
public record NodeConfig(
    ClusterConfig cluster,
    String nodeId,
    NodeRole role,
    Path dataDirectory,
    String host,
    String rack,
    String bindHost,
    int port,
    int httpPort,
    long memoryBudgetBytes,
    long cacheBytes,
    long stateBytes,
    int coreCount,
    int loopCoreNumber,
    Duration warmupTimeout,
    boolean isMissingMembersAllowed) {

  private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final long MIN_MEMORY_BYTES = 8 << 20;
  private static final long DEFAULT_MEMORY_BYTES = 256 << 20;
  private static final int MAX_PORT = 65_535;
  private static final long DEFAULT_WARMUP_SECONDS = 60;

  /**
   * Smaller nodes exist to run by the hundred on one machine, whose start a warm-up would delay.
   */
  private static final long MIN_WARMUP_MEMORY_BYTES = 64 << 20;

  /** Returns a test of whether peers reject this node's certificate at a time in epoch millis. */
  public LongPredicate createCertificateCheck() {
    boolean isBetweenNodes = cluster.isTlsBetweenNodes();
    if (cluster.tls() == null || (role == NodeRole.NODE_ROLE_STORAGE && !isBetweenNodes)) {
      return _ -> false;
    }
    CertificateCheck check =
        new CertificateCheck(cluster.tls(), isBetweenNodes ? getAdvertisedHost() : null);
    // The first handshake loads classes, which would stall an event loop.
    check.hasFault(System.currentTimeMillis());
    return check::hasFault;
  }

  /** Returns the options of a transport on this node's host; {@code listenPort} 0 is any port. */
  public NettyTransport.Options createTransportOptions(
      int listenPort, long inboundBytes, int maxRequestBytes) {
    return new NettyTransport.Options(
        new HostPort(bindHost, listenPort),
        host,
        cluster.secret(),
        cluster.isTlsBetweenNodes() ? cluster.tls() : null,
        cluster.isClearTextAllowed(),
        inboundBytes,
        maxRequestBytes);
  }

  /** Returns the name by which peers call this node. */
  String getAdvertisedHost() {
    return role == NodeRole.NODE_ROLE_COORDINATOR
        ? HostPort.parse(findCoordinator(cluster, nodeId).address()).host()
        : host;
  }

  /**
   * Reads a properties file, then applies {@code overrides}, each of the form {@code key=value}.
   * Relative paths start at the file's directory.
   */
  public static NodeConfig load(Path file, List<String> overrides) {
    Map<String, String> values = ConfigValues.readProperties(file);
    for (String override : overrides) {
      String[] fields = override.split("=", 2);
      if (fields.length < 2) {
        throw ConfigValues.createError("expected key=value, got " + Json.describe(override));
      }
      values.put(fields[0], fields[1]);
    }
    return parse(values, file.toAbsolutePath().resolveSibling(""));
  }

  public static NodeConfig parse(Map<String, String> properties, Path baseDirectory) {
    ConfigValues values = new ConfigValues(properties, baseDirectory);
    ClusterConfig cluster = ClusterConfig.read(values);
    String nodeId = values.getString("node.id");
    if (!NODE_ID.matcher(nodeId).matches()) {
      throw ConfigValues.createError(
          "node.id must match " + NODE_ID + ", got " + Json.describe(nodeId));
    }
    NodeRole role = parseRole(values.getString("node.role"));
    HostPort address = new HostPort("127.0.0.1", 0);
    int httpPort = 0;
    if (role == NodeRole.NODE_ROLE_COORDINATOR) {
      ClusterConfig.Coordinator self = findCoordinator(cluster, nodeId);
      address = HostPort.parse(self.address());
      httpPort = self.httpPort();
    }
    String host = values.getString("node.host", address.host());
    String rack = values.getString("node.rack", "");
    if (!rack.isEmpty() && !NODE_ID.matcher(rack).matches()) {
      throw ConfigValues.createError(
          "node.rack must match " + NODE_ID + ", got " + Json.describe(rack));
    }
    long memoryBytes =
        values.getNumber("node.memory", DEFAULT_MEMORY_BYTES, MIN_MEMORY_BYTES, Long.MAX_VALUE);
    long warmupSeconds = memoryBytes < MIN_WARMUP_MEMORY_BYTES ? 0 : DEFAULT_WARMUP_SECONDS;
    long cacheBytes = values.getNumber("node.cache_bytes", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    NodeConfig config =
        new NodeConfig(
            cluster,
            nodeId,
            role,
            values.getPath("node.data_directory"),
            host,
            rack,
            values.getString("node.bind_host", host),
            (int) values.getNumber("node.port", address.port(), 0, MAX_PORT),
            (int) values.getNumber("node.http_port", httpPort, 0, MAX_PORT),
            memoryBytes,
            cacheBytes,
            values.getNumber(
                "node.state_bytes", Math.min(cacheBytes / 16, memoryBytes) * 4, 0, Long.MAX_VALUE),
            (int)
                values.getNumber(
                    "node.core_count", Runtime.getRuntime().availableProcessors(), 1, 4096),
            // Saves a tenth of the loops' time (journal/transport.md). It is off by default,
            // because each node of a host needs another core, and one core limits a large node.
            (int) values.getNumber("node.loop_core", 0, 0, LoopAffinity.MAX_CORE_COUNT),
            Duration.ofSeconds(values.getNumber("node.warmup_seconds", warmupSeconds, 0, 120)),
            values.getBoolean("node.allow_missing_members"));
    values.rejectUnknownKeys();
    config.checkAddresses();
    return config;
  }

  private static NodeRole parseRole(String text) {
    return switch (text) {
      case "coordinator" -> NodeRole.NODE_ROLE_COORDINATOR;
      case "storage" -> NodeRole.NODE_ROLE_STORAGE;
      case "compute" -> NodeRole.NODE_ROLE_COMPUTE;
      default ->
          throw ConfigValues.createError(
              "node.role must be coordinator, storage or compute, got " + Json.describe(text));
    };
  }

  private static ClusterConfig.Coordinator findCoordinator(ClusterConfig cluster, String nodeId) {
    return cluster.coordinators().stream()
        .filter(coordinator -> coordinator.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                ConfigValues.createError(
                    "the configuration lacks coordinator." + nodeId + ".address"));
  }

  private void checkAddresses() {
    if (host.equals("0.0.0.0") || host.equals("::")) {
      throw ConfigValues.createError(
          "node.host must be an address that other nodes can reach, got %s; see node.bind_host"
              .formatted(host));
    }
    boolean hasPlainHttp = role != NodeRole.NODE_ROLE_STORAGE && cluster.tls() == null;
    if (hasPlainHttp && !cluster.isInsecureHttpAllowed() && !isLoopback(bindHost)) {
      throw ConfigValues.createError(
          "HTTP on the non-loopback address "
              + bindHost
              + " would send tokens in clear text; set tls.certificate_file and tls.key_file, or"
              + " http.allow_insecure=true on a trusted network");
    }
    if (!cluster.isTlsBetweenNodes() && !cluster.isClearTextAllowed() && !isLoopback(bindHost)) {
      throw ConfigValues.createError(LoopbackGuard.describeRefusal(bindHost));
    }
  }

  /** Returns whether other nodes reach this one through the loopback interface. */
  public boolean hasLoopbackHost() {
    return isLoopback(host);
  }

  private static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException _) {
      // The failure can be transient, and a supervisor does not restart after INVALID_INPUT.
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, "cannot resolve the node's host " + Json.describe(host));
    }
  }
}
