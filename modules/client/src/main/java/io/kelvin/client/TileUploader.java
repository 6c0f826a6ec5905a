package io.kelvin.client;

import io.kelvin.core.DryRun;
import io.kelvin.core.DuplicateTile;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import io.kelvin.core.UploadBacklog;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uploads encoded tiles of one dataset through the compute nodes. Thread-safe. */
public final class TileUploader {
  private static final long MAX_SESSION_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An attempt covers a transfer, two fsyncs and a commit, so it outlasts a plain request. */
  private static final int TIMEOUT_FACTOR = 3;

  private static final int MIN_BYTES_PER_MILLI = 5000;

  /** How often an attempt's timeout is extended while its compute node answers health checks. */
  private static final int MAX_EXTENSION_COUNT = 15;

  /** How many such series of extensions an attempt gets while other uploads make progress. */
  private static final int MAX_SERIES_COUNT = 20;

  /** The upload URLs, and the catalog version at which they were issued. */
  private record Session(
      long baseVersion,
      long tileFormatVersion,
      boolean supportsDryRun,
      List<String> urls,
      List<String> fallbackUrls,
      long creationNanos) {
    List<String> listAllUrls() {
      return Stream.concat(urls.stream(), fallbackUrls.stream()).toList();
    }
  }

  private final Coordinators coordinators;
  private final String datasetPath;
  private final SuspectHosts suspectHosts = new SuspectHosts();

  /** Counts acknowledgements and reports of an advancing queue; a rerun adds no catalog version. */
  private final AtomicLong progressCount = new AtomicLong();

  private final AtomicLong latestBaseVersion = new AtomicLong();
  private final Lock progressLock = new ReentrantLock();

  private volatile BiConsumer<String, String> waitListener = (_, _) -> {};
  private @Nullable Session cachedSession;
  private volatile @Nullable KelvinException sessionFailure;

  TileUploader(Coordinators coordinators, String datasetPath) {
    this.coordinators = coordinators;
    this.datasetPath = datasetPath;
  }

  /** {@code listener} repeatedly gets the tile id and the reason of a slow duplicate check. */
  public void setWaitListener(BiConsumer<String, String> listener) {
    waitListener = listener;
  }

  /** Returns the latest tile format version that the cluster accepts, which an upgrade raises. */
  public long getTileFormatVersion() {
    return getSession().tileFormatVersion();
  }

