package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The treatment of exceptions that request handlers throw. */
public final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /** Returns the future of {@code action}, or a failed future if it throws. */
  public static <T> CompletableFuture<T> capture(Supplier<CompletableFuture<T>> action) {
    try {
      return action.get();
    } catch (Throwable failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Converts a handler's failure for the caller; logs an internal one, and escalates an Error. */
  public static KelvinException report(String operation, Throwable failure) {
    KelvinException error = KelvinException.from(failure);
    if (error.getCode() == ErrorCode.INTERNAL) {
      LOG.error("{} failed", operation, error);
      escalateError(error);
    }
    return error;
  }

  /**
   * Passes an Error among the causes of {@code failure} (a broken invariant, or exhausted memory)
   * to the uncaught exception handler, since futures and channel pipelines would swallow it.
   */
  public static void escalateError(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof Error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, cause);
        return;
      }
    }
  }
}
