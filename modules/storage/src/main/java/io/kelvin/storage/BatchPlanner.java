package io.kelvin.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Chooses the waiting requests for one file that are served together with the most urgent one. See
 * journal/read-window.md.
 *
 * <p>The disk reads a run of about equally urgent requests. A later request joins only if it costs
 * no further read: the longer its other bytes wait, the more queries they can serve.
 *
 * @param <R> a request
 */
final class BatchPlanner<R> {
  /** The tasks of one query get their deadlines on different nodes, and at different times. */
  static final long DEADLINE_TOLERANCE_MILLIS = 500;

  /** A hard disk spends a fifth of a run of this length on its seek. */
  static final int MAX_RUN_READ_COUNT = 4;

  private final Function<R, DiskScheduler.Demand> getDemand;

  BatchPlanner(Function<R, DiskScheduler.Demand> getDemand) {
    this.getDemand = getDemand;
  }

  /**
   * Returns the batch, in descending order of importance.
   *
   * @param others the file's other requests that may start, in order of deadline
   */
  List<R> planBatch(R first, List<R> others) {
    long lastDeadlineMillis = getDemand.apply(first).deadlineMillis() + DEADLINE_TOLERANCE_MILLIS;
    List<R> urgent = new ArrayList<>(List.of(first));
    others.stream()
        .takeWhile(request -> getDemand.apply(request).deadlineMillis() <= lastDeadlineMillis)
        .forEach(urgent::add);
    urgent.sort(Comparator.comparingLong(request -> getSpan(request).start()));
    List<R> batch = findRun(urgent, first);
    batch.remove(first);
    batch.addFirst(first);
    addFreeRequests(batch, others);
    return batch;
  }

  /**
   * Cuts {@code requests} into runs from the file's start, so that only a run's last read is short.
   */
  private List<R> findRun(List<R> requests, R member) {
    List<R> run = new ArrayList<>();
    List<Extent> extents = List.of();
    for (R request : requests) {
      List<Extent> extended = unite(extents, request);
      boolean continuesRun =
          run.isEmpty()
              || (getSpan(request).start() - extents.getLast().end() <= Extent.MAX_GAP_LENGTH
                  && countReads(extended) <= Math.max(MAX_RUN_READ_COUNT, countReads(extents)));
      if (!continuesRun) {
        if (run.contains(member)) {
          break;
        }
        run.clear();
        extended = unite(List.of(), request);
      }
      run.add(request);
      extents = extended;
    }
    return run;
  }

  /** Adds those of {@code others} to {@code batch} that cost no further read. */
  void addFreeRequests(List<R> batch, List<R> others) {
    List<Extent> extents = List.of();
    for (R request : batch) {
      extents = unite(extents, request);
    }
    int readCount = countReads(extents);
    long minStart = extents.getFirst().start() - Extent.MAX_READ_LENGTH;
    long maxEnd = extents.getLast().end() + Extent.MAX_READ_LENGTH;
    for (R request : others) {
      Extent span = getSpan(request);
      DiskScheduler.Demand demand = getDemand.apply(request);
      if (span.start() >= minStart
          && span.end() <= maxEnd
          && demand.readCount() == demand.fileReads().size()
          && !batch.contains(request)) {
        List<Extent> extended = unite(extents, request);
        if (countReads(extended) <= readCount) {
          batch.add(request);
          extents = extended;
        }
      }
    }
  }

  private Extent getSpan(R request) {
    List<Extent> reads = getDemand.apply(request).fileReads();
    return new Extent(reads.getFirst().start(), reads.getLast().end());
  }

  /** Returns the disjoint extents, in order, that have {@code extents} and the request's reads. */
  private List<Extent> unite(List<Extent> extents, R request) {
    List<Extent> all = new ArrayList<>(extents);
    all.addAll(getDemand.apply(request).fileReads());
    all.sort(Comparator.comparingLong(Extent::start));
    List<Extent> union = new ArrayList<>();
    for (Extent extent : all) {
      if (!union.isEmpty() && extent.start() <= union.getLast().end()) {
        Extent last = union.removeLast();
        union.add(new Extent(last.start(), Math.max(last.end(), extent.end())));
      } else {
        union.add(extent);
      }
    }
    return union;
  }

  private static int countReads(List<Extent> extents) {
    return Extent.planReads(extents).size();
  }
}
