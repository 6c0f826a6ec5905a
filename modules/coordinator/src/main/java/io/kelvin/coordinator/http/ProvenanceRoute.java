package io.kelvin.coordinator.http;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.ProvenancePage;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.transport.http.HttpResponse;
import java.util.HexFormat;
import java.util.Map;

/** Lists the tiles of a result's snapshot that meet its query's area and time. */
final class ProvenanceRoute {
  static final String PATH = "/v1/provenance";

  private static final int DEFAULT_LIMIT = 1_000;
  private static final int MAX_LIMIT = 10_000;

  private ProvenanceRoute() {}

  /** Returns the attribute {@code cluster_id} of results. */
  static String formatClusterId(Catalog catalog) {
    return HexFormat.of().toHexDigits(catalog.getLineage().getClusterId());
  }

  static HttpResponse listTiles(ApiCall call, Query query) {
    Catalog catalog = call.leader().term().getCatalog();
    String clusterId = call.request().getParameter("cluster_id");
    if (clusterId != null && !clusterId.equals(formatClusterId(catalog))) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "the result is of cluster_id %s, and this cluster is %s; its versions have other tiles"
              .formatted(Json.describe(clusterId), formatClusterId(catalog)));
    }
    long version = call.request().getLongParameter("snapshot_version", -1);
    ProvenancePage page =
        catalog.listProvenance(
            query,
            version >= 0 ? version : resolveVersion(catalog, query),
            call.request().getLongParameter("after", 0),
            call.getLimit(DEFAULT_LIMIT, MAX_LIMIT));
    return HttpResponse.json(
        200,
        Json.createObject(
            "snapshot_version", page.snapshotVersion(),
            "tiles", page.tiles().stream().map(ProvenanceRoute::describeTile).toList(),
            "next_after", page.nextAfterVersion()));
  }

  private static long resolveVersion(Catalog catalog, Query query) {
    String name = query.snapshotName();
    return name == null
        ? query.snapshotVersion().orElse(catalog.getVersion())
        : catalog.getPinnedVersion(query.dataset(), name);
  }

  private static Map<String, Object> describeTile(TileRecord tile) {
    return Json.createObject(
        "tile_id", tile.getTileId(),
        "version", tile.getVersion(),
        "source", tile.getSource().isEmpty() ? null : tile.getSource(),
        "content_hash", tile.getContentHash());
  }
}
