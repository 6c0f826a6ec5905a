package io.kelvin.coordinator.replication;

import io.kelvin.catalog.PendingUpload;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CommitTile;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The uploads that await their outcome in this term. One that returns after its lease has expired,
 * or to a new leader, is added again as the last, and keeps the results of its comparisons. So
 * safety does not depend on a lease.
 */
final class PendingUploads {
  private static final long LEASE_MILLIS = 6 * LeaderMethods.UPLOAD_RENEWAL_INTERVAL_MILLIS;

  private static final class Entry {
    final PendingUpload upload;
    final CompletableFuture<Void> end = new CompletableFuture<>();
    long expiryMillis;
    boolean hasTimer;
    boolean isSubmitted;

    Entry(PendingUpload upload) {
      this.upload = upload;
    }
  }

  private final LeaderTerm term;

  /** In order of arrival. */
  private final Map<Long, Entry> entriesByBlobId = new LinkedHashMap<>();

  PendingUploads(LeaderTerm term) {
    this.term = term;
  }

  /** Returns the pending upload of the blob of {@code commit}, which it adds if there is none. */
  PendingUpload addUpload(CommitTile commit) {
    Entry entry = entriesByBlobId.get(commit.getBlobId());
    if (entry == null) {
      entry =
          new Entry(
              new PendingUpload(
                  commit,
                  term.getCatalog().getVersion(),
                  entriesByBlobId.values().stream().map(other -> other.upload).toList()));
      entriesByBlobId.put(commit.getBlobId(), entry);
    }
    return entry.upload;
  }

  Optional<CommitTile> findCommit(long blobId) {
    return Optional.ofNullable(entriesByBlobId.get(blobId)).map(entry -> entry.upload.getCommit());
  }

  /** Completes once the upload is not pending. */
  CompletableFuture<Void> awaitEnd(long blobId) {
    Entry entry = entriesByBlobId.get(blobId);
    return entry == null ? CompletableFuture.completedFuture(null) : entry.end;
  }

  /** Starts or extends the lease of a pending upload. */
  void renewLease(long blobId) {
    Entry entry = entriesByBlobId.get(blobId);
    if (entry != null) {
      entry.expiryMillis = term.getMillis() + LEASE_MILLIS;
      if (!entry.hasTimer) {
        entry.hasTimer = true;
        checkLease(blobId, entry);
      }
    }
  }

  private void checkLease(long blobId, Entry entry) {
    if (entry.end.isDone()) {
      return;
    }
    long remainingMillis = entry.expiryMillis - term.getMillis();
    if (remainingMillis > 0) {
      term.getLoop().schedule(remainingMillis, () -> checkLease(blobId, entry));
    } else {
      abandonUpload(blobId);
    }
  }

  /** Keeps the upload pending until {@code result}, its command's, completes. */
  <T> CompletableFuture<T> endAfterCommand(long blobId, CompletableFuture<T> result) {
    Entry entry = entriesByBlobId.get(blobId);
    if (entry != null) {
      entry.isSubmitted = true;
    }
    return result.whenComplete((_, _) -> removeUpload(blobId));
  }

  /** Ends the upload, unless its command is in flight. */
  void abandonUpload(long blobId) {
    Entry entry = entriesByBlobId.get(blobId);
    if (entry != null && !entry.isSubmitted) {
      removeUpload(blobId);
    }
  }

  private void removeUpload(long blobId) {
    Entry entry = entriesByBlobId.remove(blobId);
    if (entry != null) {
      entry.upload.markEnded();
      entry.end.complete(null);
    }
  }
}
