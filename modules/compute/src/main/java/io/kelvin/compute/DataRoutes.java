package io.kelvin.compute;

import io.kelvin.cluster.ChunkResponses;
import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.Ticket;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.result.ZeroChunk;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import io.kelvin.transport.http.RangeResponses;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The HTTP routes that carry bulk data. A ticket from a coordinator authorizes each request. */
record DataRoutes(
    DataUrls urls, TicketChecker checker, TileUploader uploader, ResultDownloader downloader) {

  HttpRouter createRouter() {
    return new HttpRouter()
        .add("PUT", DataUrls.UPLOAD_ROUTE, this::uploadTile)
        .add("GET", DataUrls.UPLOAD_ROUTE, this::getUploadStatus)
        .add("GET", DataUrls.DOWNLOAD_ROUTE, this::downloadResult);
  }

  private CompletableFuture<HttpResponse> uploadTile(HttpRequest request) {
    Ticket ticket = urls.readUploadTicket(request);
    return checker
        .checkUpload(ticket)
        .thenAccept(uploader::setMaxRunningCount)
        .thenCompose(_ -> uploadTile(request, ticket.tokenId()));
  }

  private CompletableFuture<HttpResponse> uploadTile(HttpRequest request, long tokenId) {
    // Without base_version, the catalog could not recognize a delayed retry.
    request.getRequiredParameter("base_version");
    long baseVersion = request.getLongParameter("base_version", 0);
    TileUpload upload =
        TileUpload.newBuilder()
            .setDataset(request.getPathParameter("dataset"))
            .setTokenId(tokenId)
            .setTileId(request.getRequiredParameter("tile_id"))
            .setContentHash(request.getRequiredParameter("content_hash"))
            .setReplace(request.getBooleanParameter("replace", false))
            .setKeepBoth(request.getBooleanParameter("keep_both", false))
            .setDryRun(request.getBooleanParameter("dry_run", false))
            .setBaseVersion(baseVersion)
            .setMaxSupersededVersion(
                Math.clamp(
                    request.getLongParameter("max_superseded_version", 0),
                    0,
                    Math.max(0, baseVersion)))
            .setRequestId(request.getRequiredParameter("request_id"))
            .build();
    return uploader
        .upload(
            upload,
            request.getContentLength(),
            request.getLongParameter("metadata_length", 0),
            request.getBody(),
            request::isClientConnected)
        .thenApply(DataRoutes::createResponse);
  }

  /** Asks no coordinator, so that an election does not end the wait of the upload's client. */
  private CompletableFuture<HttpResponse> getUploadStatus(HttpRequest request) {
    Ticket ticket = urls.readUploadTicket(request);
    String requestId = request.getRequiredParameter("request_id");
    Optional<String> reason = uploader.findWaitReason(ticket.tokenId(), requestId);
    if (reason.isPresent()) {
      return CompletableFuture.completedFuture(
          HttpResponse.json(200, Json.createObject("wait_reason", reason.get())));
    }
    long progressCount =
        uploader
            .findProgressCount(ticket.tokenId(), requestId)
            .orElseThrow(
                () ->
                    new KelvinException(
                        ErrorCode.NOT_FOUND,
                        "no upload with request_id %s is being stored or checked on this node"
                            .formatted(Json.describe(requestId))));
    return CompletableFuture.completedFuture(
        HttpResponse.json(200, Json.createObject("progress_count", progressCount)));
  }

  private CompletableFuture<HttpResponse> downloadResult(HttpRequest request) {
    Ticket ticket = urls.readDownloadTicket(request);
    return checker
        .checkDownload(ticket)
        .thenCompose(_ -> downloadResult(request, DataUrls.parseDownload(request, ticket)))
        .thenCompose(response -> RangeResponses.serveObject(request, response));
  }

  private CompletableFuture<HttpResponse> downloadResult(
      HttpRequest request, DataUrls.Download download) {
    String zarrKey = request.getParameter("key");
    if (zarrKey == null) {
      return downloader.downloadPack(download).thenApply(RangeResponses::addEtag);
    }
    Optional<ZeroChunk> zeroChunk = ChunkResponses.readZeroChunk(request);
    return downloader
        .downloadChunk(download, zarrKey)
        .thenApply(response -> ChunkResponses.addChunkHeaders(response, zarrKey))
        .thenCompose(downloader::spoolResponse)
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.NOT_FOUND
                    ? CompletableFuture.completedFuture(
                        ChunkResponses.createEmptyResponse(zarrKey, zeroChunk))
                    : CompletableFuture.failedFuture(failure));
  }

  private static HttpResponse createResponse(TileAcknowledgement acknowledgement) {
    Map<String, Object> body =
        Json.createObject(
            "tile_id", acknowledgement.getTileId(),
            "version", acknowledgement.getVersion(),
            "reading_count", acknowledgement.getReadingCount(),
            "replicas", acknowledgement.getReplicaNodeIdsList());
    if (acknowledgement.getSupersededTileIdsCount() > 0) {
      body.put("superseded_tile_ids", acknowledgement.getSupersededTileIdsList());
    }
    if (acknowledgement.getOverlapsCount() > 0) {
      body.put(
          "overlaps",
          acknowledgement.getOverlapsList().stream()
              .map(
                  overlap ->
                      Json.createObject(
                          "tile_id",
                          overlap.getTileId(),
                          "reading_count",
                          overlap.getReadingCount()))
              .toList());
    }
    return HttpResponse.json(200, body);
  }
}
