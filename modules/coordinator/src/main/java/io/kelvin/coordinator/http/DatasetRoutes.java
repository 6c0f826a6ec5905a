package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_INGEST;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.replication.DuplicateScan;
import io.kelvin.coordinator.replication.Names;
import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.DatasetRecord;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import io.kelvin.transport.http.HttpResponse;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describing datasets, listing and deleting their tiles, and starting uploads. */
final class DatasetRoutes {
  private static final double MIN_GLOBAL_SPAN_DEGREES = 355;
  private static final int DEFAULT_LIMIT = 1_000;
  private static final int MAX_LIMIT = 10_000;

  private DatasetRoutes() {}

  static void addTo(LeaderRouter router, NodeUrls urls) {
    router.addJsonRoute("/v1/datasets", DatasetRoutes::listDatasets);
    router.addJsonRoute("/v1/datasets/{name}", call -> describeDataset(getDataset(call)));
    router.addJsonRoute("/v1/datasets/{name}/tiles", DatasetRoutes::listTiles);
    router.addJsonRoute("/v1/datasets/{name}/tiles/{tile_id...}", DatasetRoutes::getTile);
    FingerprintRoutes.addTo(router);
    DeletionRoutes.addTo(router);
    router.addRoute(
        "GET", "/v1/datasets/{name}/duplicates", USER_ROLE_INGEST, DatasetRoutes::listDuplicates);
    router.addRoute(
        "POST", "/v1/datasets/{name}/uploads", USER_ROLE_INGEST, call -> startUploads(call, urls));
    router.addRouteWithFinalRejections(
        "DELETE",
        "/v1/datasets/{name}/tiles/{tile_id...}",
        USER_ROLE_INGEST,
        DatasetRoutes::deleteTile);
  }

  private static Object listDatasets(ApiCall call) {
    Catalog catalog = call.leader().term().getCatalog();
    List<DatasetRecord> datasets = catalog.getDatasets();
    return Json.createObject(
        "datasets",
            datasets.stream()
                .filter(dataset -> dataset.getDeletedVersion() == 0)
                .map(DatasetRoutes::describeDataset)
                .toList(),
        "deleted_datasets",
            datasets.stream()
                .filter(dataset -> dataset.getDeletedVersion() > catalog.getOldestVersion())
                .map(DatasetRoutes::describeDataset)
                .toList(),
        "version", catalog.getVersion(),
        "oldest_version", catalog.getOldestVersion());
  }

  private static Object listTiles(ApiCall call) {
    int limit = call.getLimit(DEFAULT_LIMIT, MAX_LIMIT);
    List<TileRecord> tiles =
        call.leader()
            .term()
            .getCatalog()
            .listLiveTiles(
                getDataset(call).getName(), call.request().getLongParameter("after", 0), limit + 1);
    return Json.createObject(
        "tiles",
        describeTiles(call, tiles.stream().limit(limit).toList()),
        "next_after",
        tiles.size() > limit ? tiles.get(limit - 1).getVersion() : null);
  }

  private static Object getTile(ApiCall call) {
    String tileId = Names.checkTileId(call.request().getPathParameter("tile_id"));
    TileRecord tile =
        call.leader()
            .term()
            .getCatalog()
            .findLiveTile(getDataset(call).getName(), tileId)
            .orElseThrow(
                () ->
                    new KelvinException(
                        ErrorCode.NOT_FOUND, "no live tile has the id " + Json.describe(tileId)));
    Map<String, Object> json = new LinkedHashMap<>(describeTiles(call, List.of(tile)).getFirst());
    json.put("content_hash", tile.getContentHash());
    return json;
  }

  private static CompletableFuture<HttpResponse> listDuplicates(ApiCall call) {
    return call.leader()
        .replication()
        .getDuplicateScan()
        .scanPage(getDataset(call).getName(), call.request().getLongParameter("after", 0))
        .thenApply(
            page ->
                HttpResponse.json(
                    200,
                    Json.createObject(
                        "duplicates",
                        page.findings().stream().map(DatasetRoutes::describeDuplicate).toList(),
                        "next_after",
                        page.isLast() ? null : page.lastVersion())));
  }

  private static Map<String, Object> describeDuplicate(DuplicateScan.Finding finding) {
    return Json.createObject(
        "tile_id", finding.tile().getTileId(),
        "version", finding.tile().getVersion(),
        "earlier_tile_id", finding.original().tile().getTileId(),
        "match", finding.original().match().name().toLowerCase(Locale.ROOT),
        "description", finding.original().match().getDescription(),
        "variable", finding.original().variableName());
  }

  private static CompletableFuture<HttpResponse> startUploads(ApiCall call, NodeUrls urls) {
    String dataset = Names.checkDatasetName(call.request().getPathParameter("name"));
    call.leader().term().getCatalog().checkWritable(dataset);
    call.leader().replication().getIngest().checkCapacity();
    NodeUrls.UploadUrls uploadUrls =
        urls.createUploadUrls(call.leader(), dataset, call.getTokenId());
    Map<String, Object> body =
        Json.createObject(
            "base_version",
            call.leader().term().getCatalog().getVersion(),
            "urls",
            uploadUrls.urls(),
            "fallback_urls",
            uploadUrls.fallbackUrls(),
            "supports_dry_run",
            call.leader().term().getCatalog().getFeatureLevel() >= FeatureLevels.DRY_RUN_UPLOADS,
            "tile_format_version",
            FeatureLevels.getTileFormatVersion(
                call.leader().term().getCatalog().getFeatureLevel()));
    return CompletableFuture.completedFuture(HttpResponse.json(200, body));
  }

