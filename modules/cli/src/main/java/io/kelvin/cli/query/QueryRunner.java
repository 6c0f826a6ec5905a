package io.kelvin.cli.query;

import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.ShutdownHook;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.KelvinClient;
import io.kelvin.client.QuerySubmission;
import io.kelvin.client.RemoteQuery;
import io.kelvin.client.ResultDownloader;
import io.kelvin.client.StagedOutput;
import io.kelvin.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Takes one query from its submission, or from its id, to a published output. */
public final class QueryRunner {
  /**
   * Hundreds of slices end together, and each takes a round trip; see journal/strategy-study.md.
   */
  public static final int DEFAULT_CONNECTION_COUNT = 16;

  private final KelvinClient client;
  private final int connectionCount;
  private final boolean keepResult;
  private final Terminal terminal;
  private String lastWaitReason = "";

  public QueryRunner(KelvinClient client, Terminal terminal) {
    this(client, DEFAULT_CONNECTION_COUNT, false, terminal);
  }

  /** Unless {@code keepResult} is set, the cluster's copy is released once the output exists. */
  public QueryRunner(
      KelvinClient client, int connectionCount, boolean keepResult, Terminal terminal) {
    this.client = client;
    this.connectionCount = connectionCount;
    this.keepResult = keepResult;
    this.terminal = terminal;
  }

  /**
   * Returns the query's id, snapshot, strategy and statistics, and the timing of the client. An
   * interrupt signal cancels the query.
   */
  public Map<String, Object> runQuery(String queryJson, OutputFormat format) throws IOException {
    return runQuery(queryJson, format, 0);
  }

  /** The cluster fails the query {@code timeoutSeconds} after its acceptance, unless that is 0. */
  public Map<String, Object> runQuery(String queryJson, OutputFormat format, int timeoutSeconds)
      throws IOException {
    format.checkQuery(queryJson);
    QuerySubmission submission = client.prepareSubmission(queryJson, timeoutSeconds);
    try (var output = new StagedOutput(format.path(), format::isPreviousResult);
        var _ = new ShutdownHook(() -> abortQuery(output, submission), terminal)) {
      long startNanos = System.nanoTime();
      RemoteQuery query = submission.submitQuery();
      ResultDownloader downloader = createDownloader(query, output);
      ResultDownloader.Download download;
      try {
        download = downloader.download();
        publishResult(download, output, format);
      } catch (IOException | RuntimeException failure) {
        if (keepResult || downloader.isResumableAfter(failure)) {
          terminal.printNote("query " + query.getId() + " has not been cancelled or released");
          terminal.printNote("`kelvin queries download " + query.getId() + "` fetches its result");
        } else {
          query.tryCancel();
        }
        throw failure;
      }
      return finishQuery(query, download, format, startNanos);
    }
  }

  /**
   * Waits for an earlier query and writes its result, from where an interrupted call for the same
   * output stopped. Never cancels the query. Returns what {@link #runQuery} does.
   */
  public Map<String, Object> downloadResult(String queryId, OutputFormat format)
      throws IOException {
    long startNanos = System.nanoTime();
    RemoteQuery query = client.getQuery(queryId);
    if (query.getStatus().get("query") instanceof Map<?, ?> json) {
      format.checkQuery(Json.write(json));
    }
    try (var output = StagedOutput.openResumable(format.path(), format::isPreviousResult);
        var _ = new ShutdownHook(() -> suspendDownload(output), terminal)) {
      ResultDownloader.Download download;
      try {
        download = createDownloader(query, output).resumeDownload();
        publishResult(download, output, format);
      } catch (IOException | RuntimeException failure) {
        suspendDownload(output);
        throw failure;
      }
      return finishQuery(query, download, format, startNanos);
    }
  }

  private ResultDownloader createDownloader(RemoteQuery query, StagedOutput output) {
    return new ResultDownloader(
        query, output.getStagingDirectory(), connectionCount, this::showProgress);
  }

  private void publishResult(
      ResultDownloader.Download download, StagedOutput output, OutputFormat format)
      throws IOException {
    output
        .publish(format.convertResult(download.zarrDirectory(), output.getStagingDirectory()))
        .ifPresent(terminal::printNote);
  }

  /** Releases the result unless it is to be kept, and returns the report. */
  private Map<String, Object> finishQuery(
      RemoteQuery query, ResultDownloader.Download download, OutputFormat format, long startNanos) {
    long endNanos = System.nanoTime();
    if (!keepResult && !query.tryRelease()) {
      terminal.printNote("warning: the result could not be released; it will expire");
    }
    Map<String, Object> status = download.status();
    Map<String, Object> stats = Json.getObject(status, "stats");
    if (download.byteCount() == 0
        && Json.getLong(stats, "reading_count") == 0
        && Json.getLong(stats, "reused_reading_count", 0) == 0) {
      terminal.printNote(
          "warning: the query selected no readings; compare its bbox, time and where with the"
              + " output of `kelvin dataset describe`");
    }
    return Json.createObject(
        "query_id", query.getId(),
        "snapshot_version", status.get("snapshot_version"),
        "strategy", status.get("strategy"),
        "output", format.path().toString(),
        "stats", status.get("stats"),
        "client",
            Json.createObject(
                "wait_millis", TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos),
                "engine_millis",
                    TimeUnit.NANOSECONDS.toMillis(download.successNanos() - startNanos),
                "download_millis",
                    TimeUnit.NANOSECONDS.toMillis(endNanos - download.successNanos()),
                "bytes_downloaded", download.byteCount() - download.resumedByteCount(),
                "bytes_resumed", download.resumedByteCount()));
  }

  private void suspendDownload(StagedOutput output) throws IOException {
    output.close();
    if (Files.exists(output.getStagingDirectory())) {
      terminal.printNote(
          "run the command again to resume, or delete the partial download "
              + output.getStagingDirectory().getParent());
    }
  }

  private static void abortQuery(StagedOutput output, QuerySubmission submission)
      throws IOException {
    try {
      output.close();
    } finally {
      submission.tryCancel();
    }
  }

  private void showProgress(Map<String, Object> status, long downloadedBytes, long listedBytes) {
    String state = Json.getString(status, "state");
    boolean isDownloading = state.equals("succeeded");
    String reason = Json.getString(status, "reason", "");
    if (isDownloading && !reason.isEmpty() && !reason.equals(lastWaitReason)) {
      lastWaitReason = reason;
      terminal.printNote(reason);
    }
    terminal.showProgress(
        isDownloading
            ? (double) downloadedBytes / Math.max(listedBytes, 1)
            : Json.getDouble(status, "progress", 0),
        () ->
            state.equals("queued")
                ? "queued: " + reason
                : (isDownloading ? "downloading" : state)
                    + (status.get("remaining_seconds") instanceof Number seconds
                        ? ", about " + seconds.longValue() + " s left"
                        : "")
                    + (", " + ByteSize.format(downloadedBytes) + " received"));
  }
}