  /** Describes the live tile {@code tileId}, if the dataset has one. */
  public Optional<Map<String, Object>> findTile(String tileId) {
    try {
      return Optional.of(
          coordinators.getJson(datasetPath + "/tiles/" + Coordinators.encode(tileId)));
    } catch (KelvinException failure) {
      if (failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /** Passes the id of each live tile of the dataset, which must exist, to {@code visitor}. */
  public void visitTileIds(Consumer<String> visitor) {
    for (long version = 0; version >= 0; ) {
      Map<String, Object> page =
          coordinators.getJson(datasetPath + "/tiles?limit=10000&after=" + version);
      Json.getList(page, "tiles")
          .forEach(tile -> visitor.accept(Json.getString(Json.asObject(tile, "tiles"), "tile_id")));
      version = page.get("next_after") == null ? -1 : Json.getLong(page, "next_after");
    }
  }

  /** Describes those of the live tiles {@code tileIds} that have a {@code fingerprint}. */
  public List<Map<String, Object>> findFingerprints(List<String> tileIds) {
    byte[] body = Json.writeBytes(Map.of("tile_ids", tileIds));
    Map<String, Object> reply =
        coordinators.sendJson("POST", datasetPath + "/fingerprints/lookup", body);
    return Json.getList(reply, "tiles").stream().map(tile -> Json.asObject(tile, "tiles")).toList();
  }

  /** Records the fingerprints of the tiles' sources, by the tiles' versions. */
  public void recordFingerprints(Map<Long, String> fingerprints) {
    List<Map<String, Object>> tiles =
        fingerprints.entrySet().stream()
            .map(
                tile -> Json.createObject("version", tile.getKey(), "fingerprint", tile.getValue()))
            .toList();
    coordinators.sendJson(
        "POST", datasetPath + "/fingerprints", Json.writeBytes(Map.of("tiles", tiles)));
  }

  /** Uploads a tile that belongs to no batch, and whose duplicates are not kept. */
  public Map<String, Object> uploadTile(
      String tileId, byte[] tile, String contentHash, boolean replace) {
    return uploadTile(tileId, tile, contentHash, new ConflictOptions(replace, false, _ -> false));
  }

  /**
   * Uploads a tile and waits for its commit.
   *
   * @param contentHash identifies the content and options, as hexadecimal digits
   * @return the acknowledgement: tile_id, version, reading_count, replicas and, if there are any,
   *     superseded_tile_ids
   */
  public Map<String, Object> uploadTile(
      String tileId, byte[] tile, String contentHash, ConflictOptions options) {
    return uploadTile(tileId, tile, contentHash, TileMetadata.EMPTY, "", options);
  }

  /**
   * Like the other overloads, with what the tile's file states about it.
   *
   * @param source the path or URL of the file, without credentials, or empty
   */
  public Map<String, Object> uploadTile(
      String tileId,
      byte[] tile,
      String contentHash,
      TileMetadata metadata,
      String source,
      ConflictOptions options) {
    Map<String, Object> members = metadata.toJson();
    members.put(
        "source", source.substring(0, Math.min(source.length(), TileMetadata.MAX_SOURCE_LENGTH)));
    byte[] json =
        metadata.equals(TileMetadata.EMPTY) && source.isEmpty()
            ? new byte[0]
            : Json.writeBytes(members);
    boolean replace = options.replace();
    // A replace must see every earlier change of the tile, so it cannot use a cached version.
    Session session = replace ? fetchSession() : getSession();
    if (options.isDryRun() && !session.supportsDryRun()) {
      throw DryRun.createUnsupportedError();
    }
    String parameters =
        "&tile_id=%s&replace=%s&base_version=%s&request_id=%s&content_hash=%s&keep_both=%s"
                .formatted(
                    Coordinators.encode(tileId),
                    replace,
                    session.baseVersion(),
                    Coordinators.createRequestId(),
                    contentHash,
                    options.keepBoth())
            + (options.isDryRun() ? "&dry_run=true" : "")
            + (json.length == 0 ? "" : "&metadata_length=" + json.length);
    // The first conflict names the duplicate, which a second request may then supersede.
    long maxSupersededVersion = 0;
    while (true) {
      try {
        return putWithRetries(
            session,
            tileId,
            parameters + "&max_superseded_version=" + maxSupersededVersion,
            json,
            tile);
      } catch (KelvinException failure) {
        DuplicateTile duplicate = DuplicateTile.parseConflict(failure).orElseThrow(() -> failure);
        if (!replace
            || duplicate.version() <= maxSupersededVersion
            || options.isInBatch().test(duplicate.tileId())) {
          throw failure;
        }
        maxSupersededVersion = duplicate.version();
      }
    }
  }

  private Map<String, Object> putWithRetries(
      Session firstSession, String tileId, String parameters, byte[] metadata, byte[] tile) {
    Session session = firstSession;
    Retry retry = coordinators.createRetry().deferDeadline();
    Set<String> untrustedOrigins = new HashSet<>();
    Set<String> failedOrigins = new HashSet<>();
    long lastProgress = getKnownProgress();
    while (true) {
      List<String> urls = selectUrls(session, failedOrigins);
      String url = urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
      int timeoutMillis =
          TIMEOUT_FACTOR * retry.getAttemptTimeoutMillis() + tile.length / MIN_BYTES_PER_MILLI;
      HttpCall call = coordinators.createCall("PUT", url + parameters, timeoutMillis);
      long startMillis = retry.getElapsedMillis();
      AtomicLong nodeProgressCount = new AtomicLong();
      AtomicBoolean hasAdvancedOnNode = new AtomicBoolean();
      long idleMillis;
      KelvinException failure;
      try {
        Map<String, Object> acknowledgement =
            putTile(
                call,
                url,
                metadata,
                tile,
                timeoutMillis,
                getKnownProgress(),
                () -> {
                  boolean isAdvancing =
                      fetchIsAdvancing(tileId, url + parameters, timeoutMillis, nodeProgressCount);
                  hasAdvancedOnNode.compareAndSet(false, isAdvancing);
                  return isAdvancing;
                });
        progressCount.incrementAndGet();
        return acknowledgement;
      } catch (IOException networkFailure) {
        failure = Retry.toException(url, networkFailure);
        idleMillis = failure.getCode() == ErrorCode.TIMEOUT ? call.getWriteIdleMillis() : 0;
      } catch (KelvinException errorReply) {
        failure = errorReply;
        idleMillis = call.getWriteIdleMillis();
      }
      // An attempt counts as advancing until its connection breaks, or its body stalls or ends.
      long advancingMillis = retry.getElapsedMillis() - startMillis - idleMillis;
      if (advancingMillis >= Retry.INITIAL_TIMEOUT_MILLIS || hasAdvancedOnNode.get()) {
        retry.recordInterruption();
      }
      if (Retry.hasUntrustedCertificate(failure.getCause())) {
        untrustedOrigins.add(HttpCall.getOrigin(url));
        if (session.listAllUrls().stream()
            .map(HttpCall::getOrigin)
            .allMatch(untrustedOrigins::contains)) {
          throw failure;
        }
      } else if (!isRetryable(failure)) {
        throw failure;
      }
      suspectHosts.addFailure(url);
      failedOrigins.add(HttpCall.getOrigin(url));
      if (UploadBacklog.isAdvancing(failure)) {
        progressCount.incrementAndGet();
      }
      if (UploadBacklog.isQueued(failure) && getKnownProgress() != lastProgress) {
        // The cluster is busy, not unavailable, so the retry timeout starts again.
        lastProgress = getKnownProgress();
        retry.deferDeadline();
      }
      retry.awaitNextAttempt(failure);
      session = getSession();
    }
  }

  /**
   * Returns the URLs for an upload's next attempt. An attempt can outlast a suspicion, so {@code
   * failedOrigins} are excluded until every node has failed, which clears them.
   */
  private List<String> selectUrls(Session session, Set<String> failedOrigins) {
    Predicate<String> isUntried =
        url -> failedOrigins.isEmpty() || !failedOrigins.contains(HttpCall.getOrigin(url));
    if (session.listAllUrls().stream().noneMatch(isUntried)) {
      failedOrigins.clear();
    }
    List<String> urls = session.urls().stream().filter(isUntried).toList();
    return suspectHosts.filterUrls(
        urls.stream().allMatch(suspectHosts::isSuspect)
            ? session.listAllUrls().stream().filter(isUntried).toList()
            : urls);
  }

  /** A refused URL is replaced by a new one, which a coordinator denies to a revoked token. */
  private static boolean isRetryable(KelvinException failure) {
    return Retry.isTransient(failure)
        || failure.getCode() == ErrorCode.FENCED
        || failure.getCode() == ErrorCode.UNAUTHENTICATED;
  }

  private Map<String, Object> putTile(
      HttpCall call,
      String url,
      byte[] metadata,
      byte[] tile,
      int timeoutMillis,
      long startProgress,
      BooleanSupplier isAdvancing)
      throws IOException {
    call.addHeader("Content-Type", "application/octet-stream");
    call.setReadTimeout(Integer.MAX_VALUE); // The watchdog ends the call.
    Thread watchdog =
        Thread.startVirtualThread(
            () -> watchUpload(call, url, timeoutMillis, startProgress, isAdvancing));
    try (HttpReply reply = call.send(metadata, tile)) {
      return reply.readJson();
    } catch (IOException failure) {
      throw call.isAborted()
          ? new SocketTimeoutException(
              "the tile was not acknowledged within " + timeoutMillis + " ms")
          : failure;
    } finally {
      watchdog.interrupt();
    }
  }

  /**
   * Disconnects an overdue upload, unless its node is healthy: then the storage nodes are busy, and
   * a retry would only add to their load. Socket writes have no timeout of their own.
   */
  private void watchUpload(
      HttpCall call,
      String url,
      int timeoutMillis,
      long startProgress,
      BooleanSupplier isAdvancing) {
    try {
      long lastProgress = startProgress;
      for (int seriesCount = 1;
          waitWhileHealthy(call, url, timeoutMillis, isAdvancing) && seriesCount < MAX_SERIES_COUNT;
          seriesCount++) {
        long progress = fetchProgress(lastProgress, timeoutMillis);
        if (progress == lastProgress) {
          break;
        }
        lastProgress = progress;
      }
      if (!Thread.interrupted()) {
        call.abort();
      }
    } catch (InterruptedException | IOException _) {
      // The upload has ended, or its socket is already unusable.
    }
  }

  /**
   * Waits for one series of extensions, which starts again whenever {@code call} sends a part of
   * its body, or advances on its node. Returns false at the first failed health check.
   */
  private boolean waitWhileHealthy(
      HttpCall call, String url, int timeoutMillis, BooleanSupplier isAdvancing)
      throws InterruptedException {
    int extensionCount = 0;
    long delayMillis = timeoutMillis;
    while (extensionCount <= MAX_EXTENSION_COUNT) {
      Thread.sleep(delayMillis);
      delayMillis = timeoutMillis - call.getWriteIdleMillis();
      if (delayMillis > 0) {
        extensionCount = 0;
      } else if (isHealthy(url, timeoutMillis / TIMEOUT_FACTOR)) {
        extensionCount = extensionCount > 0 && isAdvancing.getAsBoolean() ? 0 : extensionCount + 1;
        delayMillis = timeoutMillis;
      } else {
        return false;
      }
    }
    return true;
  }

  /**
   * Asks a coordinator only if no progress beyond {@code lastProgress} is known, and for one upload
   * at a time: all waiting uploads become overdue together. It bypasses the cached session, whose
   * other users must not share this thread's interruption.
   */
  long fetchProgress(long lastProgress, int timeoutMillis) throws InterruptedException {
    if (getKnownProgress() <= lastProgress
        && progressLock.tryLock(timeoutMillis, TimeUnit.MILLISECONDS)) {
      try {
        if (getKnownProgress() <= lastProgress) {
          fetchSession();
        }
      } catch (KelvinException _) {
        // The upload then counts as stalled.
      } finally {
        progressLock.unlock();
      }
    }
    return getKnownProgress();
  }

  /** Returns a number that grows whenever an upload of this or another client is seen to end. */
  private long getKnownProgress() {
    return latestBaseVersion.get() + progressCount.get();
  }

  /**
   * Returns whether the writes of the upload to {@code url} have advanced since {@code lastCount}
   * was set, or whether it is in the duplicate check, and then tells the listener why. The node
   * ends a check that does not advance.
   */
  private boolean fetchIsAdvancing(
      String tileId, String url, int timeoutMillis, AtomicLong lastCount) {
    try (HttpReply reply =
        coordinators.createCall("GET", url, timeoutMillis / TIMEOUT_FACTOR).send(null)) {
      Map<String, Object> status = reply.readJson();
      if (status.containsKey("progress_count")) {
        long count = Json.getLong(status, "progress_count");
        long previousCount = lastCount.getAndSet(count);
        return previousCount != 0 && previousCount != count;
      }
      waitListener.accept(tileId, Json.getString(status, "wait_reason"));
      return true;
    } catch (IOException | KelvinException _) {
      return false;
    }
  }

  private boolean isHealthy(String uploadUrl, int timeoutMillis) {
    String url = HttpCall.getOrigin(uploadUrl) + "/health";
    try {
      coordinators.createCall("GET", url, timeoutMillis).send(null).close();
      return true;
    } catch (IOException | KelvinException failure) {
      return false;
    }
  }

  /** Threads that wait for one fetch share its failure, which has cost a whole retry timeout. */
  private Session getSession() {
    KelvinException earlierFailure = sessionFailure;
    synchronized (this) {
      KelvinException failure = sessionFailure;
      if (failure != null && !failure.equals(earlierFailure)) {
        throw new KelvinException(failure.getCode(), String.valueOf(failure.getMessage()), failure);
      }
      if (cachedSession == null
          || System.nanoTime() - cachedSession.creationNanos() > MAX_SESSION_AGE_NANOS) {
        try {
          cachedSession = fetchSession();
        } catch (KelvinException fetchFailure) {
          if (Retry.isTransient(fetchFailure)) {
            sessionFailure = fetchFailure;
          }
          throw fetchFailure;
        }
      }
      return cachedSession;
    }
  }

  private Session fetchSession() {
    Map<String, Object> reply =
        coordinators.sendJson("POST", datasetPath + "/uploads", new byte[0]);
    List<String> urls =
        Json.getList(reply, "urls").stream().map(url -> Json.asString(url, "urls")).toList();
    if (urls.isEmpty()) {
      throw new KelvinException(ErrorCode.INSUFFICIENT_NODES, "no compute node is live");
    }
    List<String> fallbackUrls =
        Json.asList(reply.getOrDefault("fallback_urls", List.of()), "fallback_urls").stream()
            .map(url -> Json.asString(url, "fallback_urls"))
            .toList();
    latestBaseVersion.accumulateAndGet(Json.getLong(reply, "base_version"), Math::max);
    return new Session(
        Json.getLong(reply, "base_version"),
        reply.containsKey("tile_format_version") ? Json.getLong(reply, "tile_format_version") : 1,
        Json.getBoolean(reply, "supports_dry_run", false),
        urls,
        fallbackUrls,
        System.nanoTime());
  }
}
