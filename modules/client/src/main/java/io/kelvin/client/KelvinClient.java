package io.kelvin.client;

import static io.kelvin.client.Coordinators.encode;

import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A client of the HTTP API. Thread-safe.
 *
 * <p>Replies are JSON objects as {@link Json} parses them. Every request is retried across the
 * endpoints while the cluster is unavailable; any other failure is thrown as a {@link
 * KelvinException} with the server's code.
 */
public final class KelvinClient {
  private final Coordinators coordinators;

  public KelvinClient(ConnectionOptions options) {
    this(options, () -> false);
  }

  /** While {@code isKnownStopped} holds, refused connections are retried only briefly. */
  public KelvinClient(ConnectionOptions options, BooleanSupplier isKnownStopped) {
    this(new Coordinators(options, Retry.INITIAL_TIMEOUT_MILLIS, isKnownStopped));
  }

  KelvinClient(Coordinators coordinators) {
    this.coordinators = coordinators;
  }

  /** Submits a query, and returns once the cluster has accepted it. */
  public RemoteQuery submitQuery(String queryJson) {
    return prepareSubmission(queryJson).submitQuery();
  }

  /** Returns a submission that another thread can cancel before its reply; makes no request. */
  public QuerySubmission prepareSubmission(String queryJson) {
    return prepareSubmission(queryJson, 0);
  }

  /** The cluster fails the query {@code timeoutSeconds} after its acceptance, unless that is 0. */
  public QuerySubmission prepareSubmission(String queryJson, int timeoutSeconds) {
    return new QuerySubmission(coordinators, queryJson, timeoutSeconds);
  }

  /** Returns a handle on a query that was submitted earlier; makes no request. */
  public RemoteQuery getQuery(String queryId) {
    return new RemoteQuery(coordinators, queryId);
  }

  public Map<String, Object> explainQuery(String queryJson) {
    return coordinators.sendJson("POST", "/v1/explain", queryJson.getBytes(StandardCharsets.UTF_8));
  }

  public Map<String, Object> listQueries() {
    return coordinators.getJson("/v1/queries");
  }

  public TileUploader createUploader(String dataset) {
    return new TileUploader(coordinators, getDatasetPath(dataset));
  }

  public Map<String, Object> listDatasets() {
    return coordinators.getJson("/v1/datasets");
  }

  public Map<String, Object> describeDataset(String dataset) {
    return coordinators.getJson(getDatasetPath(dataset));
  }

  /** Passes each live tile of the dataset to {@code consumer}, in the order of their versions. */
  public void forEachTile(String dataset, Consumer<Map<String, Object>> consumer) {
    forEachEntry(dataset, "tiles", consumer);
  }

  /** Passes each live tile that is a duplicate of an earlier one to {@code consumer}. */
  public void forEachDuplicate(String dataset, Consumer<Map<String, Object>> consumer) {
    forEachEntry(dataset, "duplicates", consumer);
  }

  private void forEachEntry(
      String dataset, String listName, Consumer<Map<String, Object>> consumer) {
    for (long after = 0; after >= 0; ) {
      Map<String, Object> page =
          coordinators.getJson(getDatasetPath(dataset) + "/" + listName + "?after=" + after);
      Json.getList(page, listName)
          .forEach(entry -> consumer.accept(Json.asObject(entry, listName)));
      after = Json.getLong(page, "next_after", -1);
    }
  }

  public Map<String, Object> deleteTile(String dataset, String tileId) {
    // The base version keeps a delayed retry from deleting a tile that was ingested afterwards.
    long baseVersion = Json.getLong(listDatasets(), "version");
    String path = getDatasetPath(dataset) + "/tiles/" + encode(tileId);
    return coordinators.sendJson("DELETE", path + "?base_version=" + baseVersion, null);
  }

  /** Lists the layouts that are saved with the dataset, which need not have a tile. */
  public Map<String, Object> listLayouts(String dataset) {
    return coordinators.getJson(getDatasetPath(dataset) + "/layouts");
  }

  /** Saves a layout with the dataset, or replaces the one of that name. */
  public Map<String, Object> saveLayout(String dataset, String name, Map<String, Object> layout) {
    return coordinators.sendJson("PUT", getLayoutPath(dataset, name), Json.writeBytes(layout));
  }

  public Map<String, Object> removeLayout(String dataset, String name) {
    return coordinators.sendJson("DELETE", getLayoutPath(dataset, name), null);
  }

  /** Returns the requests that need the role admin. */
  public AdminClient getAdmin() {
    return new AdminClient(coordinators);
  }

  public Map<String, Object> getClusterStatus() {
    return coordinators.getJson("/v1/cluster");
  }

  /** Returns whether an endpoint has caught up with the leader and votes. */
  public boolean isHealthy() {
    try {
      coordinators.getJson("/health");
      return true;
    } catch (KelvinException failure) {
      return false;
    }
  }

  private static String getLayoutPath(String dataset, String name) {
    return getDatasetPath(dataset) + "/layouts/" + encode(name);
  }

  private static String getDatasetPath(String dataset) {
    return "/v1/datasets/" + encode(dataset);
  }
}
