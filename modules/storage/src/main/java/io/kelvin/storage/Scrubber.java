package io.kelvin.storage;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobKind;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies every tile in turn, without end, pausing after each to keep to an average rate. */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long PASS_DELAY_MILLIS = 30_000;

  /** A small file costs a seek, whatever its length. */
  private static final long MIN_CHARGED_BYTES = 128 * 1024;

  private final BlobContext context;
  private final BlobVerifier verifier;
  private final long bytesPerSecond;
  private final Queue<BlobKey> page = new ArrayDeque<>();
  private int position;

  Scrubber(BlobContext context, BlobVerifier verifier, long bytesPerSecond) {
    this.context = context;
    this.verifier = verifier;
    this.bytesPerSecond = bytesPerSecond;
  }

  void start() {
    context.loop().schedule(PASS_DELAY_MILLIS, this::runStep);
  }

  private void runStep() {
    CompletableFuture.supplyAsync(this::verifyNext, context.tileExecutor())
        .thenCompose(delay -> delay)
        .exceptionally(
            failure -> {
              LOG.warn("the scrub failed: {}", KelvinException.from(failure).getMessage());
              return PASS_DELAY_MILLIS;
            })
        .thenAccept(delayMillis -> context.loop().schedule(delayMillis, this::runStep));
  }

  /** Returns the delay before the next step. */
  private CompletableFuture<Long> verifyNext() {
    if (page.isEmpty()) {
      BlobStore.Page next = context.store().list(BlobKind.BLOB_KIND_TILE, position);
      page.addAll(next.keys());
      position = next.nextPosition();
    }
    BlobKey key = page.poll();
    long pauseMillis = page.isEmpty() && position == 0 ? PASS_DELAY_MILLIS : 0;
    if (key == null) {
      return CompletableFuture.completedFuture(pauseMillis);
    }
    BlobStore.Info info = context.store().getInfo(key);
    long chargedBytes = Math.max(MIN_CHARGED_BYTES, info == null ? 0 : info.length());
    return verifier.verify(key).thenApply(_ -> pauseMillis + chargedBytes * 1000 / bytesPerSecond);
  }
}
