package io.kelvin.core;

/** The outcomes of an upload with {@code dry_run} other than a conflict with a live tile. */
public final class DryRun {
  private static final String MESSAGE = "the tile has no conflict, but dry_run is set";
  private static final String UNSUPPORTED_MESSAGE =
      "a cluster below feature level 6 cannot check a file for duplicates without adding it";

  private DryRun() {}

  public static KelvinException createAcceptance() {
    return new KelvinException(ErrorCode.CONFLICT, MESSAGE);
  }

  /** Replaces a request whose {@code dry_run} a node of an earlier release would ignore. */
  public static KelvinException createUnsupportedError() {
    return new KelvinException(ErrorCode.CONFLICT, UNSUPPORTED_MESSAGE);
  }

  public static boolean isUnsupported(KelvinException failure) {
    return failure.getCode() == ErrorCode.CONFLICT
        && UNSUPPORTED_MESSAGE.equals(failure.getMessage());
  }

  public static boolean isAcceptance(KelvinException failure) {
    return failure.getCode() == ErrorCode.CONFLICT && MESSAGE.equals(failure.getMessage());
  }
}
