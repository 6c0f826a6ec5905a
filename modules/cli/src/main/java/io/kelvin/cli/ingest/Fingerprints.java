package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.client.TileUploader;
import io.kelvin.core.KelvinException;
import java.util.HashMap;
import java.util.Map;

/**
 * Records the fingerprints of acknowledged tiles in batches. A fingerprint that is lost only causes
 * its source to be read once more. Thread-safe. See journal/unchanged-sources.md.
 */
final class Fingerprints {
  private static final int BATCH_SIZE = 64;

  private final TileUploader uploader;
  private final Terminal terminal;
  private Map<Long, String> pendingByVersion = new HashMap<>();

  Fingerprints(TileUploader uploader, Terminal terminal) {
    this.uploader = uploader;
    this.terminal = terminal;
  }

  void addFingerprint(long version, String fingerprint) {
    boolean isFull;
    synchronized (this) {
      pendingByVersion.put(version, fingerprint);
      isFull = pendingByVersion.size() >= BATCH_SIZE;
    }
    if (isFull) {
      flushBatch();
    }
  }

  void flushBatch() {
    Map<Long, String> batch;
    synchronized (this) {
      batch = pendingByVersion;
      pendingByVersion = new HashMap<>();
    }
    try {
      if (!batch.isEmpty()) {
        uploader.recordFingerprints(batch);
      }
    } catch (KelvinException failure) {
      terminal.printNote(
          "warning: --skip-unchanged will read %d saved file(s) again: %s"
              .formatted(batch.size(), failure.getMessage()));
    }
  }
}
