package io.kelvin.cli.ingest;

import io.kelvin.client.TileUploader;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes the sources of a command's shard to its pipeline, with their live tiles. Of several with
 * one tile id, a later one waits for the first and cannot replace it. Thread-safe.
 */
final class TileSubmitter {
  /** This many ids of the greatest length fit in one request. */
  static final int LOOKUP_SIZE = 128;

  private static final int MAX_TILE_ID_LENGTH = 1024;

  private final IngestPipeline pipeline;
  private final TileUploader uploader;
  private final SourceInput.Context context;
  private final Map<String, CompletableFuture<?>> runningById = new ConcurrentHashMap<>();

  /** By a hash of the tile id, whether a source has been submitted; an id takes about 25 bytes. */
  private final LongObjectHashMap<Boolean> submittedByHash = new LongObjectHashMap<>();

  TileSubmitter(IngestPipeline pipeline, TileUploader uploader, SourceInput.Context context) {
    this.pipeline = pipeline;
    this.uploader = uploader;
    this.context = context;
  }

  /** Returns the sources of this command's shard, which from now on count as its tiles. */
  private List<Source> announceSources(List<Source> sources) {
    List<Source> selected =
        sources.stream()
            .filter(source -> context.options().shard().containsTile(source.getTileId()))
            .toList();
    synchronized (submittedByHash) {
      selected.forEach(
          source ->
              submittedByHash.putIfAbsent(Sha256.computePrefix(source.getTileId()), Boolean.FALSE));
    }
    pipeline.addExpectedTiles(selected.size());
    return selected;
  }

  private boolean containsTile(String tileId) {
    synchronized (submittedByHash) {
      return submittedByHash.containsKey(Sha256.computePrefix(tileId));
    }
  }

  /** Blocks until the pipeline has taken the last source. The future completes after them all. */
  CompletableFuture<?> submitSources(List<Source> sources) {
    List<Source> selected = announceSources(sources);
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (int start = 0; start < selected.size(); start += LOOKUP_SIZE) {
      List<Source> batch = selected.subList(start, Math.min(start + LOOKUP_SIZE, selected.size()));
      Map<String, Map<String, Object>> liveTiles = findLiveTiles(batch);
      futures.removeIf(CompletableFuture::isDone);
      batch.forEach(source -> futures.add(submitSource(source, liveTiles)));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }

  private Map<String, Map<String, Object>> findLiveTiles(List<Source> batch) {
    Map<String, Map<String, Object>> tiles = new HashMap<>();
    if (context.options().skipsUnchanged() && !pipeline.hasFatalFailure()) {
      List<String> tileIds =
          batch.stream()
              .map(Source::getTileId)
              .filter(tileId -> tileId.length() <= MAX_TILE_ID_LENGTH)
              .toList();
      try {
        uploader
            .findFingerprints(tileIds)
            .forEach(tile -> tiles.put(Json.getString(tile, "tile_id"), tile));
      } catch (KelvinException failure) {
        pipeline.recordFatalFailure(failure);
      }
    }
    return tiles;
  }

  private synchronized CompletableFuture<?> submitSource(
      Source source, Map<String, Map<String, Object>> liveTiles) {
    String tileId = source.getTileId();
    boolean isRepeatedId = false;
    if (source.failure() == null) {
      synchronized (submittedByHash) {
        isRepeatedId =
            Boolean.TRUE.equals(submittedByHash.put(Sha256.computePrefix(tileId), Boolean.TRUE));
      }
      runningById.getOrDefault(tileId, CompletableFuture.completedFuture(null)).join();
    }
    var input =
        new SourceInput(source, context, isRepeatedId, isRepeatedId ? null : liveTiles.get(tileId));
    CompletableFuture<?> future = pipeline.submitTile(input, this::containsTile);
    if (source.failure() != null) {
      return future;
    }
    runningById.put(tileId, future);
    return future.whenComplete((_, _) -> runningById.remove(tileId, future));
  }
}
