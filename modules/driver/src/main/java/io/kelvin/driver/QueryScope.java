package io.kelvin.driver;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifetime of one phase of a driver. Its callbacks run on the event loop, are dropped once it
 * is closed, and fail the query if they throw.
 */
final class QueryScope {
  private static final Logger LOG = LoggerFactory.getLogger(QueryScope.class);

  final DriverContext context;
  final QuerySpec spec;
  final int epoch;

  /** The catalog generation within which {@link #epoch} is ordered. */
  final long generationId;

  private final Consumer<KelvinException> onError;
  private long idCount;
  private boolean isClosed;

  QueryScope(
      DriverContext context,
      QuerySpec spec,
      long generationId,
      int epoch,
      Consumer<KelvinException> onError) {
    this.context = context;
    this.spec = spec;
    this.generationId = generationId;
    this.epoch = epoch;
    this.onError = onError;
  }

  /** Returns an id that is greater than all that this or an earlier driver has assigned. */
  long createId() {
    return (long) epoch << 32 | ++idCount;
  }

  long getMillis() {
    return context.loop().getMillis();
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  void schedule(long delayMillis, Runnable action) {
    context.loop().schedule(delayMillis, () -> run(action));
  }

  /** Runs {@code action} after the present event. */
  void execute(Runnable action) {
    context.loop().execute(() -> run(action));
  }

  <T> void await(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<KelvinException> onFailure) {
    future.whenCompleteAsync(
        (value, failure) ->
            run(
                failure == null
                    ? () -> onSuccess.accept(value)
                    : () -> onFailure.accept(KelvinException.from(failure))),
        context.loop());
  }

  void logInfo(String message) {
    LOG.info("query {} epoch {}: {}", QueryIds.format(spec.getQueryId()), epoch, message);
  }

  private void run(Runnable action) {
    if (isClosed) {
      return;
    }
    try {
      action.run();
    } catch (RuntimeException failure) {
      LOG.warn("query {} epoch {}: failed", QueryIds.format(spec.getQueryId()), epoch, failure);
      onError.accept(KelvinException.from(failure));
    }
  }
}
