package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_QUERY;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.cluster.ChunkResponses;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.coordinator.query.QueryTable;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.result.ExplicitZeros;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.SlicePackWriter;
import io.kelvin.result.ZeroChunk;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.RangeResponses;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A query's result: as slice packs while it runs, and as a Zarr store once it has succeeded. */
final class ResultRoutes {
  private static final int MAX_CACHED_SCHEMA_COUNT = 32;
  private static final Pattern CHUNK_KEY = Pattern.compile(".+/c[./][0-9./]+");

  /**
   * A schema holds its query's text and mask, which take about four times the text's length. The
   * cache and the requests in progress each get this length.
   */
  private static final long MAX_CACHED_TEXT_LENGTH =
      CoordinatorMemory.ofThisProcess().getBytes(Share.RESULT_SCHEMAS) / (2 * 4);

  private static final int MAX_UNCHARGED_TEXT_LENGTH = 4 << 10;

  private record SchemaKey(long queryId, long planHash, int textLength) {}

  /** Holds no schema, so it can wait for a lost slice outside of {@link #textBudget}. */
  private record PendingResponse(CompletableFuture<HttpResponse> response) {}

  private final NodeUrls urls;
  private final Executor worker;
  private final ByteBudget textBudget = new ByteBudget(MAX_CACHED_TEXT_LENGTH);
  private final ChunkRelay relay = new ChunkRelay();
  private final SequencedMap<SchemaKey, CompletableFuture<ResultSchema>> schemas =
      new LinkedHashMap<>();

  /**
   * @param worker builds schemas and coordinate arrays, which would stall the event loop
   */
  ResultRoutes(NodeUrls urls, Executor worker) {
    this.urls = urls;
    this.worker = worker;
  }

  /** Returns whether the path is that of a chunk of a result array or of a coordinate. */
  static boolean isChunkPath(List<String> segments) {
    return CHUNK_KEY.matcher(findStoreKey(segments)).matches();
  }

  /** Returns the key of a path in a result's Zarr store, and an empty string for any other. */
  static String findStoreKey(List<String> segments) {
    int keyIndex = segments.indexOf("result.zarr") + 1;
    return keyIndex > 2 && segments.subList(0, 2).equals(List.of("v1", "queries"))
        ? String.join("/", segments.subList(keyIndex, segments.size()))
        : "";
  }

  void addTo(LeaderRouter router, Authenticator authenticator) {
    router.addRoute(
        "GET",
        "/v1/queries/{id}/result-token",
        USER_ROLE_QUERY,
        call -> CompletableFuture.completedFuture(issueResultToken(call, authenticator)));
    router.addRoute("GET", "/v1/queries/{id}/slices", USER_ROLE_QUERY, this::listSlices);
    router.addRoute(
        "GET",
        "/v1/queries/{id}/metadata",
        USER_ROLE_QUERY,
        call -> serveWithinBudget(call, this::getMetadata));
    router.addRoute(
        "GET",
        "/v1/queries/{id}/preview",
        USER_ROLE_QUERY,
        call -> serveWithinBudget(call, this::getPreview));
    router.addRoute(
        "GET",
        "/v1/queries/{id}/result.zarr/{key...}",
        USER_ROLE_QUERY,
        call ->
            serveWithinBudget(call, this::getZarrObject).thenCompose(PendingResponse::response));
  }

  private static HttpResponse issueResultToken(ApiCall call, Authenticator authenticator) {
    long queryId = getStatus(call).record().getSpec().getQueryId();
    String token = authenticator.signResultToken(new ResultToken(queryId, call.getTokenId()));
    return HttpResponse.json(200, Map.of("token", token)).withHeader("Cache-Control", "no-store");
  }

  /** Each running request can hold a schema that has left the cache, so they wait for a budget. */
  private <T> CompletableFuture<T> serveWithinBudget(
      ApiCall call, Function<ApiCall, CompletableFuture<T>> handler) {
    LeaderTerm term = call.leader().term();
    int textLength =
        term.getCatalog()
            .findQuery(QueryRoutes.getQueryId(call))
            .map(record -> record.getSpec().getQueryJsonBytes().size())
            .orElse(0);
    if (textLength <= MAX_UNCHARGED_TEXT_LENGTH) {
      return handler.apply(call);
    }
    return textBudget
        .acquire(textLength)
        .thenComposeAsync(
            _ -> {
              term.checkNotEnded();
              return handler.apply(call);
            },
            term.getLoop())
        .whenComplete((_, _) -> textBudget.release(textLength));
  }

  private CompletableFuture<HttpResponse> listSlices(ApiCall call) {
    String cursor = call.request().getParameter("cursor");
    return call.leader()
        .queries()
        .getTable()
        .awaitSlices(
            QueryRoutes.getQueryId(call), cursor == null ? "" : cursor, call.getWaitMillis())
        .thenApply(page -> HttpResponse.json(200, describePage(call, page)));
  }

