package io.kelvin.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable code, and a message that is fit to show to a user. */
public final class KelvinException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public KelvinException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public KelvinException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Unwraps the failure of a future; any other type of exception becomes an internal error. */
  public static KelvinException from(Throwable failure) {
    if (failure instanceof KelvinException known) {
      return known;
    }
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    return new KelvinException(ErrorCode.INTERNAL, failure.toString(), failure);
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
