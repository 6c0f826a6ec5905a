package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.catalog.CatalogState;
import io.kelvin.catalog.DeletionBatch;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.coordinator.http.HttpApi;
import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.ReadChunkResponse;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDeletion;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.yaml.snakeyaml.Yaml;

class HttpApiTest {
  private static final String ADMIN_TOKEN = "admin-token-0123456789";

  private TestCluster cluster = new TestCluster(3, 2);
  private final FakeNode storage = cluster.storageNodes.getFirst();
  private final FakeNode compute = cluster.computeNodes.getLast();
  private final List<HttpApi> handlers = new ArrayList<>();
  private final Map<String, String> headers = new HashMap<>();
  private final Map<String, String> extraProperties = new HashMap<>();
  private Executor worker = cluster.loop;
  @TempDir Path directory;

  @BeforeEach
  void createHandlers() throws IOException {
    Files.writeString(directory.resolve("token"), ADMIN_TOKEN);
    Files.writeString(directory.resolve("secret"), "s".repeat(64));
    Map<String, String> properties =
        new HashMap<>(
            Map.of(
                "node.role",
                "coordinator",
                "node.data_directory",
                ".",
                "secret_file",
                "secret",
                "admin_token_file",
                "token"));
    for (int index = 0; index < 3; index++) {
      properties.put("coordinator.c" + index + ".address", "127.0.0.1:" + (1 + index));
      properties.put("coordinator.c" + index + ".http_port", Integer.toString(11 + index));
    }
    properties.putAll(extraProperties);
    for (int index = 0; index < 3; index++) {
      properties.put("node.id", "c" + index);
      handlers.add(
          new HttpApi(
              NodeConfig.parse(properties, directory),
              cluster.coordinators.get(index),
              (CatalogState) cluster.coordinators.get(index).getEnvironment().catalog(),
              task -> worker.execute(task)));
    }
    setToken(ADMIN_TOKEN);
    cluster.ingestTiles(3);
  }

  @Test
  void apiPathsNeedAValidToken() {
    setToken("wrong");
    getJson(401, "GET", "/v1/cluster", "");
    headers.clear();
    getJson(401, "GET", "/v1/unknown", "");
    assertEquals(false, getJson(200, "GET", "/health", "").get("is_leader"));
    setToken(ADMIN_TOKEN);
    getJson(404, "GET", "/v1/unknown", "");
    getJson(405, "PUT", "/v1/queries", "");
  }

  @Test
  void queuePositionsAreThoseOfTheCluster() {
    cluster.computeNodes.forEach(node -> node.areDriversStalled = true);
    cluster.await(submitQuery().reserveMemory());
    List<TestQuery> queries = List.of(submitQuery(), submitQuery(), submitQuery(), submitQuery());
    // Two nodes each have a first plan in their queue, and the last query waits for accumulators.
    for (int index = 0; index < 3; index++) {
      ReportProgressRequest.Builder report =
          ReportProgressRequest.newBuilder()
              .setQueryId(queries.get(index).id)
              .setEpoch(1)
              .setPlanQueuePosition(1 + index / 2);
      cluster.await(cluster.callLeader(LeaderMethods.REPORT_PROGRESS, report.build()));
    }
    var _ = queries.getLast().reserveMemory();
    cluster.loop.runFor(100);
    assertEquals(
        List.of(2L, 3L, 4L, 1L),
        queries.stream()
            .map(query -> Json.getLong(getJson(200, "GET", getPath(query), ""), "queue_position"))
            .toList());
    assertEquals(
        List.of(1L, 4L, 3L, 2L),
        Json.getList(getJson(200, "GET", "/v1/queries?state=queued", ""), "queries").stream()
            .map(query -> Json.getLong(Json.asObject(query, "queries"), "queue_position"))
            .toList());
  }

  @Test
  void uploadsAvoidAMajorityThatIsCutOffFromStorage() {
    cluster.computeNodes.forEach(node -> node.isStorageUnreachable = true);
    cluster.addComputeNode();
    cluster.loop.runFor(2_000);
    Map<String, Object> session = getJson(200, "POST", "/v1/datasets/swath/uploads", "");
    assertEquals(1, Json.getList(session, "urls").size());
    assertEquals(2, Json.getList(session, "fallback_urls").size());
  }

  @Test
  void statusOfANewLeaderAwaitsTheFirstHeartbeats() {
    cluster.storageNodes.forEach(node -> node.heartbeatDelayMillis = 300);
    cluster.loop.runFor(1_000);
    cluster.electLeader(2);
    Map<String, Object> status = getJson(200, "GET", "/v1/cluster", "");
    assertEquals(0, Json.getLong(status, "under_replicated_tile_count"));
    for (Object node : Json.getList(status, "nodes")) {
      assertNotEquals("starting", Json.asObject(node, "nodes").get("state"), status.toString());
    }
  }

  @Test
  void defectsOfASegmentCountItsTiles() throws IOException {
    replaceClusterWithLatestLevel();
    cluster.swapTiles();
    cluster.ingestTiles(1);
    cluster.loop.runFor(30_000);
    cluster.storageNodes.forEach(FakeNode::kill);
    cluster.loop.runFor(30_000);
    Map<String, Object> status = getJson(200, "GET", "/v1/cluster", "");
    assertEquals(4, Json.getLong(status, "under_replicated_tile_count"));
    assertEquals(4, Json.getLong(status, "unavailable_tile_count"));
  }

  @Test
  void revocationCancelsOnlyThatUsersQueries() {
    TestQuery adminQuery = submitQuery();
    setToken(addQueryUser("ada"));
    TestQuery query = submitQuery();
    setToken(ADMIN_TOKEN);
    getJson(200, "DELETE", "/v1/users/ada", "");
    assertEquals("cancelled", getJson(200, "GET", getPath(query), "").get("state"));
    assertEquals("queued", getJson(200, "GET", getPath(adminQuery), "").get("state"));
  }

  @Test
  void userLimitsApplyAndOutliveANewToken() throws IOException {
    replaceClusterWithLatestLevel();
    addQueryUser("ada");
    getJson(404, "PUT", "/v1/users/bob/limits", "{}");
    for (String body : List.of("{\"max_queries\": -1}", "{\"max_queries\": 1.5}", "{\"max\": 1}")) {
      getJson(400, "PUT", "/v1/users/ada/limits", body);
    }
    getJson(200, "PUT", "/v1/users/ada/limits", "{\"max_queries\": 1, \"max_query_seconds\": 1}");
    setToken(addQueryUser("ada"));
    getJson(403, "PUT", "/v1/users/ada/limits", "{}");
    TestQuery query = submitQuery();
    getJson(422, "POST", "/v1/queries", TestCluster.QUERY_JSON);
    cluster.loop.runFor(1_500);
    assertTrue(query.getRecord().getErrorMessage().contains("max_query_seconds of 1"));
    submitQuery();
  }

  @Test
  void queryFailsAtItsTimeout() throws IOException {
    getJson(409, "POST", "/v1/queries?timeout_seconds=1", TestCluster.QUERY_JSON);
    replaceClusterWithLatestLevel();
    getJson(400, "POST", "/v1/queries?timeout_seconds=-1", TestCluster.QUERY_JSON);
    getJson(400, "POST", "/v1/queries?timeout_seconds=2147483648", TestCluster.QUERY_JSON);
    Map<String, Object> accepted =
        getJson(202, "POST", "/v1/queries?timeout_seconds=1", TestCluster.QUERY_JSON);
    TestQuery query = new TestQuery(cluster, QueryIds.parse(Json.getString(accepted, "query_id")));
    cluster.loop.runFor(900);
    assertEquals("", query.getRecord().getErrorCode());
    cluster.loop.runFor(600);
    assertEquals("refused", query.getRecord().getErrorCode());
    assertTrue(query.getRecord().getErrorMessage().contains("timeout_seconds of 1"));
  }