  private Map<String, Object> describePage(ApiCall call, QueryTable.SlicePage page) {
    QueryStatus status = page.status();
    checkNotReleased(status.record());
    Map<String, Object> json = QueryJson.describeStatus(status);
    List<Map<String, Object>> slices = new ArrayList<>();
    json.put("cursor", page.cursor());
    json.put("slices", slices);
    PlanShape shape = status.shape();
    if (shape == null
        || status.state() == QueryStatus.State.FAILED
        || status.state() == QueryStatus.State.CANCELLED) {
      return json;
    }
    json.put("plan_hash", formatPlanHash(shape));
    boolean hasSucceeded = status.state() == QueryStatus.State.SUCCEEDED;
    NodeUrls.Downloads downloads = urls.createDownloads(call, shape.getPlanHash());
    for (SliceResult slice : page.slices()) {
      if (slice.getLength() > 0) {
        if (hasSucceeded) {
          downloads.checkRelays();
        }
        slices.add(
            Json.createObject(
                "slice", slice.getSlice(),
                "length", slice.getLength(),
                "urls", downloads.createUrls(slice)));
      }
    }
    if (hasSucceeded) {
      json.put(
          "slice_count",
          status.record().getSlicesList().stream().filter(slice -> slice.getLength() > 0).count());
    }
    return json;
  }

  private CompletableFuture<HttpResponse> getMetadata(ApiCall call) {
    QueryStatus status = getStatus(call);
    PlanShape shape = status.shape();
    if (shape == null) {
      if (status.record().getPhase() == QueryPhase.QUERY_PHASE_ACTIVE) {
        // A client can have seen the plan at an earlier leader; the driver reports it again.
        throw new KelvinException(ErrorCode.UNAVAILABLE, "the query has no plan yet");
      }
      throw createStateError(status, "has no plan");
    }
    return getSchema(status.record().getSpec(), shape)
        .thenApplyAsync(
            schema -> {
              SlicePackWriter pack = new SlicePackWriter();
              schema.getMetadata().forEach(pack::add);
              return RangeResponses.addEtag(
                      HttpResponse.bytes(200, HttpResponse.BINARY_TYPE, pack.toByteArray()))
                  .withHeader("Kelvin-Plan-Hash", formatPlanHash(shape));
            },
            worker);
  }

  private CompletableFuture<PendingResponse> getZarrObject(ApiCall call) {
    String key = call.request().getPathParameter("key");
    long queryId = QueryRoutes.getQueryId(call);
    if (CHUNK_KEY.matcher(key).matches()
        && call.leader().term().getCatalog().findQuery(queryId).isEmpty()) {
      throw createReleasedError(queryId);
    }
    QueryRecord record = getRecordWithResult(call);
    return getSchema(record.getSpec(), record.getShape())
        .thenComposeAsync(
            schema -> {
              schema
                  .findChunkShape(key)
                  .ifPresent(shape -> ChunkResponses.checkChunkShape(call.request(), shape));
              OptionalInt block = schema.findBlock(key);
              return block.isPresent()
                  ? CompletableFuture.completedFuture(
                      new PendingResponse(
                          serveChunk(
                              call, record, block.getAsInt(), key, schema.findZeroChunk(key))))
                  : CompletableFuture.supplyAsync(
                          () ->
                              getMetadataObject(schema, call.request().getPathParameter("id"), key),
                          worker)
                      .thenApply(
                          response ->
                              new PendingResponse(CompletableFuture.completedFuture(response)));
            },
            call.leader().term().getLoop());
  }

  private CompletableFuture<HttpResponse> getPreview(ApiCall call) {
    QueryRecord record = getRecordWithResult(call);
    return getSchema(record.getSpec(), record.getShape())
        .thenComposeAsync(
            schema -> Previews.fetchPreview(call, record, schema, worker),
            call.leader().term().getLoop());
  }

  private CompletableFuture<HttpResponse> serveChunk(
      ApiCall call, QueryRecord record, int block, String key, Optional<ZeroChunk> zeroChunk) {
    SliceResult slice = findSlice(record.getSlicesList(), block);
    if (slice.getLength() == 0) {
      return CompletableFuture.completedFuture(ChunkResponses.createEmptyResponse(key, zeroChunk));
    }
    return !ChunkResponses.allowsRedirect(call.request())
        ? relay.fetchChunk(
            call.leader(),
            () -> createDownloads(call, record).chooseServers(slice),
            record.getSpec().getQueryId(),
            record.getShape().getPlanHash(),
            slice,
            key,
            zeroChunk)
        : CompletableFuture.completedFuture(
            ChunkResponses.createRedirect(
                key, zeroChunk, createDownloads(call, record).createUrls(slice)));
  }

  private NodeUrls.Downloads createDownloads(ApiCall call, QueryRecord record) {
    NodeUrls.Downloads downloads = urls.createDownloads(call, record.getShape().getPlanHash());
    downloads.checkRelays();
    return downloads;
  }

