package io.kelvin.driver;

import java.util.List;

/** A command that a participant has yet to report on. */
sealed interface Attempt {
  long startMillis();

  record OfTask(int task, List<Partial> bindings, long startMillis) implements Attempt {}

  record OfSlice(SliceState slice, long id, long startMillis) implements Attempt {
    /** Returns whether the slice's partials are still those that this attempt merges. */
    boolean isCurrent() {
      return equals(slice.finishAttempt);
    }
  }
}
