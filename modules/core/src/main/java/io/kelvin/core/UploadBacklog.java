package io.kelvin.core;

/** Recognizes the UNAVAILABLE errors of an upload that only waits behind other uploads. */
public final class UploadBacklog {
  /** A compute node's message when its queue is full. The queue need not be advancing. */
  private static final String QUEUE_MESSAGE = "too many uploads are waiting";

  /** The leader's message while it confirms the replicas of other repeated uploads. */
  public static final String CONFIRMATION_MESSAGE =
      QUEUE_MESSAGE + " for the verification of their replicas";

  /** The message for an upload that is not admitted to the duplicate check, or waits in it. */
  public static final String DUPLICATE_CHECK_MESSAGE = QUEUE_MESSAGE + " for the duplicate check";

  private UploadBacklog() {}

  public static boolean isQueued(KelvinException failure) {
    return hasMessage(failure, QUEUE_MESSAGE);
  }

  /** Returns whether {@code failure} also shows that the queue advances. */
  public static boolean isAdvancing(KelvinException failure) {
    return hasMessage(failure, CONFIRMATION_MESSAGE)
        || hasMessage(failure, DUPLICATE_CHECK_MESSAGE);
  }

  private static boolean hasMessage(KelvinException failure, String text) {
    return failure.getCode() == ErrorCode.UNAVAILABLE
        && String.valueOf(failure.getMessage()).contains(text);
  }
}