  private static HttpResponse getMetadataObject(ResultSchema schema, String queryId, String key) {
    Map<String, byte[]> objects = schema.getMetadata();
    if (key.isEmpty()) {
      return listGroup(queryId, objects.keySet());
    }
    objects.putAll(
        ExplicitZeros.convertMetadata(
            Objects.requireNonNull(objects.get(ResultSchema.METADATA_KEY))));
    byte[] bytes = objects.get(key);
    if (bytes == null) {
      throw new KelvinException(ErrorCode.NOT_FOUND, "the result has no key " + Json.describe(key));
    }
    boolean isJson = key.endsWith(ResultSchema.METADATA_KEY);
    return RangeResponses.addEtag(
        HttpResponse.bytes(200, isJson ? "application/json" : HttpResponse.BINARY_TYPE, bytes));
  }

  /**
   * Returns the links by which fsspec finds the arrays without consolidated metadata. It ignores
   * links that do not start with the requested URL, so {@code queryId} is spelled as in the
   * request. No character of a valid id or of a key is special in HTML.
   */
  private static HttpResponse listGroup(String queryId, Set<String> keys) {
    String link = "<a href=\"/v1/queries/" + queryId + "/result.zarr/%s\">%<s</a>\n";
    String page =
        keys.stream()
            .map(key -> key.replaceFirst("/.*", "/"))
            .distinct()
            .map(link::formatted)
            .collect(Collectors.joining());
    return HttpResponse.bytes(200, "text/html", page.getBytes(StandardCharsets.UTF_8));
  }

  private static SliceResult findSlice(List<SliceResult> slices, int block) {
    int low = 0;
    int high = slices.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      SliceResult slice = slices.get(middle);
      if (block < slice.getFirstBlock()) {
        high = middle - 1;
      } else if (block - slice.getFirstBlock() >= slice.getBlockCount()) {
        low = middle + 1;
      } else {
        return slice;
      }
    }
    throw new KelvinException(ErrorCode.INTERNAL, "no slice of the result has block " + block);
  }

  private CompletableFuture<ResultSchema> getSchema(QuerySpec spec, PlanShape shape) {
    SchemaKey key =
        new SchemaKey(spec.getQueryId(), shape.getPlanHash(), spec.getQueryJsonBytes().size());
    CompletableFuture<ResultSchema> schema = schemas.get(key);
    if (schema == null) {
      schema = CompletableFuture.supplyAsync(() -> createSchema(spec, shape), worker);
    }
    schemas.putLast(key, schema);
    while (schemas.size() > MAX_CACHED_SCHEMA_COUNT
        || schemas.entrySet().stream().mapToLong(ResultRoutes::getChargedLength).sum()
            > MAX_CACHED_TEXT_LENGTH) {
      schemas.pollFirstEntry();
    }
    return schema;
  }

  /** Returns the text's length, plus 2 for each time step, whose edge takes 8 bytes. */
  private static long getChargedLength(
      Map.Entry<SchemaKey, CompletableFuture<ResultSchema>> entry) {
    CompletableFuture<ResultSchema> schema = entry.getValue();
    int stepCount =
        schema.state() == Future.State.SUCCESS ? schema.resultNow().getGrid().getStepCount() : 0;
    return entry.getKey().textLength() + 2L * stepCount;
  }

  private static ResultSchema createSchema(QuerySpec spec, PlanShape shape) {
    Query query = QuerySpecs.parseQuery(spec);
    return new ResultSchema(
        query,
        BlockLayouts.create(query.grid(), shape),
        AccumulatorLayout.create(query, StatsMessages.getDatasetStats(spec)).getResultArrays(),
        spec.getSnapshotVersion());
  }

  private static QueryStatus getStatus(ApiCall call) {
    QueryTable table = call.leader().queries().getTable();
    return table.getStatus(table.getRecord(QueryRoutes.getQueryId(call)));
  }

  private static QueryRecord getRecordWithResult(ApiCall call) {
    QueryStatus status = getStatus(call);
    if (status.state() != QueryStatus.State.SUCCEEDED) {
      throw createStateError(status, "has no result");
    }
    checkNotReleased(status.record());
    return status.record();
  }

  private static void checkNotReleased(QueryRecord record) {
    if (record.getIsReleased()) {
      throw createReleasedError(record.getSpec().getQueryId());
    }
  }

  /** A Zarr reader takes 404 for an empty chunk, so a result that is gone must not get 404. */
  private static KelvinException createReleasedError(long queryId) {
    return new KelvinException(
        ErrorCode.CONFLICT,
        "the result of query %s was released or has expired".formatted(QueryIds.format(queryId)));
  }

  private static KelvinException createStateError(QueryStatus status, String problem) {
    return new KelvinException(
        ErrorCode.CONFLICT,
        "query %s %s; its state is %s"
            .formatted(
                QueryIds.format(status.record().getSpec().getQueryId()),
                problem,
                status.state().getWireName()));
  }

  private static String formatPlanHash(PlanShape shape) {
    return HexFormat.of().toHexDigits(shape.getPlanHash());
  }
}