  @ParameterizedTest
  @CsvSource({"400000", "-400000"})
  void timeoutIgnoresTheNextLeadersWallClock(long offsetMillis) throws IOException {
    replaceClusterWithLatestLevel();
    Map<String, Object> accepted =
        getJson(202, "POST", "/v1/queries?timeout_seconds=3", TestCluster.QUERY_JSON);
    TestQuery query = new TestQuery(cluster, QueryIds.parse(Json.getString(accepted, "query_id")));
    cluster.loop.setWallClockOffsetMillis(offsetMillis);
    cluster.electLeader(1);
    cluster.loop.runFor(1_000);
    assertEquals("", query.getRecord().getErrorCode());
    cluster.loop.runFor(3_000);
    assertTrue(query.getRecord().getErrorMessage().contains("timeout_seconds of 3"));
  }

  @Test
  void rejectedDeletionDoesNotSucceedWhenItIsRepeated() {
    headers.put("Idempotency-Key", "early");
    getJson(404, "DELETE", "/v1/datasets/swath/tiles/late", "");
    cluster.await(cluster.uploadTile(cluster.createUpload("late", "00")));
    cluster.electLeader(1);
    cluster.loop.runFor(1_000);
    getJson(404, "DELETE", "/v1/datasets/swath/tiles/late", "");
    getJson(200, "GET", "/v1/datasets/swath/tiles/late", "");
    headers.put("Idempotency-Key", "late");
    getJson(200, "DELETE", "/v1/datasets/swath/tiles/late", "");
  }

  @Test
  void openApiDescriptionHasEveryRouteWithItsRole() {
    Map<String, String> rolesByRoute = new TreeMap<>();
    Map<String, Object> description =
        new Yaml().load(new ByteArrayInputStream(send("GET", "/openapi.yaml", "").getBodyBytes()));
    Json.getObject(description, "paths")
        .forEach(
            (path, item) ->
                Json.asObject(item, path)
                    .forEach(
                        (method, operation) -> {
                          if (!method.equals("parameters")) {
                            rolesByRoute.put(
                                method.toUpperCase(Locale.ROOT) + " " + path,
                                Json.getString(Json.asObject(operation, method), "x-role", "none"));
                          }
                        }));
    assertEquals(
        handlers.getFirst().listRoutes().stream()
            .map(route -> route.replace("...}", "}"))
            .collect(Collectors.toCollection(TreeSet::new)),
        rolesByRoute.keySet());

    List<String> roles = List.of("none", "query", "ingest", "admin");
    for (String role : roles) {
      setToken(ADMIN_TOKEN);
      setToken(
          role.equals("none")
              ? "unknown"
              : Json.getString(
                  getJson(200, "PUT", "/v1/users/user", "{\"role\": \"" + role + "\"}"), "token"));
      rolesByRoute.forEach(
          (route, requiredRole) -> {
            String[] methodAndPath = route.replaceAll("[{}]", "").split(" ", 2);
            int status = send(methodAndPath[0], methodAndPath[1], "{}").status();
            assertEquals(
                roles.indexOf(role) < roles.indexOf(requiredRole),
                status == 401 || status == 403,
                route + " with role " + role + " got " + status);
          });
    }
  }

  @Test
  void webPageServesOnlyItsOwnFiles() {
    headers.clear();
    assertTrue(
        send("GET", "/", "")
            .headers()
            .getOrDefault("Content-Security-Policy", "")
            .startsWith("default-src 'none'"));
    assertEquals(200, send("GET", "/ui/main.js", "").status());
    for (String name :
        List.of("absent.js", "..%2Fopenapi.yaml", "..%2FHttpApi.class", "%2Fmain.js")) {
      getJson(404, "GET", "/ui/" + name, "");
    }
  }

  @Test
  void repeatedIdempotencyKeyReturnsTheFirstResponse() {
    headers.put("Idempotency-Key", "one");
    Map<String, Object> first = getJson(202, "POST", "/v1/queries", TestCluster.QUERY_JSON);
    cluster.ingestTiles(1);
    cluster.electLeader(2);
    assertEquals(first, getJson(202, "POST", "/v1/queries", TestCluster.QUERY_JSON));
    String reformatted = Json.write(new TreeMap<>(Json.parseObject(TestCluster.QUERY_JSON)));
    assertEquals(first, getJson(202, "POST", "/v1/queries", reformatted));
    getJson(409, "POST", "/v1/queries", TestCluster.QUERY_JSON.replace("\"max\"", "\"min\""));
    getJson(400, "POST", "/v1/queries", "{}");
    assertEquals(3L, first.get("snapshot_version"));
    assertEquals(1, Json.getList(getJson(200, "GET", "/v1/queries", ""), "queries").size());
  }

  @Test
  void delayedAdministrativeRequestsUndoNothing() {
    String drainPath = "/v1/cluster/nodes/" + storage.id + "/drain";
    headers.put("Idempotency-Key", "early");
    getJson(404, "DELETE", "/v1/users/ada", "");
    Map<String, Object> first = getJson(200, "PUT", "/v1/users/bob", "{\"role\": \"query\"}");
    getJson(200, "DELETE", "/v1/users/bob", "");
    getJson(200, "PUT", drainPath, "");
    headers.put("Idempotency-Key", "late");
    getJson(200, "PUT", "/v1/users/ada", "{\"role\": \"query\"}");
    Map<String, Object> second = getJson(200, "PUT", "/v1/users/bob", "{\"role\": \"query\"}");
    getJson(200, "DELETE", drainPath, "");
    cluster.electLeader(2);

    headers.put("Idempotency-Key", "early");
    getJson(404, "DELETE", "/v1/users/ada", "");
    assertEquals(first, getJson(200, "PUT", "/v1/users/bob", "{\"role\": \"query\"}"));
    getJson(200, "DELETE", "/v1/users/bob", "");
    getJson(200, "PUT", drainPath, "");
    assertEquals(2, cluster.catalog.getUsers().size());
    assertEquals(false, cluster.getMember(storage).isDraining());
    assertEquals(List.of("name", "role", "token"), List.copyOf(second.keySet()));
    setToken(Json.getString(second, "token"));
    getJson(200, "GET", "/v1/cluster", "");
  }

  @Test
  void layoutsAreSavedBeforeTheFirstTileAndOncePerKey() {
    String path = "/v1/datasets/empty/layouts";
    getJson(400, "PUT", path + "/pixel", "[]");
    getJson(400, "PUT", path + "/-pixel", "{}");
    getJson(413, "PUT", path + "/pixel", Json.write(Map.of("lat", "x".repeat(1 << 16))));
    getJson(404, "DELETE", path + "/pixel", "");
    headers.put("Idempotency-Key", "early");
    getJson(200, "PUT", path + "/pixel", "{\"lat\": \"old\"}");
    getJson(200, "DELETE", path + "/pixel", "");
    assertEquals(List.of(), getJson(200, "GET", path, "").get("layouts"));
    headers.put("Idempotency-Key", "late");
    getJson(200, "PUT", path + "/pixel", "{\"lat\": \"new\"}");
    cluster.electLeader(2);

    headers.put("Idempotency-Key", "early");
    getJson(200, "PUT", path + "/pixel", "{\"lat\": \"old\"}");
    getJson(200, "DELETE", path + "/pixel", "");
    assertEquals(
        List.of(Map.of("name", "pixel", "user", "admin", "layout", Map.of("lat", "new"))),
        getJson(200, "GET", path, "").get("layouts"));
  }

