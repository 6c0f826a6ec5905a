package io.kelvin.core;

/** The reply to an upload with {@code dry_run} that would have added a tile. */
public final class DryRun {
  private static final String MESSAGE = "the tile has no conflict, but dry_run is set";

  private DryRun() {}

  public static KelvinException createAcceptance() {
    return new KelvinException(ErrorCode.CONFLICT, MESSAGE);
  }

  public static boolean isAcceptance(KelvinException failure) {
    return failure.getCode() == ErrorCode.CONFLICT && MESSAGE.equals(failure.getMessage());
  }
}
