package io.kelvin.cluster;

import io.kelvin.transport.HostPort;
import io.kelvin.transport.Secret;
import io.kelvin.transport.TlsFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of the configuration that every host shares.
 *
 * @param coordinators in the order of their ids
 * @param adminTokenFile needed by coordinators only
 * @param tls if present, HTTP uses TLS
 * @param isTlsBetweenNodes keeps data private on the network. On by default if a trust file is set.
 * @param isClearTextAllowed lets nodes call each other without TLS on non-loopback addresses. Only
 *     an explicit {@code tls.between_nodes=false} turns it on, for a trusted network.
 * @param isInsecureHttpAllowed lets HTTP without TLS listen on a non-loopback address. Off by
 *     default because it exposes tokens; turn it on only on a trusted network.
 * @param isBackgroundCompactionEnabled compacts datasets without a request, so that queries read
 *     long runs from few files. Off by default because compaction deletes live files, and has yet
 *     to pass an independent fault test; turn it on where the original files can be ingested again.
 *     See journal/compaction-job.md.
 */
public record ClusterConfig(
    List<Coordinator> coordinators,
    Secret secret,
    @Nullable Path adminTokenFile,
    @Nullable TlsFiles tls,
    boolean isTlsBetweenNodes,
    boolean isClearTextAllowed,
    boolean isInsecureHttpAllowed,
    boolean isBackgroundCompactionEnabled,
    Map<Setting, Long> settings) {

  /**
   * A coordinator's fixed addresses.
   *
   * @param address the host:port of its transport, which also carries Raft
   */
  public record Coordinator(String id, String address, int httpPort, String httpUrl) {}

  private static final String COORDINATOR_PREFIX = "coordinator.";
  private static final String ADDRESS_SUFFIX = ".address";
  private static final int MIN_TOKEN_LENGTH = 16;

  public long get(Setting setting) {
    return settings.getOrDefault(setting, setting.getDefaultValue());
  }

  public List<String> getCoordinatorAddresses() {
    return coordinators.stream().map(Coordinator::address).toList();
  }

  /** Reads the token that has every role. */
  public String readAdminToken() {
    if (adminTokenFile == null) {
      throw ConfigValues.createError("the configuration of a coordinator lacks admin_token_file");
    }
    String token = ConfigValues.readText(adminTokenFile, "admin_token_file").strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw ConfigValues.createError(
          "the token in %s has %d characters; expected at least %d"
              .formatted(adminTokenFile, token.length(), MIN_TOKEN_LENGTH));
    }
    return token;
  }

  static ClusterConfig read(ConfigValues values) {
    Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    for (Setting setting : Setting.values()) {
      settings.put(setting, setting.read(values));
    }
    boolean isTlsExplicit = values.find("tls.between_nodes") != null;
    boolean isTlsBetweenNodes =
        isTlsExplicit
            ? values.getBoolean("tls.between_nodes")
            : values.find("tls.trust_file") != null;
    TlsFiles tls = readTls(values, isTlsBetweenNodes);
    return new ClusterConfig(
        readCoordinators(values, tls == null ? "http://" : "https://"),
        new Secret(ConfigValues.readText(values.getPath("secret_file"), "secret_file").strip()),
        values.find("admin_token_file") == null ? null : values.getPath("admin_token_file"),
        tls,
        isTlsBetweenNodes,
        isTlsExplicit && !isTlsBetweenNodes,
        values.getBoolean("http.allow_insecure"),
        values.find("background_compaction") == null || values.getBoolean("background_compaction"),
        settings);
  }

  private static @Nullable TlsFiles readTls(ConfigValues values, boolean isRequired) {
    String certificate = values.find("tls.certificate_file");
    String key = values.find("tls.key_file");
    String trust = values.find("tls.trust_file");
    if (!isRequired && certificate == null && key == null && trust == null) {
      return null;
    }
    return new TlsFiles(
        values.getPath("tls.certificate_file"),
        values.getPath("tls.key_file"),
        values.getPath(trust == null ? "tls.certificate_file" : "tls.trust_file"));
  }

  private static List<Coordinator> readCoordinators(ConfigValues values, String scheme) {
    List<Coordinator> coordinators = new ArrayList<>();
    for (String key : values.getKeys()) {
      int idEnd = key.length() - ADDRESS_SUFFIX.length();
      if (key.startsWith(COORDINATOR_PREFIX)
          && key.endsWith(ADDRESS_SUFFIX)
          && idEnd > COORDINATOR_PREFIX.length()) {
        String id = key.substring(COORDINATOR_PREFIX.length(), idEnd);
        HostPort address = HostPort.parse(values.getString(key));
        int httpPort = (int) values.getNumber(COORDINATOR_PREFIX + id + ".http_port", 0, 1, 65_535);
        String httpUrl = scheme + new HostPort(address.host(), httpPort);
        coordinators.add(new Coordinator(id, address.toString(), httpPort, httpUrl));
      }
    }
    if (coordinators.isEmpty()) {
      throw ConfigValues.createError("the configuration lacks coordinator.ID.address");
    }
    return List.copyOf(coordinators);
  }
}