  private static CompletableFuture<HttpResponse> deleteTile(ApiCall call) {
    DeleteTile.Builder command =
        DeleteTile.newBuilder()
            .setDataset(Names.checkDatasetName(call.request().getPathParameter("name")))
            .setTileId(Names.checkTileId(call.request().getPathParameter("tile_id")))
            .setRequestId(call.getIdempotencyKey());
    long baseVersion = call.request().getLongParameter("base_version", -1);
    if (baseVersion >= 0) {
      command.setBaseVersion(baseVersion);
    }
    return call.leader()
        .term()
        .submit(Command.newBuilder().setDeleteTile(command))
        .thenCompose(result -> call.leader().recordVersion(List.of()).thenApply(_ -> result))
        .thenApply(
            result ->
                HttpResponse.json(
                    200,
                    Json.createObject(
                        "tile_id", command.getTileId(),
                        "version", result.getTile().getEndVersion())));
  }

  static DatasetRecord getDataset(ApiCall call) {
    String name = call.request().getPathParameter("name");
    return call.leader()
        .term()
        .getCatalog()
        .findDataset(name)
        .filter(dataset -> dataset.getDeletedVersion() == 0)
        .orElseThrow(
            () ->
                new KelvinException(
                    ErrorCode.NOT_FOUND, "no dataset has the name " + Json.describe(name)));
  }

  private static Map<String, Object> describeDataset(DatasetRecord dataset) {
    return Json.createObject(
        "name", dataset.getName(),
        "tile_count", dataset.getTileCount(),
        "reading_count", dataset.getReadingCount(),
        "stored_bytes", dataset.getStoredBytes(),
        "deleted_version", dataset.getDeletedVersion() == 0 ? null : dataset.getDeletedVersion(),
        "extent", dataset.hasExtent() ? describeExtent(dataset.getExtent()) : null,
        "variables", describeVariables(dataset));
  }

  private static Map<String, Object> describeExtent(TileSection extent) {
    Bounds bounds =
        PackedBox.unpack(extent.getBox(), extent.getMinTimeMillis(), extent.getMaxTimeMillis());
    return Json.createObject(
        "bbox",
        describeBox(bounds),
        "time",
        List.of(
            Instant.ofEpochMilli(bounds.minTimeMillis()).toString(),
            Instant.ofEpochMilli(bounds.maxTimeMillis()).toString()));
  }

  /** Returns the box with longitudes that a query accepts, which end at 360. */
  static List<Double> describeBox(Bounds bounds) {
    if (bounds.east() <= 360) {
      return List.of(bounds.west(), bounds.south(), bounds.east(), bounds.north());
    }
    // The cell centres of a global grid leave a gap, at an arbitrary longitude.
    return bounds.east() - bounds.west() >= MIN_GLOBAL_SPAN_DEGREES
        ? List.of(-180.0, bounds.south(), 180.0, bounds.north())
        : List.of(bounds.west(), bounds.south(), bounds.east() - 360, bounds.north());
  }

  private static List<Map<String, Object>> describeVariables(DatasetRecord dataset) {
    Map<String, List<String>> sourcesByName =
        dataset.getSourcesList().stream()
            .collect(
                Collectors.groupingBy(
                    VariableSource::getName,
                    Collectors.mapping(VariableSource::getSource, Collectors.toList())));
    return dataset.getVariablesList().stream()
        .map(info -> describeVariable(info, sourcesByName.getOrDefault(info.getName(), List.of())))
        .toList();
  }

  private static Map<String, Object> describeVariable(VariableInfo variable, List<String> sources) {
    boolean hasValues = variable.getMin() <= variable.getMax();
    return Json.createObject(
        "name",
        variable.getName(),
        "units",
        variable.getUnits(),
        "min",
        hasValues ? variable.getMin() : null,
        "max",
        hasValues ? variable.getMax() : null,
        "sources",
        sources);
  }

  static List<Map<String, Object>> describeTiles(ApiCall call, List<TileRecord> tiles) {
    List<TileRecord> files =
        call.leader().replication().getReplicaSets().findLeastReplicatedFiles(tiles);
    return IntStream.range(0, tiles.size())
        .mapToObj(index -> describeTile(call, tiles.get(index), files.get(index)))
        .toList();
  }

  private static Map<String, Object> describeTile(ApiCall call, TileRecord tile, TileRecord file) {
    return Json.createObject(
        "tile_id", tile.getTileId(),
        "version", tile.getVersion(),
        "reading_count", tile.getReadingCount(),
        "stored_bytes", tile.getLength(),
        "source", tile.getSource().isEmpty() ? null : tile.getSource(),
        "replicas", getReplicaIds(call, file, Permission.READ),
        "unavailable_replicas", getReplicaIds(call, file, node -> !node.permits(Permission.READ)));
  }

  private static List<String> getReplicaIds(ApiCall call, TileRecord tile, Predicate<Node> filter) {
    return call.leader().replication().getReplicaSets().getReplicas(tile, filter).stream()
        .map(Node::getId)
        .toList();
  }
}
