package io.kelvin.client;

import static io.kelvin.client.Coordinators.encode;

import io.kelvin.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests on pinned snapshots and provenance; see {@link KelvinClient}. Thread-safe. */
public final class SnapshotClient {
  private static final int PAGE_TILE_COUNT = 10_000;

  private final Coordinators coordinators;

  SnapshotClient(Coordinators coordinators) {
    this.coordinators = coordinators;
  }

  /** Pins {@code version}, or the latest if that is null. */
  public Map<String, Object> pinSnapshot(String dataset, String name, @Nullable Long version) {
    return coordinators.sendJson(
        "PUT",
        getListPath(dataset) + "/" + encode(name),
        Json.writeBytes(Json.createObject("version", version)));
  }

  public Map<String, Object> unpinSnapshot(String dataset, String name) {
    return coordinators.sendJson("DELETE", getListPath(dataset) + "/" + encode(name), null);
  }

  /** Lists the pins of {@code dataset}, or of all datasets if that is null. */
  public Map<String, Object> listSnapshots(@Nullable String dataset) {
    return coordinators.getJson(dataset == null ? "/v1/snapshots" : getListPath(dataset));
  }

  /**
   * Passes each tile that meets the query's area and time to {@code consumer}, in order of version.
   *
   * @param snapshotVersion null for the snapshot that the query would get now
   * @param clusterId the result's attribute, if it has one
   */
  public void forEachSourceTile(
      String queryJson,
      @Nullable Long snapshotVersion,
      @Nullable String clusterId,
      Consumer<Map<String, Object>> consumer) {
    byte[] body = queryJson.getBytes(StandardCharsets.UTF_8);
    String path =
        "/v1/provenance?limit="
            + PAGE_TILE_COUNT
            + (clusterId == null ? "" : "&cluster_id=" + encode(clusterId));
    Long version = snapshotVersion;
    for (long after = 0; after >= 0; ) {
      Map<String, Object> page =
          coordinators.sendJson(
              "POST",
              path + "&after=" + after + (version == null ? "" : "&snapshot_version=" + version),
              body);
      Json.getList(page, "tiles").forEach(tile -> consumer.accept(Json.asObject(tile, "tiles")));
      version = Json.getLong(page, "snapshot_version");
      after = Json.getLong(page, "next_after", -1);
    }
  }

  private static String getListPath(String dataset) {
    return KelvinClient.getDatasetPath(dataset) + "/snapshots";
  }
}
