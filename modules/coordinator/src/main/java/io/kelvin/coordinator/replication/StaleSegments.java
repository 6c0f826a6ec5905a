package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.SegmentRecord;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Scans the segments of the present layouts that have members which do not count in them. */
final class StaleSegments {
  private static final int PAGE_LENGTH = 128;

  private record Cursor(String dataset, long afterBlobId) {}

  private StaleSegments() {}

  static CompletableFuture<Void> visitSegments(
      LeaderTerm term, Collection<String> datasets, Consumer<SegmentRecord> visitor) {
    Catalog catalog = term.getCatalog();
    Deque<Cursor> cursors = new ArrayDeque<>();
    datasets.stream()
        .filter(dataset -> catalog.getFileLayout(dataset).getStaleSegmentCount() > 0)
        .forEach(dataset -> cursors.add(new Cursor(dataset, 0)));
    return new QueueWorker<>(
            term,
            cursors::poll,
            cursor -> {
              Catalog.SegmentPage page =
                  catalog.findSegments(
                      cursor.dataset(), cursor.afterBlobId(), _ -> false, PAGE_LENGTH);
              page.segments().forEach(visitor);
              Long lastBlobId = page.lastBlobId();
              if (lastBlobId != null) {
                cursors.add(new Cursor(cursor.dataset(), lastBlobId));
              }
              return CompletableFuture.completedFuture(null);
            })
        .drainQueue(1);
  }
}
