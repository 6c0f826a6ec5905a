package io.kelvin.client;

import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The backoff, deadline and attempt timeout of one logical request. */
final class Retry {
  /** Short, since a paused node accepts connections and is revealed only by a timeout. */
  static final int INITIAL_TIMEOUT_MILLIS = 1500;

  private static final int MAX_TIMEOUT_MILLIS = 30_000;
  private static final Backoff BACKOFF = new Backoff(10, 400);

  /** How many attempts that fail after they have advanced start the retry timeout again. */
  private static final int MAX_INTERRUPTION_COUNT = 10;

  private long startNanos = System.nanoTime();
  private final long retryTimeoutMillis;
  private int attemptTimeoutMillis;
  private boolean isDeadlineDeferred;
  private int failureCount;
  private int interruptionCount;

  Retry(long retryTimeoutMillis, int initialAttemptTimeoutMillis) {
    this.retryTimeoutMillis = retryTimeoutMillis;
    attemptTimeoutMillis = initialAttemptTimeoutMillis;
  }

  /** Returns whether the same request may succeed later, or at another node. */
  static boolean isTransient(KelvinException failure) {
    ErrorCode code = failure.getCode();
    return code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.NOT_LEADER
        || code == ErrorCode.TIMEOUT;
  }

  /** Converts a network failure of a request to {@code url}. */
  static KelvinException toException(String url, IOException failure) {
    String message = HttpCall.getAuthority(url) + ": " + failure.getMessage();
    if (hasUntrustedCertificate(failure)) {
      return new KelvinException(
          ErrorCode.UNAUTHENTICATED,
          "untrusted TLS certificate (see --ca-file) at " + message,
          failure);
    }
    return new KelvinException(
        failure instanceof SocketTimeoutException ? ErrorCode.TIMEOUT : ErrorCode.UNAVAILABLE,
        message,
        failure);
  }

  /** Such a host is not used, but another one may be. */
  static boolean hasUntrustedCertificate(@Nullable Throwable networkFailure) {
    return networkFailure instanceof IOException
        && networkFailure.getCause() instanceof CertificateException;
  }

  static KelvinException toException(InterruptedException interruption) {
    Thread.currentThread().interrupt();
    return new KelvinException(ErrorCode.CANCELLED, "the thread was interrupted", interruption);
  }

  /** Returns a timeout that doubles whenever one expires, so that a slow request completes. */
  int getAttemptTimeoutMillis() {
    return attemptTimeoutMillis;
  }

  /** Starts the retry timeout only at the first failure, for attempts that can outlast it. */
  Retry deferDeadline() {
    isDeadlineDeferred = true;
    return this;
  }

  /** Records that an attempt has failed after it advanced. */
  void recordInterruption() {
    if (++interruptionCount <= MAX_INTERRUPTION_COUNT) {
      deferDeadline();
    }
  }

  long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Sleeps until the next attempt, or throws {@code failure} if the deadline has passed. */
  void awaitNextAttempt(KelvinException failure) {
    if (isDeadlineDeferred) {
      isDeadlineDeferred = false;
      startNanos = System.nanoTime();
    }
    if (getElapsedMillis() >= retryTimeoutMillis) {
      throw new KelvinException(
          failure.getCode(),
          failure.getMessage() + " (retried for " + getElapsedMillis() / 1000 + " s)",
          failure);
    }
    if (failure.getCode() == ErrorCode.TIMEOUT) {
      attemptTimeoutMillis = Math.min(2 * attemptTimeoutMillis, MAX_TIMEOUT_MILLIS);
    }
    try {
      Thread.sleep(BACKOFF.getDelayMillis(++failureCount, ThreadLocalRandom.current()));
    } catch (InterruptedException interruption) {
      throw toException(interruption);
    }
  }
}
