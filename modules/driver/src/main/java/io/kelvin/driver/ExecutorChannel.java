package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.CloseQueryRequest;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The driver's end of a session: commands and reports each arrive once and in order. A request is
 * always outstanding, so silence shows that the node is gone.
 */
final class ExecutorChannel {
  /** One refused connection can be a stale one; two mean that the process has ended. */
  private static final int MAX_REFUSAL_COUNT = 2;

  private static final long RETRY_DELAY_MILLIS = 20;

  /**
   * @param pollMillis how long the node may hold a request
   * @param silenceMillis how much longer it may stay silent
   * @param stallMillis how long it may complete nothing while it has work
   */
  record Timeouts(int pollMillis, int silenceMillis, long stallMillis) {
    /** Returns the timeout of one request, which leaves a third of the silence for a retry. */
    long getRequestMillis() {
      return pollMillis + silenceMillis * 2L / 3;
    }
  }

  private final QueryScope scope;
  private final String address;
  private final long sessionId;
  private final Timeouts timeouts;

  /** Supplies what to add to the timeouts because nodes are busy. */
  private final IntSupplier extensionMillis;

  private final List<ExecutorCommand> unacknowledgedCommands = new ArrayList<>();
  private final List<ExecutorCommand> deferredCommands = new ArrayList<>();
  private BiConsumer<List<AttemptReport>, SyncResponse> onResponse = (reports, response) -> {};
  private Consumer<String> onFailure = reason -> {};
  private long firstCommandIndex;
  private long nextUnsentIndex;
  private long nextReportIndex;
  private long lastResponseMillis;
  private int outstandingCount;
  private int refusalCount;
  private int refillTaskCount;
  private boolean isFlushScheduled;
  private boolean isClosed;

  ExecutorChannel(
      QueryScope scope,
      String address,
      long sessionId,
      Timeouts timeouts,
      IntSupplier extensionMillis) {
    this.scope = scope;
    this.address = address;
    this.sessionId = sessionId;
    this.timeouts = timeouts;
    this.extensionMillis = extensionMillis;
    lastResponseMillis = scope.getMillis();
  }

  void start(
      BiConsumer<List<AttemptReport>, SyncResponse> responseHandler,
      Consumer<String> failureHandler) {
    onResponse = responseHandler;
    onFailure = failureHandler;
    scheduleFlush();
  }

  /** Sends the command, together with the others of the present event. */
  void send(ExecutorCommand command) {
    sendDeferredCommands();
    unacknowledgedCommands.add(command);
    scheduleFlush();
  }

  /** Sends the command with the next one, or with the next poll. */
  void deferCommand(ExecutorCommand command) {
    deferredCommands.add(command);
  }

  void sendDeferredCommands() {
    if (!deferredCommands.isEmpty()) {
      takeDeferredCommands();
      scheduleFlush();
    }
  }

  private void takeDeferredCommands() {
    unacknowledgedCommands.addAll(deferredCommands);
    deferredCommands.clear();
  }

  /** Makes the node report its tasks once at most {@code count} are unfinished. */
  void setRefillTaskCount(int count) {
    refillTaskCount = count;
  }

  int getPollMillis() {
    return timeouts.pollMillis();
  }

  long getLastResponseMillis() {
    return lastResponseMillis;
  }

  /** Reports a failure if the node has been silent too long since {@code notBeforeMillis}. */
  void checkSilence(long notBeforeMillis) {
    long silentMillis = scope.getMillis() - Math.max(lastResponseMillis, notBeforeMillis);
    if (!isClosed
        && silentMillis
            > timeouts.pollMillis() + timeouts.silenceMillis() + extensionMillis.getAsInt()) {
      onFailure.accept("it has been silent for " + silentMillis + " ms");
    }
  }

  /** Ends the session, and has the node free its memory if it can be reached. */
  void close() {
    isClosed = true;
    CloseQueryRequest request =
        CloseQueryRequest.newBuilder()
            .setQueryId(scope.spec.getQueryId())
            .setGenerationId(scope.generationId)
            .setSessionId(sessionId)
            .build();
    scope
        .context
        .transport()
        .call(address, ExecutorMethods.CLOSE_QUERY, request, timeouts.silenceMillis());
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scope.execute(this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (outstandingCount == 0) {
      takeDeferredCommands();
    }
    long endIndex = firstCommandIndex + unacknowledgedCommands.size();
    if (isClosed || (outstandingCount > 0 && nextUnsentIndex == endIndex)) {
      return;
    }
    boolean isOverdue = scope.getMillis() - lastResponseMillis > 2L * timeouts.pollMillis();
    SyncRequest request =
        SyncRequest.newBuilder()
            .setQueryId(scope.spec.getQueryId())
            .setSessionId(sessionId)
            .setFirstCommandIndex(nextUnsentIndex)
            .addAllCommands(
                unacknowledgedCommands.subList(
                    (int) (nextUnsentIndex - firstCommandIndex), unacknowledgedCommands.size()))
            .setNextReportIndex(nextReportIndex)
            .setRefillTaskCount(refillTaskCount)
            .setWaitMillis(isOverdue ? 0 : timeouts.pollMillis())
            .build();
    nextUnsentIndex = endIndex;
    outstandingCount++;
    long timeoutMillis = timeouts.getRequestMillis() + extensionMillis.getAsInt();
    scope.await(
        scope.context.transport().call(address, ExecutorMethods.SYNC, request, timeoutMillis),
        response -> acceptResponse(response, endIndex),
        this::acceptFailure);
  }

  private void acceptResponse(SyncResponse response, long endIndex) {
    outstandingCount--;
    if (isClosed) {
      return;
    }
    lastResponseMillis = scope.getMillis();
    refusalCount = 0;
    long acknowledgedIndex = Math.max(firstCommandIndex, response.getNextCommandIndex());
    unacknowledgedCommands.subList(0, (int) (acknowledgedIndex - firstCommandIndex)).clear();
    firstCommandIndex = acknowledgedIndex;
    nextUnsentIndex =
        acknowledgedIndex < endIndex
            ? acknowledgedIndex
            : Math.max(nextUnsentIndex, acknowledgedIndex);
    List<AttemptReport> reports = response.getReportsList();
    int knownCount =
        (int) Math.min(reports.size(), nextReportIndex - response.getFirstReportIndex());
    nextReportIndex += reports.size() - knownCount;
    scheduleFlush();
    onResponse.accept(reports.subList(knownCount, reports.size()), response);
    if (!isClosed
        && response.getStalledMillis() > timeouts.stallMillis() + extensionMillis.getAsInt()) {
      onFailure.accept("it has completed no work for " + response.getStalledMillis() + " ms");
    }
  }

  private void acceptFailure(KelvinException failure) {
    outstandingCount--;
    if (isClosed) {
      return;
    }
    nextUnsentIndex = firstCommandIndex;
    if (failure.getCode() == ErrorCode.TIMEOUT) {
      flush();
    } else if (failure.getCode() == ErrorCode.UNAVAILABLE && ++refusalCount < MAX_REFUSAL_COUNT) {
      scope.schedule(RETRY_DELAY_MILLIS, this::flush);
    } else {
      onFailure.accept(failure.getMessage());
    }
  }
}