  /** The leader is deposed directly after each effect, and so before it records a reply. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE | /v1/datasets/swath | | POST | /v1/datasets/swath/undelete |
          PUT | /v1/users/ada | {"role": "admin"} | DELETE | /v1/users/ada |
          DELETE | /v1/users/bob | | PUT | /v1/users/bob | {"role": "query"}
          PUT | /v1/users/bob/limits | {"max_queries": 1} | PUT | /v1/users/bob/limits | {"max_queries": 2}
          PUT | /v1/cluster/nodes/storage-0/drain | | DELETE | /v1/cluster/nodes/storage-0/drain |
          PUT | /v1/cluster/nodes/storage-0/maintenance?seconds=60 | | DELETE | /v1/cluster/nodes/storage-0/maintenance |
          PUT | /v1/cluster/retention | {"snapshot_retention_seconds": 60} | PUT | /v1/cluster/retention | {"snapshot_retention_seconds": 900}
          PUT | /v1/datasets/swath/layouts/new | {} | DELETE | /v1/datasets/swath/layouts/new |
          DELETE | /v1/datasets/swath/layouts/old | | PUT | /v1/datasets/swath/layouts/old | {}
          """)
  void repeatOfARequestWithoutARecordedReplyUndoesNoLaterOne(
      String method, String uri, String body, String laterMethod, String laterUri, String laterBody)
      throws IOException {
    replaceClusterWithLatestLevel();
    addQueryUser("bob");
    getJson(200, "PUT", "/v1/datasets/swath/layouts/old", "{}");
    List<Command> effects = new ArrayList<>();
    cluster.raft.addCommitListener(
        (command, _) -> {
          if (command.hasRequest() && effects.add(command) && effects.size() == 1) {
            cluster.raft.deposeLeader(1);
          }
        });
    headers.put("Idempotency-Key", "early");
    getJson(503, method, uri, Objects.toString(body, ""));
    cluster.electLeader(2);
    cluster.loop.runFor(1_000);
    headers.put("Idempotency-Key", "late");
    getJson(200, laterMethod, laterUri, Objects.toString(laterBody, ""));
    List<Object> state = describeAdministeredState();

    headers.put("Idempotency-Key", "early");
    Map<String, Object> reply = getJson(200, method, uri, Objects.toString(body, ""));

    assertEquals(state, describeAdministeredState());
    assertEquals(2, effects.size());
    assertEquals(reply, getJson(200, method, uri, Objects.toString(body, "")));
    if (effects.getFirst().hasPutUser()) {
      assertEquals(
          effects.getFirst().getPutUser().getUser().getTokenHash(),
          CatalogState.hashToken(Json.getString(reply, "token")));
    } else if (effects.getFirst().hasSetDatasetDeleted()) {
      assertEquals(4L, reply.get("deleted_version"));
    }
  }

  private List<Object> describeAdministeredState() {
    CatalogState catalog = cluster.catalog;
    return List.of(
        catalog.getDatasets(),
        catalog.getUsers(),
        catalog.getNodes(),
        catalog.getRetention(),
        catalog.getLayouts("swath"));
  }

  @Test
  void repeatedBulkDeletionFailsWhileTheFirstIsNotRecorded() throws IOException {
    replaceClusterWithLatestLevel();
    cluster.restartWithBackups(1 << 20, 60_000);
    cluster.loop.runFor(3_000);
    handlers.clear();
    createHandlers();
    cluster.storageNodes.forEach(FakeNode::kill);
    for (int attempt = 0; attempt < 2; attempt++) {
      Map<String, Object> deletion =
          Map.of("filter", Map.of("id_pattern", "*"), "base_version", cluster.catalog.getVersion());
      getJson(503, "POST", "/v1/datasets/swath/deletions", Json.write(deletion));
      assertEquals(List.of(), cluster.getLiveTiles());
    }
  }

  @Test
  void noSnapshotHasAPartOfABulkDeletion() throws IOException {
    replaceClusterWithLatestLevel();
    cluster.ingestTiles(DeletionBatch.MAX_TILE_COUNT);
    List<TileRecord> tiles = cluster.getLiveTiles();
    long baseVersion = cluster.catalog.getVersion();
    List<Object> reportedIds = new ArrayList<>();
    for (Object after = 0L; after != null; ) {
      Map<String, Object> step =
          getJson(200, "POST", "/v1/datasets/swath/deletions", createDeletion(baseVersion, after));
      assertEquals(List.of(), cluster.getLiveTiles());
      reportedIds.addAll(Json.getList(step, "tile_ids"));
      after = step.get("next_after");
    }
    assertEquals(tiles.stream().map(TileRecord::getTileId).toList(), reportedIds);
    assertEndedAt(baseVersion + 1, tiles);
  }

  @Test
  void newLeaderFinishesABulkDeletionWithoutItsClient() throws IOException {
    replaceClusterWithLatestLevel();
    cluster.ingestTiles(DeletionBatch.MAX_TILE_COUNT);
    List<TileRecord> tiles = cluster.getLiveTiles();
    long baseVersion = cluster.catalog.getVersion();
    StartDeletion.Builder deletion =
        StartDeletion.newBuilder()
            .setDataset("swath")
            .setRequestId("r")
            .addAllVersionBounds(List.of(1L, baseVersion + 1));
    cluster.await(
        cluster.getLeader().term().submit(Command.newBuilder().setStartDeletion(deletion)));
    cluster.electLeader(2);
    cluster.loop.runFor(1_000);
    assertEquals(List.of(), cluster.catalog.listDatasetsWithPendingDeletion());
    assertEndedAt(baseVersion + 1, tiles);
  }

  /** K961: --skip-unchanged must not skip a file whose tile is about to end. */
  @Test
  void lookupOfFingerprintsOmitsATileThatAPendingDeletionWillEnd() throws IOException {
    replaceClusterWithLatestLevel();
    cluster.ingestTiles(DeletionBatch.MAX_TILE_COUNT);
    TileRecord tile = cluster.getLiveTiles().getLast();
    String path = "/v1/datasets/swath/fingerprints";
    Map<String, Object> entry = Map.of("version", tile.getVersion(), "fingerprint", "1".repeat(16));
    getJson(200, "POST", path, Json.write(Map.of("tiles", List.of(entry))));
    String lookup = Json.write(Map.of("tile_ids", List.of(tile.getTileId())));
    assertEquals(1, Json.getList(getJson(200, "POST", path + "/lookup", lookup), "tiles").size());

    StartDeletion.Builder deletion =
        StartDeletion.newBuilder()
            .setDataset("swath")
            .setRequestId("r")
            .addAllVersionBounds(List.of(1L, cluster.catalog.getVersion() + 1));
    cluster.await(
        cluster.getLeader().term().submit(Command.newBuilder().setStartDeletion(deletion)));
    assertEquals(List.of(), Json.getList(getJson(200, "POST", path + "/lookup", lookup), "tiles"));
    assertTrue(cluster.catalog.findLiveTile("swath", tile.getTileId()).isPresent());
  }

