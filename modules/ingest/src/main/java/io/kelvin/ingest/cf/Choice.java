package io.kelvin.ingest.cf;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The interpretations of a file's position or time that remain after the dismissals.
 *
 * @param problem why the user must choose among {@code candidates}, or null if the only one applies
 */
record Choice<T>(List<T> candidates, @Nullable String problem) {
  static <T> Choice<T> of(T settled) {
    return new Choice<>(List.of(settled), null);
  }

  <U> Choice<U> map(Function<T, U> mapper) {
    return new Choice<>(candidates.stream().map(mapper).toList(), problem);
  }

  boolean isSettled() {
    return problem == null;
  }
}
