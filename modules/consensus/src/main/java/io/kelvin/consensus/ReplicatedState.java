package io.kelvin.consensus;

import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * A deterministic state machine that a {@link ReplicatedLog} drives on one event loop.
 *
 * @param <C> the type of commands
 * @param <R> the type of their results
 */
public interface ReplicatedState<C, R> {
  /** The state at one instant. Later commands do not change it, and any thread can write it. */
  interface Snapshot {
    void writeTo(OutputStream output) throws IOException;
  }

  Parser<C> getCommandParser();

  /**
   * Applies {@code command}. A KelvinException rejects the command and leaves the state unchanged;
   * any other exception is a broken invariant and stops the member.
   */
  R apply(C command);

  /**
   * Returns a hash of the state, in constant time, or 0 if members do not compare it. A snapshot
   * must preserve it, and every later release must compute the same value from the same log.
   */
  default long getDigest() {
    return 0;
  }

  /** Captures the state, without copying its bulk. */
  Snapshot captureSnapshot();

  /**
   * Frees the state before a later snapshot is read, so that the heap never holds both. Until that
   * replaces it, the member looks like one with an empty disk.
   */
  default void discardState() {}

  /**
   * Reads what a {@link Snapshot} wrote, on any thread, and returns the action that replaces the
   * state with it on the event loop.
   */
  Runnable readSnapshot(InputStream input) throws IOException;
}
