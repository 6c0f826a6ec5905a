package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermMonitorTest {
  @TempDir Path directory;

  @Test
  void slowWritesOfSuccessiveTermsAreNoFailure() {
    TermMonitor monitor = new TermMonitor(directory);
    for (int checkCount = 0; checkCount < 5 * TermMonitor.MAX_PROBE_COUNT; checkCount++) {
      long storedTerm = checkCount / TermMonitor.MAX_PROBE_COUNT;
      assertDoesNotThrow(() -> monitor.checkTerms(storedTerm + 1, storedTerm));
    }
  }

  @Test
  void termThatLaterWritesOvertakeHasFailed() throws IOException {
    TermMonitor monitor = new TermMonitor(directory);
    for (int checkCount = 0; checkCount < TermMonitor.MAX_PROBE_COUNT; checkCount++) {
      monitor.checkTerms(2, 1);
    }
    assertThrows(IOException.class, () -> monitor.checkTerms(2, 1));
  }

  @Test
  void unwritableDiskMattersOnlyWhileTheTermIsNotStored() throws IOException {
    TermMonitor monitor = new TermMonitor(directory.resolve("absent"));
    monitor.checkTerms(1, 1);
    assertThrows(IOException.class, () -> monitor.checkTerms(2, 1));
  }
}
