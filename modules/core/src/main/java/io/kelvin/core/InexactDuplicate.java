package io.kelvin.core;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A duplicate of an upload that is no {@link DuplicateTile}, as the upload's conflict names it.
 *
 * @param isCovered whether the upload has the tile's area, time, variables and coordinates, and
 *     over half of its valid readings
 */
public record InexactDuplicate(String tileId, boolean isCovered) {
  private static final String COVERAGE_SUFFIX = "; this file covers that tile's area and time";
  private static final Pattern MESSAGE_START =
      Pattern.compile("(?s)the live tile \"(.*)\" \\(version \\d{1,18}\\) ");

  /** The subject of {@code explanation} is the tile. */
  public KelvinException createConflict(long version, String explanation) {
    return new KelvinException(
        ErrorCode.CONFLICT,
        "the live tile \"%s\" (version %d) %s%s"
            .formatted(tileId, version, explanation, isCovered ? COVERAGE_SUFFIX : ""));
  }

  /** Returns the tile that {@code failure} names, if {@link #createConflict} created it. */
  public static Optional<InexactDuplicate> parseConflict(KelvinException failure) {
    String message = String.valueOf(failure.getMessage());
    Matcher matcher = MESSAGE_START.matcher(message);
    return failure.getCode() == ErrorCode.CONFLICT
            && matcher.lookingAt()
            && DuplicateTile.parseConflict(failure).isEmpty()
        ? Optional.of(new InexactDuplicate(matcher.group(1), message.endsWith(COVERAGE_SUFFIX)))
        : Optional.empty();
  }
}
