package io.kelvin.client;

import static io.kelvin.client.Coordinators.encode;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests that need the role admin; see {@link KelvinClient}. Thread-safe. */
public final class AdminClient {
  /** How long a coordinator may work on a backup or a new member before it replies. */
  private static final int SLOW_REQUEST_MILLIS = 120_000;

  private static final int COMPACTION_POLL_MILLIS = 500;

  private final Coordinators coordinators;

  AdminClient(Coordinators coordinators) {
    this.coordinators = coordinators;
  }

  /** Returns the user with a new token, which the cluster does not keep. */
  public Map<String, Object> addUser(String name, String role) {
    return coordinators.sendJson("PUT", getUserPath(name), Json.writeBytes(Map.of("role", role)));
  }

  public Map<String, Object> listUsers() {
    return coordinators.getJson("/v1/users");
  }

  /** Replaces the user's own limits. The cluster's default applies to an absent key. */
  public Map<String, Object> setUserLimits(String name, Map<String, Long> limitsByKey) {
    return coordinators.sendJson(
        "PUT", getUserPath(name) + "/limits", Json.writeBytes(limitsByKey));
  }

  public Map<String, Object> revokeUser(String name) {
    return coordinators.sendJson("DELETE", getUserPath(name), null);
  }

  /** Hides a dataset. That can be undone until the snapshots before it have expired. */
  public Map<String, Object> deleteDataset(String dataset) {
    return coordinators.sendJson("DELETE", "/v1/datasets/" + encode(dataset), null);
  }

  public Map<String, Object> undeleteDataset(String dataset) {
    return coordinators.sendJson(
        "POST", "/v1/datasets/" + encode(dataset) + "/undelete", new byte[0]);
  }

  /**
   * Deletes tiles, and returns the totals. Tiles that are ingested meanwhile stay.
   *
   * @param filter the conditions on the tiles, as in the HTTP API
   * @param isDryRun whether to only report what would be deleted
   * @param tileIdConsumer receives the id of each deleted tile
   */
  public Map<String, Object> deleteTiles(
      String dataset,
      Map<String, Object> filter,
      boolean isDryRun,
      Consumer<String> tileIdConsumer) {
    long baseVersion = Json.getLong(coordinators.getJson("/v1/datasets"), "version");
    Map<String, Object> request =
        Json.createObject("filter", filter, "base_version", baseVersion, "dry_run", isDryRun);
    long tileCount = 0;
    long readingCount = 0;
    long storedBytes = 0;
    Map<String, Object> batch;
    do {
      batch =
          coordinators.sendJson(
              "POST", "/v1/datasets/" + encode(dataset) + "/deletions", Json.writeBytes(request));
      List<Object> tileIds = Json.getList(batch, "tile_ids");
      tileIds.forEach(tileId -> tileIdConsumer.accept(Json.asString(tileId, "tile_ids")));
      tileCount += tileIds.size();
      readingCount += Json.getLong(batch, "reading_count");
      storedBytes += Json.getLong(batch, "stored_bytes");
      request.put("after", Json.getLong(batch, "next_after", 0));
    } while (batch.containsKey("next_after"));
    return Json.createObject(
        "tile_count", tileCount,
        "reading_count", readingCount,
        "stored_bytes", storedBytes,
        "remaining_tile_count", batch.get("remaining_tile_count"),
        "base_version", baseVersion,
        "version", batch.get("version"));
  }

  /** Starts or ends the draining of a node, and returns the node. */
  public Map<String, Object> setDraining(String nodeId, boolean isDraining) {
    return coordinators.sendJson(
        isDraining ? "PUT" : "DELETE", getNodePath(nodeId) + "/drain", null);
  }

  /** Starts or extends the maintenance of a node, or ends it with 0; returns the node. */
  public Map<String, Object> setMaintenance(String nodeId, long seconds) {
    String path = getNodePath(nodeId) + "/maintenance";
    return seconds == 0
        ? coordinators.sendJson("DELETE", path, null)
        : coordinators.sendJson("PUT", path + "?seconds=" + seconds, null);
  }

  public Map<String, Object> removeNode(String nodeId, boolean force) {
    return coordinators.sendJson("DELETE", getNodePath(nodeId) + "?force=" + force, null);
  }

