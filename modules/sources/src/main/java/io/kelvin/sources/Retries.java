package io.kelvin.sources;

import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Repeats the transfers of a source that fail with an {@link IOException}. */
public final class Retries {
  /** One attempt. */
  public interface Transfer<T> {
    T run() throws IOException;
  }

  /** The server is overloaded or has failed. */
  static final class BusyServerException extends IOException {
    private static final long serialVersionUID = 1;
    private final long retryAfterMillis;

    BusyServerException(String message, long retryAfterMillis) {
      super(message);
      this.retryAfterMillis = retryAfterMillis;
    }
  }

  /** How long a connection, or any one read, may take. */
  static final Duration IO_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long MAX_DELAY_MILLIS = 60_000;
  private static final Backoff BACKOFF = new Backoff(250, MAX_DELAY_MILLIS);

  private Retries() {}

  /** Fails with DATA_UNAVAILABLE, which names {@code location}, after the last attempt. */
  public static <T> T runTransfer(String location, Transfer<T> transfer) {
    for (int attempt = 1; ; attempt++) {
      try {
        return transfer.run();
      } catch (IOException failure) {
        if (attempt == MAX_ATTEMPT_COUNT
            || failure instanceof SSLPeerUnverifiedException
            || (failure instanceof SSLHandshakeException
                && failure.getCause() instanceof CertificateException)) {
          throw new KelvinException(
              ErrorCode.DATA_UNAVAILABLE,
              "%s: cannot be read in %d attempt(s): %s"
                  .formatted(location, attempt, failure.getMessage()));
        }
        long retryAfterMillis = failure instanceof BusyServerException e ? e.retryAfterMillis : 0;
        long backoffMillis = BACKOFF.getDelayMillis(attempt, ThreadLocalRandom.current());
        sleepMillis(Math.clamp(retryAfterMillis, backoffMillis, MAX_DELAY_MILLIS));
      }
    }
  }

  /**
   * Returns the failure for an HTTP {@code status} that no retry would change; throws any other.
   */
  static KelvinException classifyStatus(
      String location, int status, String detail, long retryAfterMillis) throws IOException {
    String message = ("HTTP status " + status + " " + detail).strip();
    if (status == 408 || status == 429 || (status >= 500 && status != 501)) {
      throw new BusyServerException(message, retryAfterMillis);
    }
    ErrorCode code = status == 404 || status == 410 ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_INPUT;
    return status == 403
        ? new KelvinException(code, location + ": " + message, new AccessDeniedException(location))
        : new KelvinException(code, location + ": " + message);
  }

  /** A bucket that forbids listing answers 403 for an absent key. */
  public static boolean mayBeAbsent(KelvinException failure) {
    return failure.getCode() == ErrorCode.NOT_FOUND
        || failure.getCause() instanceof AccessDeniedException;
  }

  private static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new KelvinException(ErrorCode.CANCELLED, "the transfer was interrupted");
    }
  }
}
