package io.kelvin.coordinator.http;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.DeletionBatch;
import io.kelvin.coordinator.replication.Names;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileFilter;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.DatasetRecord;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.DeletedTiles;
import io.kelvin.protocol.proto.RequestReply;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deleting and undeleting a dataset, and deleting its tiles in bounded steps. */
final class DeletionRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionRoutes.class);
  private static final int MIN_FEATURE_LEVEL = 4;
  private static final List<String> KEYS = List.of("filter", "base_version", "after", "dry_run");

  /** The {@code id} is the same in every step of one deletion. */
  private record Deletion(
      String id, TileFilter filter, long baseVersion, long afterVersion, boolean isDryRun) {}

  private DeletionRoutes() {}

  static void addTo(LeaderRouter router) {
    router.addAdminRoute("DELETE", "/v1/datasets/{name}", call -> setDeleted(call, true));
    router.addAdminRoute("POST", "/v1/datasets/{name}/undelete", call -> setDeleted(call, false));
    router.addRoute(
        "POST",
        "/v1/datasets/{name}/deletions",
        UserRole.USER_ROLE_ADMIN,
        call -> call.readBody().thenCompose(body -> deleteBatch(call, body)));
  }

  private static CompletableFuture<HttpResponse> setDeleted(ApiCall call, boolean isDeleted) {
    String name = Names.checkDatasetName(call.request().getPathParameter("name"));
    SetDatasetDeleted.Builder change =
        SetDatasetDeleted.newBuilder().setDataset(name).setIsDeleted(isDeleted);
    return AdminRequests.applyOnce(
            call, command -> submitCommand(call, command.setSetDatasetDeleted(change)))
        .thenApply(
            _ -> {
              Catalog catalog = call.leader().term().getCatalog();
              DatasetRecord dataset =
                  catalog.findDataset(name).orElse(DatasetRecord.getDefaultInstance());
              // A later request can have changed the dataset since an earlier attempt took effect.
              long appliedVersion =
                  AdminRequests.findAppliedRequest(call)
                      .map(RequestReply::getAppliedVersion)
                      .orElse(catalog.getVersion());
              long deletedVersion =
                  dataset.getDeletedVersion() == 0
                      ? appliedVersion
                      : Math.min(appliedVersion, dataset.getDeletedVersion());
              LOG.info(
                  "user {} {} dataset {}, with {} tiles",
                  call.user().getName(),
                  isDeleted ? "deleted" : "undeleted",
                  name,
                  dataset.getTileCount());
              return HttpResponse.json(
                  200,
                  Json.createObject(
                      "name",
                      name,
                      "tile_count",
                      dataset.getTileCount(),
                      "stored_bytes",
                      dataset.getStoredBytes(),
                      "deleted_version",
                      isDeleted ? deletedVersion : null));
            });
  }

  private static CompletableFuture<HttpResponse> deleteBatch(ApiCall call, byte[] body) {
    Catalog catalog = call.leader().term().getCatalog();
    String dataset = Names.checkDatasetName(call.request().getPathParameter("name"));
    Deletion deletion = parseDeletion(body, catalog.getVersion());
    LongFunction<DeletionBatch> selectBatch =
        afterVersion ->
            catalog.selectDeletionBatch(
                dataset, deletion.filter(), afterVersion, deletion.baseVersion());
    if (deletion.isDryRun() || catalog.getFeatureLevel() < FeatureLevels.ATOMIC_DELETIONS) {
      return runStep(
          call,
          dataset,
          deletion,
          selectBatch.apply(deletion.afterVersion()),
          call::getIdempotencyKey);
    }
    String idempotencyKey = call.getIdempotencyKey();
    return call.leader()
        .deletions()
        .deleteBatches(dataset, deletion.id(), deletion.afterVersion(), selectBatch)
        .thenCompose(
            _ -> {
              DeletionBatch batch = selectBatch.apply(deletion.afterVersion());
              boolean isOnlyStep = deletion.afterVersion() == 0 && batch.nextAfterVersion() == null;
              return runStep(
                  call,
                  dataset,
                  deletion,
                  batch,
                  () -> isOnlyStep ? idempotencyKey : deletion.id());
            });
  }

  /**
   * Deletes the tiles of {@code batch} that are still live, and reports those of the request id.
   */
  private static CompletableFuture<HttpResponse> runStep(
      ApiCall call,
      String dataset,
      Deletion deletion,
      DeletionBatch batch,
      Supplier<String> requestId) {
    Catalog catalog = call.leader().term().getCatalog();
    CompletableFuture<DeletedTiles> outcome =
        deletion.isDryRun()
            ? CompletableFuture.completedFuture(batch.liveTiles())
            : deleteTiles(call, dataset, batch, deletion.baseVersion(), requestId);
    return outcome.thenApply(
        deleted ->
            HttpResponse.json(
                200,
                Json.createObject(
                    "tile_ids", deleted.getTileIdsList(),
                    "reading_count", deleted.getReadingCount(),
                    "stored_bytes", deleted.getStoredBytes(),
                    "remaining_tile_count",
                        catalog.findDataset(dataset).map(DatasetRecord::getTileCount).orElse(0L),
                    "base_version", deletion.baseVersion(),
                    "version", catalog.getVersion(),
                    "next_after", batch.nextAfterVersion())));
  }

  private static CompletableFuture<DeletedTiles> deleteTiles(
      ApiCall call,
      String dataset,
      DeletionBatch batch,
      long baseVersion,
      Supplier<String> requestId) {
    if (batch.versions().isEmpty()) {
      // An earlier deletion of these tiles may have failed for want of that record.
      return call.leader().recordVersion(List.of()).thenApply(_ -> batch.liveTiles());
    }
    DeleteTiles.Builder command =
        DeleteTiles.newBuilder()
            .setDataset(dataset)
            .addAllVersions(batch.versions())
            .setRequestId(requestId.get());
    return submitCommand(call, Command.newBuilder().setDeleteTiles(command))
        .thenCompose(result -> call.leader().recordVersion(List.of()).thenApply(_ -> result))
        .thenApply(
            result -> {
              LOG.info(
                  "user {} deleted {} tiles of dataset {}, which snapshot_version {} has",
                  call.user().getName(),
                  result.getDeletedTiles().getTileIdsCount(),
                  dataset,
                  baseVersion);
              return result.getDeletedTiles();
            });
  }

  private static CompletableFuture<CommandResult> submitCommand(
      ApiCall call, Command.Builder command) {
    int level = call.leader().term().getCatalog().getFeatureLevel();
    if (level < MIN_FEATURE_LEVEL) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "deleting in bulk needs feature level %d, but the cluster has level %d; finish its upgrade"
              .formatted(MIN_FEATURE_LEVEL, level));
    }
    return call.leader().term().submit(command);
  }

  private static Deletion parseDeletion(byte[] body, long catalogVersion) {
    Map<String, Object> request = Json.parseObject(body);
    for (String key : request.keySet()) {
      if (!KEYS.contains(key) || request.get(key) == null) {
        throw createError(
            "key %s is unknown or null; a deletion has the keys %s"
                .formatted(Json.describe(key), KEYS));
      }
    }
    boolean isDryRun = Json.getBoolean(request, "dry_run", false);
    long baseVersion =
        isDryRun
            ? Json.getLong(request, "base_version", catalogVersion)
            : Json.getLong(request, "base_version");
    long afterVersion = Json.getLong(request, "after", 0);
    if (afterVersion < 0 || afterVersion > baseVersion || baseVersion > catalogVersion) {
      throw createError(
          "expected 0 <= after <= base_version <= %d, the catalog's version; got after %d and base_version %d"
              .formatted(catalogVersion, afterVersion, baseVersion));
    }
    Map<String, Object> filter = Json.getObject(request, "filter");
    int filterHash = Json.write(new TreeMap<>(filter)).hashCode();
    return new Deletion(
        "deletion " + baseVersion + " " + filterHash,
        TileFilter.parse(filter),
        baseVersion,
        afterVersion,
        isDryRun);
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}
