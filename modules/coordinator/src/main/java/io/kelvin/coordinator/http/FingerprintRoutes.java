package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_INGEST;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.replication.Names;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.SetFingerprints;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.http.HttpResponse;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Records and looks up the fingerprints by which an ingest recognizes unchanged sources. */
final class FingerprintRoutes {
  private static final int MAX_ENTRY_COUNT = 1_000;

  private FingerprintRoutes() {}

  static void addTo(LeaderRouter router) {
    router.addRoute(
        "POST",
        "/v1/datasets/{name}/fingerprints",
        USER_ROLE_INGEST,
        call -> call.readBody().thenCompose(body -> setFingerprints(call, body)));
    router.addRoute(
        "POST",
        "/v1/datasets/{name}/fingerprints/lookup",
        USER_ROLE_INGEST,
        call -> call.readBody().thenApply(body -> findTiles(call, body)));
  }

  private static CompletableFuture<HttpResponse> setFingerprints(ApiCall call, byte[] body) {
    SetFingerprints.Builder command = SetFingerprints.newBuilder().setDataset(getDatasetName(call));
    for (Object element : parseEntries(body, "tiles")) {
      Map<String, Object> tile = Json.asObject(element, "tiles");
      String fingerprint = Json.getString(tile, "fingerprint");
      if (!fingerprint.matches("[0-9a-f]{16}")) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT,
            "fingerprint must have 16 hexadecimal digits, got " + Json.describe(fingerprint));
      }
      command
          .addTilesBuilder()
          .setVersion(Json.getLong(tile, "version"))
          .setFingerprint(HexFormat.fromHexDigitsToLong(fingerprint));
    }
    LeaderTerm term = call.leader().term();
    boolean isEnabled = term.getCatalog().getFeatureLevel() >= FeatureLevels.TILE_SOURCES;
    HttpResponse response = HttpResponse.json(200, Json.createObject("recorded", isEnabled));
    return isEnabled
        ? term.submit(Command.newBuilder().setSetFingerprints(command)).thenApply(_ -> response)
        : CompletableFuture.completedFuture(response);
  }

  private static HttpResponse findTiles(ApiCall call, byte[] body) {
    String dataset = getDatasetName(call);
    Catalog catalog = call.leader().term().getCatalog();
    catalog.checkWritable(dataset);
    // A tile that a pending deletion will end must not be skipped as unchanged.
    boolean isDeletionPending = catalog.listDatasetsWithPendingDeletion().contains(dataset);
    List<TileRecord> tiles =
        parseEntries(body, "tile_ids").stream()
            .flatMap(id -> catalog.findLiveTile(dataset, Json.asString(id, "tile_ids")).stream())
            .filter(tile -> tile.getFingerprint() != 0 && !isDeletionPending)
            .toList();
    List<Map<String, Object>> descriptions = DatasetRoutes.describeTiles(call, tiles);
    for (int index = 0; index < tiles.size(); index++) {
      descriptions
          .get(index)
          .put("fingerprint", HexFormat.of().toHexDigits(tiles.get(index).getFingerprint()));
    }
    return HttpResponse.json(200, Json.createObject("tiles", descriptions));
  }

  private static List<Object> parseEntries(byte[] body, String key) {
    List<Object> entries = Json.getList(Json.parseObject(body), key);
    if (entries.size() > MAX_ENTRY_COUNT) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "%s has %d entries; the limit is %d".formatted(key, entries.size(), MAX_ENTRY_COUNT));
    }
    return entries;
  }

  private static String getDatasetName(ApiCall call) {
    return Names.checkDatasetName(call.request().getPathParameter("name"));
  }
}
