package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.client.TileUploader;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.geotiff.Sidecars;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Records the fingerprints of acknowledged tiles in batches. A fingerprint that is lost only causes
 * its source to be read once more. Thread-safe. See journal/unchanged-sources.md.
 */
final class Fingerprints {
  private static final int BATCH_SIZE = 64;

  /**
   * The fingerprint of a GeoTIFF with sidecars starts with these four digits, and one more that has
   * a bit for each kind of sidecar.
   */
  private static final String SIDECAR_MARKER = "51de";

  private static final int SIDECAR_PREFIX_LENGTH = SIDECAR_MARKER.length() + 1;

  /** Another release may read the same file differently. */
  private static final String RELEASE =
      String.valueOf(Fingerprints.class.getPackage().getImplementationVersion());

  private final TileUploader uploader;
  private final Terminal terminal;
  private Map<Long, String> pendingByVersion = new HashMap<>();

  Fingerprints(TileUploader uploader, Terminal terminal) {
    this.uploader = uploader;
    this.terminal = terminal;
  }

  /** Hashes {@code parts}, which are JSON values. */
  static String computeFingerprint(List<Object> parts, Set<Sidecars.Kind> sidecarKinds) {
    String hash =
        HexFormat.of().toHexDigits(Sha256.computePrefix(Json.write(List.of(RELEASE, parts))));
    int kindBits = sidecarKinds.stream().mapToInt(Fingerprints::getBit).sum();
    return kindBits == 0 ? hash : SIDECAR_MARKER + kindBits + hash.substring(SIDECAR_PREFIX_LENGTH);
  }

  static boolean isFingerprintOf(List<Object> parts, String fingerprint) {
    return computeFingerprint(parts, getSidecarKinds(fingerprint)).equals(fingerprint);
  }

  /** Returns the sidecars with which the live tile {@code tileId} was read, as far as is known. */
  Set<Sidecars.Kind> fetchSidecarKinds(String tileId) {
    return uploader.findFingerprints(List.of(tileId)).stream()
        .flatMap(tile -> getSidecarKinds(Json.getString(tile, "fingerprint")).stream())
        .collect(Collectors.toSet());
  }

  private static Set<Sidecars.Kind> getSidecarKinds(String fingerprint) {
    int kindBits =
        fingerprint.startsWith(SIDECAR_MARKER)
            ? HexFormat.fromHexDigit(fingerprint.charAt(SIDECAR_MARKER.length()))
            : 0;
    return Stream.of(Sidecars.Kind.values())
        .filter(kind -> (kindBits & getBit(kind)) != 0)
        .collect(Collectors.toSet());
  }

  private static int getBit(Sidecars.Kind kind) {
    return switch (kind) {
      case AUXILIARY_XML -> 1;
      case MASK -> 2;
      case WORLD_FILE -> 4;
    };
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
