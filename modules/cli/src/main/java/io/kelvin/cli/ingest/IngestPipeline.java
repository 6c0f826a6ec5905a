package io.kelvin.cli.ingest;

import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.ConflictOptions;
import io.kelvin.client.TileUploader;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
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

  private static final long MAX_HEAP_BYTES_IN_FLIGHT = 2048 * ByteSize.MIB;
  private static final int KIB = 1024;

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

  /** One tile's share of the heap. A tile that needs more than the whole budget runs alone. */
  private final class HeapReservation implements AutoCloseable {
    private int kibibytes;

    void reserve(long bytes) {
      kibibytes = Math.clamp(bytes / KIB, 1, heapBudgetKibibytes);
      heapKibibytes.acquireUninterruptibly(kibibytes);
    }

    void shrink(long bytes) {
      int keptKibibytes = (int) Math.min(bytes / KIB, kibibytes);
      heapKibibytes.release(kibibytes - keptKibibytes);
      kibibytes = keptKibibytes;
    }

    @Override
    public void close() {
      shrink(0);
    }
  }

  private final TileUploader uploader;
  private final boolean replace;
  private final boolean keepBoth;
  private final Terminal terminal;
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final Semaphore cores = new Semaphore(INITIAL_CORE_COUNT, true);
  private final AtomicLong encodedCount = new AtomicLong();
  private final int heapBudgetKibibytes =
      (int) (Math.min(Runtime.getRuntime().maxMemory() / 2, MAX_HEAP_BYTES_IN_FLIGHT) / KIB);
  private final Semaphore heapKibibytes = new Semaphore(heapBudgetKibibytes, true);
  private volatile @Nullable KelvinException fatalFailure;
  private @Nullable Set<String> inputTileIds;

  /** Once set, each tile is looked up before it is encoded, as it always is for a replace. */
  private volatile boolean hasFoundVersionOneTile;

  public IngestPipeline(
      TileUploader uploader, boolean replace, boolean keepBoth, Terminal terminal) {
    this.uploader = uploader;
    this.replace = replace;
    this.keepBoth = keepBoth;
    this.terminal = terminal;
  }

  /** Prints the outcome of each of the tiles {@code 0..tileCount-1}; returns the exit status. */
  public int ingestTiles(int tileCount, IntFunction<TileInput> inputs) {
    VectorModule.loadModule();
    var report = new IngestReport(terminal, tileCount);
    var options =
        new ConflictOptions(
            replace, keepBoth, tileId -> getInputTileIds(tileCount, inputs).contains(tileId));
    var nextIndex = new AtomicLong();
    int threadCount = Math.clamp(tileCount, 1, Math.max(THREAD_COUNT, 2 * coreCount));
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        threads.execute(
            () -> {
              for (long index = nextIndex.getAndIncrement();
                  index < tileCount;
                  index = nextIndex.getAndIncrement()) {
                ingestTile(inputs.apply((int) index), options, report);
              }
            });
      }
    }
    return report.finish();
  }

  /** Lists the ids at the first call, since only the conflict of a duplicate needs them. */
  private synchronized Set<String> getInputTileIds(int tileCount, IntFunction<TileInput> inputs) {
    if (inputTileIds == null) {
      inputTileIds =
          IntStream.range(0, tileCount)
              .mapToObj(inputs)
              .map(TileInput::getTileId)
              .collect(Collectors.toSet());
    }
    return inputTileIds;
  }

  private void ingestTile(TileInput input, ConflictOptions options, IngestReport report) {
    String tileId = input.getTileId();
    try {
      int attempt = 1;
      while (!uploadTile(input, options, report, attempt < MAX_ATTEMPT_COUNT)) {
        attempt++;
      }
    } catch (OutOfMemoryError failure) {
      String message =
          "the file does not fit in the heap of %s; select fewer --variables, or raise -Xmx in KELVIN_JAVA_OPTIONS"
              .formatted(ByteSize.format(Runtime.getRuntime().maxMemory()));
      report.addFailure(tileId, new KelvinException(ErrorCode.TOO_LARGE, message));
    } catch (RuntimeException | Error failure) {
      KelvinException error = KelvinException.from(failure);
      if (fatalFailure == null && FATAL_CODES.contains(error.getCode())) {
        fatalFailure = error;
      }
      report.addFailure(tileId, error);
    }
  }

  /** Returns false if the tile must be read again, for other variable names or another format. */
  private boolean uploadTile(
      TileInput input, ConflictOptions options, IngestReport report, boolean canRetry) {
    try (var reservation = new HeapReservation()) {
      checkNoFatalFailure();
      TileFormat format = TileFormat.findLatest(uploader.getTileFormatVersion());
      String storedHash =
          replace || hasFoundVersionOneTile ? findVersionOneHash(input, format) : null;
      TileUpload upload = encodeTile(input, format, storedHash, reservation, report);
      reservation.shrink(upload.tile().bytes().length);
      checkNoFatalFailure(); // this tile may have waited for the heap of a tile that has failed
      try {
        report.addAcknowledgement(sendTile(input, upload, options), upload.tile());
        return true;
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

  /** Returns the hash of the input's live tile if that is in format 1 and {@code format} is not. */
  private @Nullable String findVersionOneHash(TileInput input, TileFormat format) {
    return format == TileFormat.VERSION_1
        ? null
        : uploader
            .findContentHash(input.getTileId())
            .filter(TileUpload::isVersionOneHash)
            .orElse(null);
  }

  /** A method of its own, so that no stack frame retains the decoded columns during the upload. */
  private TileUpload encodeTile(
      TileInput input,
      TileFormat format,
      @Nullable String storedHash,
      HeapReservation reservation,
      IngestReport report) {
    cores.acquireUninterruptibly();
    try {
      TileContent content =
          input.readData(
              reservation::reserve, warning -> report.addWarning(input.getTileId(), warning));
      return TileUpload.encodeContent(content, input.listOptionsTexts(), format, storedHash);
    } finally {
      cores.release(INITIAL_CORE_COUNT + encodedCount.incrementAndGet() <= coreCount ? 2 : 1);
    }
  }

  /** After a conflict, looks for the same tile under the input's other options texts. */
  private Map<String, Object> sendTile(
      TileInput input, TileUpload upload, ConflictOptions options) {
    byte[] bytes = upload.tile().bytes();
    Iterator<String> otherTexts = input.listOptionsTexts().listIterator(1);
    String contentHash = upload.contentHash();
    while (true) {
      try {
        return uploader.uploadTile(
            input.getTileId(), bytes, contentHash, upload.metadata(), options);
      } catch (KelvinException failure) {
        if (failure.getCode() != ErrorCode.CONFLICT || !otherTexts.hasNext()) {
          throw failure;
        }
        contentHash = upload.computeHash(otherTexts.next());
      }
    }
  }

  private void checkNoFatalFailure() {
    KelvinException failure = fatalFailure;
    if (failure != null) {
      throw new KelvinException(failure.getCode(), "not attempted: " + failure.getMessage());
    }
  }
}
