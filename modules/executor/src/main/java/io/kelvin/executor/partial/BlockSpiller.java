package io.kelvin.executor.partial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Moves a query's least recently updated blocks to disk while its account has too many.
 * Thread-safe.
 */
final class BlockSpiller {
  /** Spilling this part of the reservation beyond the excess makes it rare. */
  private static final int SLACK_DIVISOR = 4;

  private record Candidate(long updateTime, int index, SlicePartial partial, SharedBlock block) {}

  private final AccumulatorPool.Account account;
  private final Set<SlicePartial> partials = ConcurrentHashMap.newKeySet();
  private final AtomicLong spilledBytes = new AtomicLong();

  /** Counts allocations, which are all that the order of updates matters for. */
  private final AtomicLong clock = new AtomicLong();

  BlockSpiller(AccumulatorPool.Account account) {
    this.account = account;
  }

  void addPartial(SlicePartial partial) {
    partials.add(partial);
  }

  void removePartial(SlicePartial partial) {
    partials.remove(partial);
  }

  long getTime() {
    return clock.get();
  }

  long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** Is called after a block has grown or has missed a spill, without its lock. */
  void spillExcess() {
    clock.incrementAndGet();
    long excessBytes = account.getExcessBytes();
    if (excessBytes <= 0) {
      return;
    }
    List<Candidate> candidates = new ArrayList<>();
    for (SlicePartial partial : partials) {
      partial.forEachBlock(
          (index, block) ->
              candidates.add(new Candidate(block.getUpdateTime(), index, partial, block)));
    }
    candidates.sort(
        Comparator.comparingLong(Candidate::updateTime).thenComparingInt(Candidate::index));
    for (Candidate candidate : candidates) {
      if (account.getExcessBytes() <= -account.getDenseBytes() / SLACK_DIVISOR) {
        return;
      }
      spilledBytes.addAndGet(candidate.partial().spillBlock(candidate.block()));
    }
  }
}
