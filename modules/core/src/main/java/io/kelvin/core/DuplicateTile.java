package io.kelvin.core;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A live tile with the positions and times of an upload, as the upload's conflict names it. */
public record DuplicateTile(String tileId, long version) {
  /** A tile id has no control character, and the text after it is short and has no such phrase. */
  private static final Pattern MESSAGE_START =
      Pattern.compile(
          "(?s)the live tile \"(.*)\" \\(version (\\d{1,18})\\) has the same positions and times, and ");

  private static final String REPLACEMENT_ADVICE =
      " to supersede that tile, use --keep-both to count the readings of both, or use another dataset";

  /** Names the tile in full, since the ids of reprocessed granules differ only near the end. */
  public KelvinException createConflict(String explanation) {
    return new KelvinException(
        ErrorCode.CONFLICT,
        "the live tile \"%s\" (version %d) has the same positions and times, and %s"
            .formatted(tileId, version, explanation));
  }

  /**
   * Returns whether the conflict {@code failure} says that {@code --replace} would end its tile.
   */
  public static boolean permitsReplacement(KelvinException failure) {
    return String.valueOf(failure.getMessage()).endsWith(REPLACEMENT_ADVICE);
  }

  /** Returns the tile that {@code failure} names, if {@link #createConflict} created it. */
  public static Optional<DuplicateTile> parseConflict(KelvinException failure) {
    Matcher matcher = MESSAGE_START.matcher(String.valueOf(failure.getMessage()));
    return failure.getCode() == ErrorCode.CONFLICT && matcher.lookingAt()
        ? Optional.of(new DuplicateTile(matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }
}
