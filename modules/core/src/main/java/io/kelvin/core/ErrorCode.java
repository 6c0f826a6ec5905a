package io.kelvin.core;

import java.util.Locale;

/** Stable classes of failure, with the HTTP status and process exit status of each. */
public enum ErrorCode {
  INVALID_QUERY(400, 2),
  INVALID_INPUT(400, 2),
  UNAUTHENTICATED(401, 1),
  FORBIDDEN(403, 1),
  NOT_FOUND(404, 2),
  CONFLICT(409, 2),
  TOO_LARGE(413, 2),
  /** The request exceeds a stated limit, or cannot fit in the cluster's memory. */
  REFUSED(422, 3),
  DISK_FULL(507, 3),
  /** A node is unreachable or not ready; a retry may succeed. */
  UNAVAILABLE(503, 1),
  TIMEOUT(504, 1),
  NOT_LEADER(503, 1),
  /** The sender's epoch, generation or incarnation has been superseded. */
  FENCED(409, 1),
  CORRUPT_DATA(500, 1),
  /** A tile or result has no reachable replica. */
  DATA_UNAVAILABLE(503, 1),
  INSUFFICIENT_NODES(503, 1),
  CANCELLED(409, 1),
  INTERNAL(500, 1);

  private final int httpStatus;
  private final int exitStatus;

  ErrorCode(int httpStatus, int exitStatus) {
    this.httpStatus = httpStatus;
    this.exitStatus = exitStatus;
  }

  /** Returns the code with the given wire name, or {@link #INTERNAL} if there is none. */
  public static ErrorCode fromWireName(String wireName) {
    for (ErrorCode code : values()) {
      if (code.getWireName().equals(wireName)) {
        return code;
      }
    }
    return INTERNAL;
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public int getExitStatus() {
    return exitStatus;
  }
}
