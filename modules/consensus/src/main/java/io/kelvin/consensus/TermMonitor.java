package io.kelvin.consensus;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Detects a failed write of the member's term. Ratis goes on after one, as a candidate that never
 * stands again or as a follower of a term that a restart forgets.
 *
 * <p>The term is also ahead of the stored one while a write runs, and no lock covers that. A write
 * has failed if another one on the same disk fails, or if many others have completed since.
 */
final class TermMonitor {
  static final int MAX_PROBE_COUNT = 10;

  private final Path probeFile;
  private long probedTerm = -1;
  private int probeCount;

  TermMonitor(Path directory) {
    probeFile = directory.resolve("term-probe");
  }

  /** Blocks on the disk while the terms differ. {@code currentTerm} must be the earlier reading. */
  void checkTerms(long currentTerm, long storedTerm) throws IOException {
    if (currentTerm <= storedTerm || storedTerm != probedTerm) {
      probedTerm = storedTerm;
      probeCount = 0;
    }
    if (currentTerm <= storedTerm) {
      return;
    }
    String message = "the term " + currentTerm + " is not in raft-meta";
    if (probeCount++ >= MAX_PROBE_COUNT) {
      throw new IOException(message);
    }
    try {
      Files.write(probeFile, new byte[1], CREATE, WRITE, SYNC);
      Files.delete(probeFile);
    } catch (IOException failure) {
      throw new IOException(message + ": " + failure.getMessage(), failure);
    }
  }
}