  private static String createDeletion(long baseVersion, Object after) {
    return Json.write(
        Map.of("filter", Map.of("id_pattern", "*"), "base_version", baseVersion, "after", after));
  }

  private void assertEndedAt(long endVersion, List<TileRecord> tiles) {
    for (TileRecord tile : tiles) {
      assertEquals(
          endVersion,
          cluster.catalog.findTileByBlobId(tile.getBlobId()).orElseThrow().getEndVersion());
    }
  }

  @Test
  void repeatedChangeOfTheCoordinatorsUndoesNoLaterOne() {
    // The fake log fails every change, so that no reply is recorded.
    String path = "/v1/cluster/coordinators";
    String body = "{\"coordinators\": {\"c0\": \"c0:1\"}}";
    for (String key : List.of("early", "early", "late")) {
      headers.put("Idempotency-Key", key);
      getJson(500, "PUT", path, body);
    }
    headers.put("Idempotency-Key", "early");
    getJson(409, "PUT", path, body);
  }

  @Test
  void repeatedChangeOfTheCoordinatorsWaitsForThePendingOne() {
    CompletableFuture<Void> pending = new CompletableFuture<>();
    AtomicInteger changeCount = new AtomicInteger();
    cluster.raft.memberChangeHandler =
        () ->
            changeCount.incrementAndGet() == 1
                ? pending
                : CompletableFuture.failedFuture(new KelvinException(ErrorCode.REFUSED, "pending"));
    String path = "/v1/cluster/coordinators";
    String body = "{\"coordinators\": {\"c0\": \"c0:1\"}}";
    headers.put("Idempotency-Key", "key");
    CompletableFuture<HttpResponse> first =
        handlers
            .get(0)
            .handle(HttpRequest.of("PUT", path, headers, body.getBytes(StandardCharsets.UTF_8)));
    cluster.loop.runFor(130_000);
    cluster.loop.schedule(10_000, () -> pending.complete(null));
    getJson(200, "PUT", path, body);
    assertEquals(200, cluster.await(first).status());
  }

