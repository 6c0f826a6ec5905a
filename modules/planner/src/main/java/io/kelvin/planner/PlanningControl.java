package io.kelvin.planner;

import java.util.function.LongUnaryOperator;

/** Gives the planner its memory, and ends it by throwing. Is called on the planning thread. */
public interface PlanningControl {
  /** Never ends the planner. */
  PlanningControl UNLIMITED =
      new PlanningControl() {
        @Override
        public void checkCancelled() {}

        @Override
        public void reserveBytes(long totalBytes) {}
      };

  /** Is called at short intervals. */
  void checkCancelled();

  /** Is called before the plan grows to {@code totalBytes} of heap. */
  void reserveBytes(long totalBytes);

  /** Returns a control for the bytes beyond {@code otherBytes}. */
  default PlanningControl addBytes(long otherBytes) {
    return mapBytes(bytes -> otherBytes + bytes);
  }

  /** Returns a control that passes each reservation through {@code mapping} to this one. */
  default PlanningControl mapBytes(LongUnaryOperator mapping) {
    PlanningControl target = this;
    return new PlanningControl() {
      @Override
      public void checkCancelled() {
        target.checkCancelled();
      }

      @Override
      public void reserveBytes(long totalBytes) {
        target.reserveBytes(mapping.applyAsLong(totalBytes));
      }
    };
  }
}
