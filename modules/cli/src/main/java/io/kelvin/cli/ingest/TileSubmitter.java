package io.kelvin.cli.ingest;

import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Passes the sources of a command's shard to its pipeline, with their live tiles. Of several with
 * one tile id, a later one waits for the first. Thread-safe.
 */
final class TileSubmitter {
  /** This many ids of the greatest length fit in one request. */
  static final int LOOKUP_SIZE = 128;

  private static final int MAX_TILE_ID_LENGTH = 1024;

  private final IngestPipeline pipeline;
  private final SourceInput.Context context;
  private final Map<String, CompletableFuture<?>> runningById = new ConcurrentHashMap<>();

  TileSubmitter(IngestPipeline pipeline, SourceInput.Context context) {
    this.pipeline = pipeline;
    this.context = context;
  }

  /** Counts {@code source} among the command's tiles. Returns whether its shard is this one. */
  boolean announceSource(Source source) {
    context.commandTiles().addSource(source);
    if (source.failure() != null
        && (source.isArchive()
            || FileKind.classifyName(source.getFile().getName()) == FileKind.OTHER)) {
      context.commandTiles().addListingFailure(source.getLocation()); // It may be a directory.
    }
    boolean isSelected = context.options().shard().containsTile(source.getTileId());
    pipeline.addExpectedTiles(isSelected ? 1 : 0);
    return isSelected;
  }

  /**
   * Blocks until the pipeline has taken the last of the announced {@code sources}. The future
   * completes after them all.
   *
   * @param postponedSources receives those to submit again once every listing has ended
   */
  CompletableFuture<?> submitSources(List<Source> sources, Consumer<Source> postponedSources) {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (int start = 0; start < sources.size(); start += LOOKUP_SIZE) {
      List<Source> batch = sources.subList(start, Math.min(start + LOOKUP_SIZE, sources.size()));
      Map<String, Map<String, Object>> liveTiles = findLiveTiles(batch);
      futures.removeIf(CompletableFuture::isDone);
      batch.forEach(source -> futures.add(submitSource(source, liveTiles, postponedSources)));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }

  /** Records which live tiles the {@code sources} of other shards could supersede. */
  CompletableFuture<?> submitDryRuns(Collection<Source> sources) {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (Source source : sources) {
      futures.removeIf(CompletableFuture::isDone);
      futures.add(
          pipeline
              .submitDryRun(
                  new SourceInput(source, context, List.of()), source.listTileIds().getLast())
              .thenAccept(
                  tileId -> tileId.ifPresent(id -> context.commandTiles().addSuccessor(id, source)))
              .exceptionally(
                  failure -> {
                    context
                        .commandTiles()
                        .addUncheckedSource(source, KelvinException.from(failure).getMessage());
                    return null;
                  }));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }

  private Map<String, Map<String, Object>> findLiveTiles(List<Source> batch) {
    Map<String, Map<String, Object>> tiles = new HashMap<>();
    if (context.options().skipsUnchanged() && !pipeline.hasFatalFailure()) {
      List<String> tileIds =
          batch.stream()
              .flatMap(source -> source.listTileIds().stream())
              .filter(tileId -> tileId.length() <= MAX_TILE_ID_LENGTH)
              .toList();
      try {
        for (List<String> ids :
            tileIds.stream().gather(Gatherers.windowFixed(LOOKUP_SIZE)).toList()) {
          context
              .uploader()
              .findFingerprints(ids)
              .forEach(tile -> tiles.put(Json.getString(tile, "tile_id"), tile));
        }
      } catch (KelvinException failure) {
        pipeline.recordFatalFailure(failure);
      }
    }
    return tiles;
  }

  private synchronized CompletableFuture<?> submitSource(
      Source source,
      Map<String, Map<String, Object>> liveTiles,
      Consumer<Source> postponedSources) {
    String tileId = source.getTileId();
    if (source.failure() == null) {
      runningById.getOrDefault(tileId, CompletableFuture.completedFuture(null)).join();
    }
    var input =
        new SourceInput(
            source,
            context,
            source.listTileIds().stream()
                .flatMap(id -> Stream.ofNullable(liveTiles.get(id)))
                .toList());
    CompletableFuture<?> future =
        pipeline
            .submitTile(input, id -> context.commandTiles().isProtected(id, source))
            .thenAccept(
                isFinished -> {
                  if (!isFinished) {
                    postponedSources.accept(source);
                  }
                });
    if (source.failure() != null) {
      return future;
    }
    runningById.put(tileId, future);
    return future.whenComplete((_, _) -> runningById.remove(tileId, future));
  }
}