  @Test
  void footprintQueryHasTheRadiiOfTheTilesThatCanAffectIt() throws IOException {
    replaceClusterWithLatestLevel();
    for (int west : new int[] {1, 100}) {
      TileUpload upload =
          cluster.createUpload("at-" + west, "00").toBuilder().setDataset("scenes").build();
      CommitUploadRequest.Builder commit =
          cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload))).toBuilder()
              .setPositionHash(west);
      commit.getSectionsBuilder(0).setBox(PackedBox.pack(new Bounds(west, 1, west + 1, 2, 0, 0)));
      FootprintColumns.NAMES.forEach(
          name ->
              commit
                  .addVariablesBuilder()
                  .setName(name)
                  .setMax(west / 32.0)
                  .setLowestBitExponent(-5));
      cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit.build()));
    }
    String json =
        TestCluster.QUERY_JSON
            .replace("swath", "scenes")
            .replace("\"grid\"", "\"footprints\": true, \"grid\"");
    getJson(202, "POST", "/v1/queries", json);
    QuerySpec spec = cluster.catalog.getActiveQueries().getFirst().getSpec();
    assertEquals(1 / 32.0, QuerySpecs.getRadiusDegrees(spec, FootprintColumns.MAX_RADIUS_NAME));
  }

  @Test
  void backupDoesNotWaitForAFile() throws IOException {
    // Release 0.6.0 wrote the whole backup to this path before its first byte.
    Files.createDirectory(directory.resolve("backup.tmp"));
    assertEquals(cluster.getLiveTiles(), fetchBackup().listLiveTiles(TestCluster.DATASET, 0, 10));
  }

  @Test
  void administrativeRequestsSucceedAcrossAnElectionAfterTheirCommit() {
    cluster.raft.addCommitListener(
        (command, _) -> {
          boolean isFirstUser = command.hasPutUser() && cluster.getLeader().term().getNumber() == 1;
          if (isFirstUser || command.hasRemoveUser() || command.hasRemoveNode()) {
            cluster.loop.execute(() -> cluster.electLeader(2));
          }
        });
    Map<String, Object> user = getJson(200, "PUT", "/v1/users/ada", "{\"role\": \"query\"}");
    assertEquals(2, cluster.getLeader().term().getNumber());
    assertTrue(cluster.catalog.findUserByToken(Json.getString(user, "token")).isPresent());
    getJson(200, "DELETE", "/v1/users/ada", "");
    compute.kill();
    cluster.loop.runFor(10_000);
    getJson(200, "DELETE", "/v1/cluster/nodes/" + compute.id, "");
    getJson(404, "DELETE", "/v1/cluster/nodes/" + compute.id, "");
  }

  @Test
  void abandonedRequestIsNotSentToTheNextLeader() {
    String path = "/v1/users/ada";
    String token = Json.getString(getJson(200, "PUT", path, "{\"role\": \"query\"}"), "token");
    PayloadSource body = HttpRequest.of("DELETE", path, headers, new byte[0]).getBody();
    AtomicBoolean isConnected = new AtomicBoolean(true);
    cluster.raft.deposeLeader();
    CompletableFuture<HttpResponse> response =
        handlers
            .get(1)
            .handle(
                new HttpRequest(
                    "DELETE", path, headers.entrySet(), body, () -> {}, isConnected::get))
            .exceptionally(HttpResponse::error);
    cluster.loop.runFor(500);
    assertFalse(response.isDone());
    isConnected.set(false);
    cluster.electLeader(2);
    assertEquals(503, cluster.await(response).status());
    assertTrue(cluster.catalog.findUserByToken(token).isPresent());
  }

  @Test
  void submissionIsRetryableWhileAComputeNodeRestartsOrWarmsUp() {
    cluster.computeNodes.forEach(FakeNode::kill);
    cluster.loop.runFor(14_500);
    assertSubmissionError("unavailable");
    cluster.loop.runFor(20_000);
    assertSubmissionError("insufficient_nodes");
    compute.isWarmingUp = true;
    compute.start();
    cluster.loop.runFor(30_000);
    assertSubmissionError("unavailable");
    compute.isWarmingUp = false;
    cluster.loop.runFor(2_000);
    getJson(202, "POST", "/v1/queries", TestCluster.QUERY_JSON);
  }

  private void assertSubmissionError(String expectedCode) {
    Map<String, Object> reply = getJson(503, "POST", "/v1/queries", TestCluster.QUERY_JSON);
    assertEquals(expectedCode, Json.getObject(reply, "error").get("code"));
  }

  @Test
  void invalidRefusedAndOversizedQueriesAreNotAccepted() {
    String query = TestCluster.QUERY_JSON;
    getJson(400, "POST", "/v1/queries", "{");
    assertTrue(
        getJson(400, "POST", "/v1/queries", query.replace("\"sst\"", "\"ice\""))
            .toString()
            .contains("ice"));
    getJson(
        422, "POST", "/v1/queries", query.replace("16, \"height\": 8", "99999, \"height\": 99999"));
    getJson(413, "POST", "/v1/queries", query + " ".repeat(1 << 20));
    assertEquals(List.of(), cluster.catalog.getQueries());
  }

  @Test
  void requestSpansAnElectionAndFailsWithoutALeader() {
    cluster.raft.deposeLeader();
    cluster.loop.schedule(800, () -> cluster.electLeader(2));
    assertEquals("c2", getJson(200, "GET", "/v1/cluster", "").get("leader"));
    cluster.raft.deposeLeader();
    String error = getJson(503, "GET", "/v1/datasets", "").toString();
    assertTrue(error.contains("one that has restarted can need all the others"), error);
    getJson(503, "GET", "/health", "");
  }

  @Test
  void nodeWithASlowLinkIsTheLastResortForUploads() {
    FakeNode healthy = cluster.computeNodes.getFirst();
    compute.isStorageLinkSlow = true;
    cluster.loop.runFor(1_000);
    Map<String, Object> session = getJson(200, "POST", "/v1/datasets/swath/uploads", "");
    assertEquals(2L, session.get("tile_format_version"));
    assertEquals(2L, getJson(200, "GET", "/v1/cluster", "").get("feature_level"));
    assertUrlNodes(session, "urls", healthy);
    assertUrlNodes(session, "fallback_urls", compute);

    healthy.freeDiskBytes = 0;
    cluster.loop.runFor(1_000);
    assertUrlNodes(getJson(200, "POST", "/v1/datasets/swath/uploads", ""), "urls", compute);
  }

  @Test
  void nodeWithAStalledDiskIsTheLastResortForUploads() {
    compute.isDiskSlow = true;
    cluster.loop.runFor(1_000);
    Map<String, Object> session = getJson(200, "POST", "/v1/datasets/swath/uploads", "");
    assertUrlNodes(session, "urls", cluster.computeNodes.getFirst());
    assertUrlNodes(session, "fallback_urls", compute);
  }

  @Test
  void nodeWithASlowLinkIsTheLastResortForDownloads() {
    FakeNode healthy = cluster.computeNodes.getFirst();
    compute.isStorageLinkSlow = true;
    cluster.loop.runFor(1_000);
    TestQuery query = submitQuery();
    query.reportSlices(1, query.writeSlice(0, healthy, storage));
    Map<String, Object> page =
        getJson(200, "GET", getPath(query) + "/slices?wait_millis=20000", "");
    assertUrlNodes(
        Json.asObject(Json.getList(page, "slices").getFirst(), "slice"), "urls", healthy, compute);
  }

  private static void assertUrlNodes(
      Map<String, Object> object, String key, FakeNode... expectedNodes) {
    List<Object> urls = Json.getList(object, key);
    assertEquals(expectedNodes.length, urls.size(), urls.toString());
    for (int index = 0; index < urls.size(); index++) {
      assertTrue(
          urls.get(index).toString().startsWith("http://" + expectedNodes[index].id),
          urls.toString());
    }
  }

  @Test
  void slicesAreStreamedThroughACursor() {
    TestQuery query = submitQuery();
    String path = getPath(query) + "/slices?wait_millis=20000";
    SliceResult first = query.writeSlice(0, compute, storage);
    cluster.loop.schedule(100, () -> query.reportSlices(1, first));
    Map<String, Object> page = getJson(200, "GET", path, "");
    Map<String, Object> slice = Json.asObject(Json.getList(page, "slices").getFirst(), "slice");
    assertTrue(
        Json.getList(slice, "urls").getFirst().toString().startsWith("http://" + compute.id));

    cluster.loop.schedule(100, () -> query.finish(1, first, query.writeSlice(1, compute, storage)));
    Map<String, Object> last = getJson(200, "GET", path + "&cursor=" + page.get("cursor"), "");
    assertEquals("succeeded", last.get("state"));
    assertEquals(1, Json.getList(last, "slices").size());
    assertEquals(2L, last.get("slice_count"));

    cluster.electLeader(2);
    Map<String, Object> repeated = getJson(200, "GET", path + "&cursor=" + page.get("cursor"), "");
    assertEquals(2, Json.getList(repeated, "slices").size());
  }

  @Test
  void longPollSpansALeaderChange() {
    TestQuery query = submitQuery();
    cluster.loop.schedule(500, () -> cluster.electLeader(2));
    cluster.loop.schedule(1_000, () -> query.finish(1));
    Map<String, Object> status = getJson(200, "GET", getPath(query) + "?wait_millis=20000", "");
    assertEquals("succeeded", status.get("state"));
    assertEquals(Map.of("bytes_read", 7L), status.get("stats"));
  }

  @Test
  void zarrStoreGives404OnlyForChunksThatAreEmpty() {
    headers.put("Kelvin-Allow-Redirect", "true");
    TestQuery query = submitQuery();
    String store = getPath(query) + "/result.zarr/";
    getJson(409, "GET", store + "zarr.json", "");
    cluster.await(query.finish(1, query.writeSlice(0, compute, storage), query.writeSlice(1)));
    assertEquals("group", getJson(200, "GET", store + "zarr.json", "").get("node_type"));
    HttpResponse metadata = send("GET", getPath(query) + "/metadata", "");
    assertTrue(
        new String(metadata.getBodyBytes(), StandardCharsets.ISO_8859_1).contains("\"crs\""));
    String location = send("GET", store + "sst_max/c.0.0", "").headers().get("Location");
    assertTrue(
        location.startsWith("http://" + compute.id) && location.endsWith("&key=sst_max%2Fc.0.0"));
    getJson(404, "GET", store + "sst_max/c.0.1", "");

    // Another compute node relays a slice whose copies are lost, until there is none.
    compute.kill();
    storage.kill();
    cluster.loop.runFor(3_000);
    assertEquals(302, send("GET", store + "sst_max/c.0.0", "").status());
    cluster.computeNodes.forEach(FakeNode::kill);
    cluster.loop.runFor(3_000);
    getJson(503, "GET", store + "sst_max/c.0.0", "");
    getJson(200, "DELETE", getPath(query), "");
    getJson(409, "GET", store + "sst_max/c.0.0", "");
    getJson(409, "GET", "/v1/queries/0123456789abcdef/result.zarr/sst_max/c.0.0", "");
  }

  @Test
  void chunkRequestWithAnotherChunkShapeGets409FromEveryCoordinator() {
    headers.put("Kelvin-Allow-Redirect", "true");
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0, compute, storage), query.writeSlice(1)));
    String arrayPath = getPath(query) + "/result.zarr/sst_max/";
    Map<String, Object> chunkGrid =
        Json.getObject(getJson(200, "GET", arrayPath + "zarr.json", ""), "chunk_grid");
    String shape =
        String.valueOf(Json.getObject(chunkGrid, "configuration").get("chunk_shape"))
            .replaceAll("[^0-9,]", "");
    Map<String, Integer> statusesByKey = Map.of("c.0.0", 302, "c.0.1", 404, "c.99.99", 404);
    for (var handler : handlers) {
      for (String expectedShape : List.of(shape, shape + "0")) {
        headers.put("Kelvin-Chunk-Shape", expectedShape);
        statusesByKey.forEach(
            (key, status) -> {
              HttpRequest request = HttpRequest.of("GET", arrayPath + key, headers, new byte[0]);
              int expectedStatus = expectedShape.equals(shape) ? status : 409;
              assertEquals(expectedStatus, cluster.await(handler.handle(request)).status(), key);
            });
      }
    }
  }

  @Test
  void relaysConcurrentChunksFromAnotherNodeAfterLongRecomputation() {
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0, compute, storage), query.writeSlice(1)));
    HttpRequest request =
        HttpRequest.of("GET", getPath(query) + "/result.zarr/sst_max/c.0.0", headers, new byte[0]);
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      responses.add(handlers.get(1).handle(request));
    }
    // The node that has the slice never responds.
    cluster.loop.runFor(70_000);
    ByteString chunk = ByteString.copyFromUtf8("chunk");
    cluster
        .computeNodes
        .getFirst()
        .chunkResponse
        .complete(ReadChunkResponse.newBuilder().setChunk(chunk).build());
    compute.kill();
    for (CompletableFuture<HttpResponse> pending : responses) {
      HttpResponse response = cluster.await(pending);
      assertEquals(200, response.status());
      assertEquals(chunk, ByteString.copyFrom(response.getBodyBytes()));
    }
  }

  @Test
  void unreadChunksAtTheLeaderKeepOutNoOtherReader() {
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0, compute, storage), query.writeSlice(1)));
    ByteString chunk = ByteString.copyFromUtf8("chunk".repeat(1 << 17));
    cluster.computeNodes.forEach(
        node ->
            node.chunkResponse.complete(ReadChunkResponse.newBuilder().setChunk(chunk).build()));
    HttpRequest request =
        HttpRequest.of("GET", getPath(query) + "/result.zarr/sst_max/c.0.0", headers, new byte[0]);
    List<HttpResponse> unreadResponses = new ArrayList<>();
    while ((long) unreadResponses.size() * chunk.size()
        <= TestCluster.MEMORY.getBytes(Share.RESPONSES)) {
      unreadResponses.add(cluster.await(handlers.getFirst().handle(request)));
    }
    for (var handler : handlers) {
      HttpResponse response = cluster.await(handler.handle(request));
      assertEquals(200, response.status());
      assertEquals(chunk, ByteString.copyFrom(response.getBodyBytes()));
      response.body().close();
    }
    unreadResponses.forEach(response -> response.body().close());
  }

  @Test
  void longQueriesAreParsedOneAtATimeOffTheEventLoop() {
    List<Runnable> queuedTasks = new ArrayList<>();
    worker = queuedTasks::add;
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    for (String text : List.of("{", TestCluster.QUERY_JSON, TestCluster.QUERY_JSON)) {
      byte[] body = (text + " ".repeat(10_000)).getBytes(StandardCharsets.UTF_8);
      responses.add(
          handlers.getFirst().handle(HttpRequest.of("POST", "/v1/queries", headers, body)));
    }
    submitQuery();
    List<Integer> statuses = new ArrayList<>();
    for (CompletableFuture<HttpResponse> response : responses) {
      cluster.loop.runFor(100);
      assertFalse(response.isDone());
      assertEquals(1, queuedTasks.size());
      queuedTasks.removeFirst().run();
      statuses.add(cluster.await(response).status());
    }
    assertEquals(List.of(400, 202, 202), statuses);
  }

  @Test
  void readersOfALostSliceDoNotDelayOtherResults() {
    cluster.ingestTiles(3);
    TestQuery lost = TestQuery.submit(cluster, "ada");
    cluster.await(lost.finish(1, lost.writeSlice(0, compute), lost.writeSlice(1)));
    BlobId lostPack = compute.results.iterator().next();
    TestQuery intact = TestQuery.submit(cluster, "bo");
    cluster.await(intact.finish(1, intact.writeSlice(0, compute), intact.writeSlice(1)));
    ByteString chunk = ByteString.copyFromUtf8("chunk");
    ReadChunkResponse chunkResponse = ReadChunkResponse.newBuilder().setChunk(chunk).build();
    compute.chunkResponsesByPlanHash.put(
        intact.shape.getPlanHash(), CompletableFuture.completedFuture(chunkResponse));

    List<CompletableFuture<HttpResponse>> lostResponses = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      lostResponses.add(requestFirstChunk(lost));
    }
    cluster.loop.runFor(500);
    cluster.callLeader(
        LeaderMethods.RECOVER_SLICE,
        RecoverSliceRequest.newBuilder()
            .setBlob(lostPack)
            .addLackingAddresses(compute.getInfo().getAddress())
            .build());
    CompletableFuture<HttpResponse> intactResponse = requestFirstChunk(intact);
    cluster.loop.runUntil(intactResponse::isDone, 1_000);
    assertEquals(200, intactResponse.join().status());

    cluster.loop.runFor(70_000);
    assertTrue(lostResponses.stream().noneMatch(CompletableFuture::isDone));
    cluster.computeNodes.forEach(node -> node.chunkResponse.complete(chunkResponse));
    for (CompletableFuture<HttpResponse> pending : lostResponses) {
      assertEquals(chunk, ByteString.copyFrom(cluster.await(pending).getBodyBytes()));
    }
  }

  @Test
  void requestsThatWaitForAChunkHoldNoBudgetForTheQueryText() {
    cluster.ingestTiles(3);
    TestQuery query = TestQuery.submit(cluster, "ada", QueryRecordLimitTest.MASKED_QUERY);
    cluster.await(query.finish(1, query.writeSlice(0, compute), query.writeSlice(1)));
    long budgetBytes = Runtime.getRuntime().maxMemory() / 128;
    List<CompletableFuture<HttpResponse>> chunkResponses = new ArrayList<>();
    while (chunkResponses.size()
        <= budgetBytes / query.getRecord().getSpec().getQueryJson().length()) {
      chunkResponses.add(requestFirstChunk(query));
    }
    cluster.loop.runFor(500);
    CompletableFuture<HttpResponse> metadata =
        handlers
            .get(1)
            .handle(HttpRequest.of("GET", getPath(query) + "/metadata", headers, new byte[0]));
    cluster.loop.runUntil(metadata::isDone, 1_000);
    assertEquals(200, metadata.join().status());
    assertTrue(chunkResponses.stream().noneMatch(CompletableFuture::isDone));
  }

  @Test
  void statusContainsTheQueryTextWithoutParsingIt() {
    String text = TestCluster.QUERY_JSON.replace("\"width\": 16", "\"width\": 1.6e1");
    // Each of the three stages of parsing removes one byte order mark.
    for (int markCount = 0; markCount <= 3; markCount++) {
      Object queryId =
          getJson(202, "POST", "/v1/queries", "\uFEFF".repeat(markCount) + text).get("query_id");
      byte[] body = send("GET", "/v1/queries/" + queryId, "").getBodyBytes();
      assertEquals(Json.parse(text), Json.parseObject(body).get("query"));
      assertTrue(Json.decodeText(body).contains(text));
    }
  }

  @Test
  void readsOfALostSliceAreNotResentToItsSilentHolder() {
    cluster.ingestTiles(3);
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0, compute), query.writeSlice(1)));
    cluster.computeNodes.stream()
        .filter(node -> !node.equals(compute))
        .forEach(
            node ->
                node.chunkResponse.complete(
                    ReadChunkResponse.newBuilder()
                        .setChunk(ByteString.copyFromUtf8("chunk"))
                        .build()));
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    for (int index = 0; index < 80; index++) {
      responses.add(requestFirstChunk(query));
    }
    compute.heartbeatDelayMillis = 1_000_000;
    cluster.loop.runFor(4_000);
    cluster.callLeader(
        LeaderMethods.RECOVER_SLICE,
        RecoverSliceRequest.newBuilder()
            .setBlob(compute.results.iterator().next())
            .addLackingAddresses(compute.getInfo().getAddress())
            .build());
    cluster.loop.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone), 2_000);
    responses.forEach(response -> assertEquals(200, response.join().status()));
  }

  private CompletableFuture<HttpResponse> requestFirstChunk(TestQuery query) {
    String path = getPath(query) + "/result.zarr/sst_max/c.0.0";
    return handlers.get(1).handle(HttpRequest.of("GET", path, headers, new byte[0]));
  }

  /** The command is one that commit d6359ce logged: it has no language_version. */
  @Test
  void storedQueryKeepsItsLanguageVersion() {
    String median = TestCluster.QUERY_JSON.replace("\"max\"", "\"median\"");
    String chain = median.replace("\"bbox\"", "\"where\": \"sst > 4 & sst == 0\", \"bbox\"");
    getJson(400, "POST", "/v1/queries", chain);
    AcceptQuery.Builder command =
        AcceptQuery.newBuilder()
            .setQueryId(5)
            .setQueryJson(chain)
            .setDataset(TestCluster.DATASET)
            .addVariableNames("sst")
            .setDriver(compute.toCopy());
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setAcceptQuery(command)));
    assertEquals("float32", finishAndGetDataType(new TestQuery(cluster, 5)));
    String queryId = Json.getString(getJson(202, "POST", "/v1/queries", median), "query_id");
    assertEquals("float64", finishAndGetDataType(new TestQuery(cluster, QueryIds.parse(queryId))));
  }

  @Test
  void rolesOwnershipAndRevocationAreEnforced() {
    String adaToken =
        Json.getString(getJson(200, "PUT", "/v1/users/ada", "{\"role\": \"query\"}"), "token");
    String boToken =
        Json.getString(getJson(200, "PUT", "/v1/users/bo", "{\"role\": \"ingest\"}"), "token");
    getJson(400, "PUT", "/v1/users/admin", "{\"role\": \"query\"}");
    getJson(400, "PUT", "/v1/users/cy", "{\"role\": \"owner\"}");
    assertFalse(cluster.catalog.getUsers().toString().contains(adaToken));

    setToken(adaToken);
    TestQuery query = submitQuery();
    getJson(403, "POST", "/v1/datasets/swath/uploads", "");
    getJson(403, "GET", "/v1/cluster/backup", "");
    setToken(boToken);
    assertEquals(3L, getJson(200, "POST", "/v1/datasets/swath/uploads", "").get("base_version"));
    getJson(403, "PUT", "/v1/users/bo", "{\"role\": \"admin\"}");
    getJson(403, "DELETE", getPath(query), "");
    setToken(adaToken);
    assertEquals("cancelled", getJson(200, "DELETE", getPath(query), "").get("state"));

    setToken(ADMIN_TOKEN);
    getJson(200, "DELETE", "/v1/users/ada", "");
    setToken(adaToken);
    getJson(401, "GET", "/v1/queries", "");
  }

  @Test
  void listOfQueriesRefusesAnUnknownState() {
    getJson(200, "GET", "/v1/queries?state=cancelled", "");
    getJson(400, "GET", "/v1/queries?state=canceled", "");
  }

  @Test
  void tilesAreListedInPagesAndDeleted() {
    Map<String, Object> page = getJson(200, "GET", "/v1/datasets/swath/tiles?limit=2", "");
    Map<String, Object> rest =
        getJson(200, "GET", "/v1/datasets/swath/tiles?after=" + page.get("next_after"), "");
    assertEquals(
        "tile-2", Json.asObject(Json.getList(rest, "tiles").getFirst(), "tile").get("tile_id"));
    assertNull(rest.get("next_after"));
    assertEquals(
        "00", getJson(200, "GET", "/v1/datasets/swath/tiles/tile-1", "").get("content_hash"));
    assertEquals(4L, getJson(200, "DELETE", "/v1/datasets/swath/tiles/tile-1", "").get("version"));
    getJson(404, "GET", "/v1/datasets/swath/tiles/tile-1", "");
    getJson(404, "DELETE", "/v1/datasets/swath/tiles/tile-1", "");
    assertEquals(2L, getJson(200, "GET", "/v1/datasets/swath", "").get("tile_count"));
    getJson(404, "GET", "/v1/datasets/other", "");
    getJson(400, "POST", "/v1/datasets/..%2Fx/uploads", "");
  }

  @Test
  void nodeThatHasReportedItsStopIsDeadAtOnce() {
    FakeNode node = cluster.storageNodes.getFirst();
    cluster.await(cluster.callLeader(LeaderMethods.REPORT_STOP, node.toCopy()));
    String path = "/v1/cluster/nodes/" + node.id + "/drain";
    assertEquals("dead", getJson(200, "DELETE", path, "").get("state"));
    node.start();
    cluster.loop.runFor(1_000);
    assertEquals("live", getJson(200, "DELETE", path, "").get("state"));
  }

  @Test
  void removedCoordinatorWhoseAddressIsReusedIsNotListed() throws IOException {
    extraProperties.put("coordinator.removed.address", "c2:1");
    extraProperties.put("coordinator.removed.http_port", "14");
    handlers.clear();
    createHandlers();
    assertEquals(
        List.of("c0 live", "c1 live", "c2 live"),
        Json.getList(getJson(200, "GET", "/v1/cluster", ""), "nodes").stream()
            .map(node -> Json.asObject(node, "node"))
            .filter(node -> "coordinator".equals(node.get("role")))
            .map(node -> node.get("id") + " " + node.get("state"))
            .toList());
  }

  @Test
  void busyLeaderDoesNotReportItselfAsDead() {
    cluster.network.requestDelayMillis =
        call -> call.method().name().equals("check_ready") ? 600 : 1;
    var status = getJson(200, "GET", "/v1/cluster", "");
    assertEquals(
        List.of(status.get("leader")),
        Json.getList(status, "nodes").stream()
            .map(node -> Json.asObject(node, "node"))
            .filter(node -> "coordinator".equals(node.get("role")))
            .filter(node -> "live".equals(node.get("state")))
            .map(node -> node.get("id"))
            .toList());
  }

  @Test
  void drainIsRefusedWhenTooFewNodesWouldRemain() {
    assertEquals(
        "draining", getJson(200, "PUT", "/v1/cluster/nodes/storage-0/drain", "").get("state"));
    getJson(422, "PUT", "/v1/cluster/nodes/storage-1/drain", "");
    getJson(409, "DELETE", "/v1/cluster/nodes/storage-0", "");
    assertEquals(
        "live", getJson(200, "DELETE", "/v1/cluster/nodes/storage-0/drain", "").get("state"));
    getJson(404, "PUT", "/v1/cluster/nodes/nobody/drain", "");
  }

  @Test
  void bodyIsNotReadWithoutAValidToken() {
    setToken("wrong");
    List<CompletableFuture<Payload>> reads = new ArrayList<>();
    for (int index = 0; index < handlers.size(); index++) {
      assertEquals(401, cluster.await(startLargeRequest(handlers.get(index), reads)).status());
    }
    assertEquals(List.of(), reads);
  }

  @Test
  void largeBodiesAreReadWithinABudgetAndATimeout() {
    List<CompletableFuture<Payload>> reads = new ArrayList<>();
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    long maxBodyCount =
        CoordinatorMemory.ofThisProcess().getBytes(Share.REQUEST_BODIES) / (3 << 20);
    for (int index = 0; index < 2 * maxBodyCount; index++) {
      responses.add(startLargeRequest(handlers.get(1), reads));
    }
    submitQuery();
    assertEquals(maxBodyCount, reads.size());
    responses.forEach(response -> assertEquals(503, cluster.await(response).status()));
  }

  @Test
  void queryThatFitsUnderNoStrategyIsNotExplained() {
    String query =
        TestCluster.QUERY_JSON.replace(
            "\"width\": 16, \"height\": 8", "\"width\": 360000, \"height\": 190000");
    assertEquals(
        getJson(422, "POST", "/v1/queries", query), getJson(422, "POST", "/v1/explain", query));
  }

  @Test
  void explanationComesFromAReachableComputeNode() {
    cluster.computeNodes.getFirst().kill();
    assertEquals(
        compute.id, getJson(200, "POST", "/v1/explain", TestCluster.QUERY_JSON).get("node"));
  }

  @Test
  void previewComesFromAReachableComputeNode() {
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0), query.writeSlice(1)));
    for (FakeNode node : cluster.computeNodes) {
      node.kill();
      for (int index = 0; index < 3; index++) {
        assertEquals(1L, getJson(200, "GET", getPath(query) + "/preview", "").get("width"));
      }
      node.start();
      cluster.loop.runFor(1_000);
    }
  }

  @Test
  void previewSkipsAPausedComputeNode() {
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0), query.writeSlice(1)));
    assertPausedNodeIsSkipped(DriverMethods.PREVIEW_RESULT, "GET", getPath(query) + "/preview", "");
  }

  @Test
  void explanationSkipsAPausedComputeNode() {
    assertPausedNodeIsSkipped(DriverMethods.EXPLAIN, "POST", "/v1/explain", TestCluster.QUERY_JSON);
  }

  @Test
  void slowPreviewAndExplanationAreNotRepeated() {
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0), query.writeSlice(1)));
    List<Method<?, ?>> slowMethods = List.of(DriverMethods.PREVIEW_RESULT, DriverMethods.EXPLAIN);
    List<Method<?, ?>> calledMethods = new ArrayList<>();
    cluster.network.requestDelayMillis =
        call ->
            slowMethods.contains(call.method()) && calledMethods.add(call.method()) ? 20_000 : 1;
    getJson(200, "GET", getPath(query) + "/preview", "");
    getJson(200, "POST", "/v1/explain", TestCluster.QUERY_JSON);
    assertEquals(slowMethods, calledMethods);
  }

  @Test
  void previewWaitsForANodeThatAnswersPings() {
    TestQuery query = submitQuery();
    cluster.await(query.finish(1, query.writeSlice(0), query.writeSlice(1)));
    cluster.network.requestDelayMillis =
        call -> call.method().equals(DriverMethods.PREVIEW_RESULT) ? 45_000 : 1;
    getJson(200, "GET", getPath(query) + "/preview", "");
  }

  /** Drops every call to the first node that gets a call of {@code nodeMethod}. */
  private void assertPausedNodeIsSkipped(
      Method<?, ?> nodeMethod, String method, String uri, String body) {
    List<String> addresses = new ArrayList<>();
    cluster.network.requestDelayMillis =
        call -> {
          if (call.method().equals(nodeMethod)) {
            addresses.add(call.to());
          }
          return addresses.indexOf(call.to()) == 0 ? -1 : 1;
        };
    long startMillis = cluster.loop.getMillis();
    getJson(200, method, uri, body);
    assertEquals(2, addresses.size());
    assertTrue(cluster.loop.getMillis() - startMillis < 5_000);
  }

  @Test
  void backupFromAFollowerHoldsTheCatalog() throws IOException {
    assertEquals(cluster.getLiveTiles(), fetchBackup().listLiveTiles(TestCluster.DATASET, 0, 10));
  }

  @Test
  void backupFromALaggingFollowerHasAnEarlierRevocation() throws IOException {
    getJson(200, "PUT", "/v1/users/ada", "{\"role\": \"admin\"}");
    // The leader is the first member, and applies each command at once.
    AtomicInteger callCount = new AtomicInteger();
    cluster.raft.applyDelayMillis = () -> callCount.getAndIncrement() % 3 == 0 ? 0 : 1_000;
    getJson(200, "DELETE", "/v1/users/ada", "");
    assertEquals(List.of(), fetchBackup().getUsers());
  }

  private CatalogState fetchBackup() throws IOException {
    HttpResponse response = send("GET", "/v1/cluster/backup", "");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    while (bytes.size() < response.contentLength()) {
      Payload payload = cluster.await(response.remainder().read());
      bytes.writeBytes(HttpResponse.payload(HttpResponse.BINARY_TYPE, payload).getBodyBytes());
    }
    response.remainder().close();
    CatalogState restored = new CatalogState();
    restored.readSnapshot(new ByteArrayInputStream(bytes.toByteArray())).run();
    return restored;
  }

  private void setToken(String token) {
    headers.put("Authorization", "Bearer " + token);
  }

  /** Starts a request whose body of 1 MiB never arrives, and adds each read to {@code reads}. */
  private CompletableFuture<HttpResponse> startLargeRequest(
      HttpApi handler, List<CompletableFuture<Payload>> reads) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put("Content-Length", Integer.toString(1 << 20));
    PayloadSource body =
        () -> {
          reads.add(new CompletableFuture<>());
          return reads.getLast();
        };
    return handler
        .handle(
            new HttpRequest(
                "POST", "/v1/queries", allHeaders.entrySet(), body, () -> {}, () -> true))
        .exceptionally(HttpResponse::error);
  }

  private void replaceClusterWithLatestLevel() throws IOException {
    cluster = new TestCluster(3, 2, 2, 1, TestCluster.REPAIR_GRACE_MILLIS, FeatureLevels.LATEST);
    worker = cluster.loop;
    handlers.clear();
    createHandlers();
  }

  /** Returns the user's new token. */
  private String addQueryUser(String name) {
    return Json.getString(
        getJson(200, "PUT", "/v1/users/" + name, "{\"role\": \"query\"}"), "token");
  }

  private TestQuery submitQuery() {
    Map<String, Object> accepted = getJson(202, "POST", "/v1/queries", TestCluster.QUERY_JSON);
    return new TestQuery(cluster, QueryIds.parse(Json.getString(accepted, "query_id")));
  }

  private String finishAndGetDataType(TestQuery query) {
    cluster.await(query.finish(1, query.writeSlice(0), query.writeSlice(1)));
    String path = getPath(query) + "/result.zarr/sst_max/zarr.json";
    return Json.getString(getJson(200, "GET", path, ""), "data_type");
  }

  private static String getPath(TestQuery query) {
    return "/v1/queries/" + QueryIds.format(query.id);
  }

  private Map<String, Object> getJson(int expectedStatus, String method, String uri, String body) {
    HttpResponse response = send(method, uri, body);
    Map<String, Object> json = Json.parseObject(response.getBodyBytes());
    assertEquals(expectedStatus, response.status(), method + " " + uri + ": " + json);
    return json;
  }

  /** Sends to coordinator c1, which is a follower in every test. */
  private HttpResponse send(String method, String uri, String body) {
    HttpRequest request =
        HttpRequest.of(method, uri, headers, body.getBytes(StandardCharsets.UTF_8));
    return cluster.await(
        CompletableFuture.completedFuture(request)
            .thenCompose(handlers.get(1)::handle)
            .exceptionally(HttpResponse::error));
  }
}
