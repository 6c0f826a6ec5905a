package io.kelvin.cli.ingest;

import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.ConflictOptions;
import io.kelvin.client.TileUploader;
import io.kelvin.core.DryRun;
import io.kelvin.core.DuplicateTile;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads, encodes and uploads tiles in parallel.
 *
 * <p>An upload mostly waits for fsyncs and a commit, so there are more threads than cores, and
 * semaphores bound how many of them compute and how much heap they hold.
 */
public final class IngestPipeline {
  private static final int THREAD_COUNT = 96;

  /**
   * Each encoded tile adds a core. Vector code is very slow until it is compiled, and running it on
   * every core delays the compiler; see journal/command-line-start-up.md.
   */
  private static final int INITIAL_CORE_COUNT = 2;

  public static final long DEFAULT_MEMORY_BYTES = 4096 * ByteSize.MIB;

  /** Each further attempt follows the discovery of a new name, or of a tile in format 1. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  /** Failures that the remaining tiles would meet too, each after a full retry timeout. */
  private static final Set<ErrorCode> FATAL_CODES =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.TIMEOUT,
          ErrorCode.NOT_LEADER,
          ErrorCode.INSUFFICIENT_NODES,
          ErrorCode.UNAUTHENTICATED,
          ErrorCode.FORBIDDEN);

  private final TileUploader uploader;
  private final boolean replace;
  private final boolean keepBoth;
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final Semaphore cores = new Semaphore(INITIAL_CORE_COUNT, true);
  private final AtomicLong encodedCount = new AtomicLong();
  private final HeapBudget heapBudget;
  private final IngestReport report;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Semaphore threadSlots = new Semaphore(Math.max(THREAD_COUNT, 2 * coreCount));
  private final Set<List<Long>> postponedTimeRanges = ConcurrentHashMap.newKeySet();
  private volatile @Nullable KelvinException fatalFailure;

  /** Once set, each tile is looked up before it is encoded, as it always is for a replace. */
  private volatile boolean hasFoundVersionOneTile;

  public IngestPipeline(
      TileUploader uploader,
      boolean replace,
      boolean keepBoth,
      long memoryBytes,
      Terminal terminal) {
    this.uploader = uploader;
    this.replace = replace;
    this.keepBoth = keepBoth;
    heapBudget = new HeapBudget(memoryBytes);
    report = new IngestReport(terminal);
    uploader.setWaitListener(report::addWaitReason);
    VectorModule.loadModule();
  }

  /** Prints the outcome of each of the tiles {@code 0..tileCount-1}; returns the exit status. */
  public int ingestTiles(int tileCount, IntFunction<TileInput> inputs) {
    // Only the conflict of a duplicate needs the ids.
    Predicate<String> isInBatch =
        tileId ->
            IntStream.range(0, tileCount)
                .anyMatch(index -> inputs.apply(index).getTileId().equals(tileId));
    addExpectedTiles(tileCount);
    for (int index = 0; index < tileCount; index++) {
      var _ = submitTile(inputs.apply(index), isInBatch);
    }
    return finish();
  }

  /** Extends the progress bar. */
  void addExpectedTiles(int tileCount) {
    report.addExpectedTiles(tileCount);
  }

  /**
   * Blocks until a thread is free. The future completes with true once the tile's outcome is
   * printed, or with false after a {@link Postponement}.
   *
   * @param isInBatch see {@link ConflictOptions}
   */
  CompletableFuture<Boolean> submitTile(TileInput input, Predicate<String> isInBatch) {
    var options = new ConflictOptions(replace, keepBoth, isInBatch);
    threadSlots.acquireUninterruptibly();
    return CompletableFuture.supplyAsync(() -> ingestTile(input, options), threads)
        .whenComplete((_, _) -> threadSlots.release());
  }

  boolean isReplacing() {
    return replace;
  }

  /**
   * Blocks until a thread is free. The future has the id of a live tile that {@code input} could
   * supersede as {@code tileId}, if it has the time range of a postponed tile. It fails if the
   * cluster has no dry runs. Prints nothing.
   */
  CompletableFuture<Optional<String>> submitDryRun(TileInput input, String tileId) {
    threadSlots.acquireUninterruptibly();
    return CompletableFuture.supplyAsync(() -> findDuplicateId(input, tileId), threads)
        .whenComplete((_, _) -> threadSlots.release());
  }

  private Optional<String> findDuplicateId(TileInput input, String tileId) {
    try (var reservation = heapBudget.createReservation()) {
      checkNoFatalFailure();
      // A source with a live tile of its own supersedes no other.
      if (uploader.findTile(tileId).isEmpty()) {
        TileFormat format = TileFormat.findLatest(uploader.getTileFormatVersion());
        TileUpload upload = encodeTile(input, format, null, reservation, _ -> {});
        reservation.shrink(upload.tile().bytes().length);
        if (postponedTimeRanges.contains(upload.listTimeRange())) {
          uploader.uploadTile(
              tileId,
              upload.tile().bytes(),
              upload.contentHash(),
              upload.metadata(),
              input.getLocation(),
              ConflictOptions.DRY_RUN);
        }
      }
      return Optional.empty();
    } catch (RuntimeException | Error failure) {
      // An unreadable source supersedes nothing, and its own shard reports it.
      KelvinException error = KelvinException.from(failure);
      if (DryRun.isUnsupported(error)) {
        throw error;
      }
      recordFatalFailure(error);
      return DuplicateTile.parseConflict(error).map(DuplicateTile::tileId);
    }
  }

  /** Reports a source that gives no tile. */
  void reportFailure(String name, KelvinException failure) {
    report.addExpectedTiles(1);
    report.addFailure(name, failure);
  }

  void reportWarning(String name, String warning) {
    report.addWarning(name, warning);
  }

  /** Waits for the submitted tiles, prints the totals, and returns the exit status. */
  int finish() {
    threads.close();
    return report.finish();
  }

  private boolean ingestTile(TileInput input, ConflictOptions options) {
    String tileId = input.getTileId();
    try {
      Optional<Map<String, Object>> unchangedTile = input.findUnchangedTile();
      if (unchangedTile.isPresent()) {
        report.addUnchangedTile(unchangedTile.get());
        return true;
      }
      checkNoFatalFailure();
      Function<TileInput.Sender, Map<String, Object>> target =
          input.prepareUpload(options, warning -> report.addWarning(tileId, warning));
      int attempt = 1;
      while (!uploadTile(input, target, attempt < MAX_ATTEMPT_COUNT)) {
        attempt++;
      }
    } catch (Postponement _) {
      return false;
    } catch (OutOfMemoryError failure) {
      String message =
          "the file does not fit in the heap of %s; select fewer --variables, or raise --memory"
              .formatted(ByteSize.format(Runtime.getRuntime().maxMemory()));
      report.addFailure(tileId, new KelvinException(ErrorCode.TOO_LARGE, message));
    } catch (RuntimeException | Error failure) {
      KelvinException error = KelvinException.from(failure);
      recordFatalFailure(error);
      report.addFailure(tileId, error);
    }
    return true;
  }

  /** Returns false if the tile must be read again, for other variable names or another format. */
  private boolean uploadTile(
      TileInput input, Function<TileInput.Sender, Map<String, Object>> target, boolean canRetry) {
    try (var reservation = heapBudget.createReservation()) {
      checkNoFatalFailure();
      TileFormat format = TileFormat.findLatest(uploader.getTileFormatVersion());
      String storedHash =
          replace || hasFoundVersionOneTile ? findVersionOneHash(input, format) : null;
      TileUpload upload =
          encodeTile(
              input,
              format,
              storedHash,
              reservation,
              warning -> report.addWarning(input.getTileId(), warning));
      reservation.shrink(upload.tile().bytes().length);
      checkNoFatalFailure(); // this tile may have waited for the heap of a tile that has failed
      try {
        Map<String, Object> acknowledgement = target.apply(createSender(input, upload));
        report.addAcknowledgement(acknowledgement, upload.tile());
        input.recordVersion(Json.getLong(acknowledgement, "version"));
        return true;
      } catch (Postponement postponement) {
        postponedTimeRanges.add(upload.listTimeRange());
        throw postponement;
      } catch (KelvinException failure) {
        if (!canRetry || failure.getCode() != ErrorCode.CONFLICT) {
          throw failure;
        }
        if (storedHash == null && findVersionOneHash(input, format) != null) {
          hasFoundVersionOneTile = true;
        } else if (!input.refreshNames(upload.metadata())) {
          throw failure;
        }
        return false;
      }
    }
  }

  private TileInput.Sender createSender(TileInput input, TileUpload upload) {
    return new TileInput.Sender() {
      @Override
      public Map<String, Object> sendTile(String tileId, ConflictOptions options) {
        return IngestPipeline.this.sendTile(input, tileId, upload, options);
      }

      @Override
      public List<String> listContentHashes() {
        return upload.listHashes(input.listOptionsTexts());
      }
    };
  }

  /** Returns the hash of the input's live tile if that is in format 1 and {@code format} is not. */
  private @Nullable String findVersionOneHash(TileInput input, TileFormat format) {
    return format == TileFormat.VERSION_1
        ? null
        : uploader
            .findTile(input.getTileId())
            .map(tile -> Json.getString(tile, "content_hash"))
            .filter(TileUpload::isVersionOneHash)
            .orElse(null);
  }

  /** A method of its own, so that no stack frame retains the decoded columns during the upload. */
  private TileUpload encodeTile(
      TileInput input,
      TileFormat format,
      @Nullable String storedHash,
      HeapBudget.Reservation reservation,
      Consumer<String> warnings) {
    Runnable releaseData = input.stageData();
    cores.acquireUninterruptibly();
    try {
      TileContent content = input.readData(reservation::reserve, warnings);
      return TileUpload.encodeContent(content, input.listOptionsTexts(), format, storedHash);
    } finally {
      cores.release(INITIAL_CORE_COUNT + encodedCount.incrementAndGet() <= coreCount ? 2 : 1);
      releaseData.run();
    }
  }

  /** After a conflict, looks for the same tile under the input's other options texts. */
  private Map<String, Object> sendTile(
      TileInput input, String tileId, TileUpload upload, ConflictOptions options) {
    byte[] bytes = upload.tile().bytes();
    Function<String, Map<String, Object>> send =
        contentHash ->
            uploader.uploadTile(
                tileId, bytes, contentHash, upload.metadata(), input.getLocation(), options);
    try {
      return send.apply(upload.contentHash());
    } catch (KelvinException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT) {
        throw failure;
      }
      List<String> otherTexts = input.listOptionsTexts().stream().skip(1).toList();
      Optional<Map<String, Object>> liveTile =
          otherTexts.isEmpty() ? Optional.empty() : uploader.findTile(tileId);
      return liveTile
          .map(tile -> Json.getString(tile, "content_hash"))
          .filter(hash -> upload.hasHashWithAny(otherTexts, hash))
          .map(send)
          .orElseThrow(() -> failure);
    }
  }

  /** Fails the remaining tiles if they would meet {@code failure} too. */
  void recordFatalFailure(KelvinException failure) {
    if (fatalFailure == null && FATAL_CODES.contains(failure.getCode())) {
      fatalFailure = failure;
    }
  }

  boolean hasFatalFailure() {
    return fatalFailure != null;
  }

  void checkNoFatalFailure() {
    KelvinException failure = fatalFailure;
    if (failure != null) {
      throw new KelvinException(failure.getCode(), "not attempted: " + failure.getMessage());
    }
  }
}