  /** Replaces the members of the Raft group; the values are transport addresses. */
  public Map<String, Object> setCoordinators(Map<String, String> addressesById) {
    byte[] body = Json.writeBytes(Map.of("coordinators", addressesById));
    String idempotencyKey = Coordinators.createRequestId();
    while (true) {
      findRespondingCoordinator();
      try {
        return coordinators.sendWithKey(
            "PUT",
            "/v1/cluster/coordinators",
            body,
            idempotencyKey,
            SLOW_REQUEST_MILLIS,
            coordinators.createRetry().deferDeadline(),
            HttpReply::readJson);
      } catch (KelvinException failure) {
        // The leader refuses a change whose new member is silent, so this one is still copying.
        if (failure.getCode() != ErrorCode.TIMEOUT) {
          throw failure;
        }
      }
    }
  }

  /**
   * Turns collection on, if that deletes no tile or {@code deleteTileCount} that a backup lacks.
   */
  public Map<String, Object> enableCollection(long deleteTileCount) {
    return sendSlowRequest(
        "PUT",
        "/v1/cluster/collection?delete_tile_count=" + deleteTileCount,
        null,
        HttpReply::readJson);
  }

  /**
   * Compacts the tiles that the dataset has now, and returns the last status. Each earlier one goes
   * to {@code progressListener}.
   */
  public Map<String, Object> compactDataset(
      String dataset, Consumer<Map<String, Object>> progressListener) {
    String path = "/v1/datasets/" + encode(dataset) + "/compaction";
    Map<String, Object> status = coordinators.sendJson("POST", path, null);
    String pollPath =
        "%s?max_version=%d&wait_millis=%d"
            .formatted(path, Json.getLong(status, "max_version"), COMPACTION_POLL_MILLIS);
    while (!Boolean.TRUE.equals(status.get("is_finished"))) {
      progressListener.accept(status);
      status =
          coordinators.send(
              "POST",
              pollPath,
              null,
              COMPACTION_POLL_MILLIS,
              coordinators.createRetry(),
              HttpReply::readJson);
    }
    if (status.get("error") != null) {
      Map<String, Object> error = Json.getObject(status, "error");
      throw new KelvinException(
          ErrorCode.fromWireName(Json.getString(error, "code")), Json.getString(error, "message"));
    }
    return status;
  }

  /** Writes a backup of the catalog to a new file of mode 600, and returns its length. */
  public long downloadBackup(Path file) throws IOException {
    return FileTrees.writePrivateFile(
        file,
        temporary ->
            sendSlowRequest(
                "GET", "/v1/cluster/backup", null, reply -> copyDurably(reply, temporary)));
  }

  /** Sets the retention periods in {@code secondsByKey}, if any, and returns all periods. */
  public Map<String, Object> updateRetention(Map<String, Long> secondsByKey) {
    String path = "/v1/cluster/retention";
    return secondsByKey.isEmpty()
        ? coordinators.getJson(path)
        : coordinators.sendJson("PUT", path, Json.writeBytes(secondsByKey));
  }

  /** A short request first finds a coordinator that responds, which the slow one cannot tell. */
  private void findRespondingCoordinator() {
    try {
      coordinators.send(
          "GET", "/v1/cluster", null, 0, coordinators.createRetry(), HttpReply::readAllBytes);
    } catch (KelvinException failure) {
      // A definite error is a response too, and a halted catalog still serves its backup.
      if (Retry.isTransient(failure) || Thread.currentThread().isInterrupted()) {
        throw failure;
      }
    }
  }

  private <T> T sendSlowRequest(
      String method, String path, byte @Nullable [] body, Coordinators.ReplyReader<T> reader) {
    findRespondingCoordinator();
    Retry retry = coordinators.createRetry().deferDeadline();
    return coordinators.send(method, path, body, SLOW_REQUEST_MILLIS, retry, reader);
  }

  private static long copyDurably(InputStream body, Path file) throws IOException {
    try (var output = new UncheckedFileOutput(file.toFile())) {
      long length = body.transferTo(output);
      output.sync();
      return length;
    }
  }

  private static String getUserPath(String name) {
    return "/v1/users/" + encode(name);
  }

  private static String getNodePath(String nodeId) {
    return "/v1/cluster/nodes/" + encode(nodeId);
  }
}
