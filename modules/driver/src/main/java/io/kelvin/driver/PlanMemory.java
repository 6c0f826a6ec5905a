package io.kelvin.driver;

import io.kelvin.planner.PlanSize;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The heap of the plans on one node. What exceeds their allowance is borrowed from the
 * accumulators. A plan that does not fit waits, and holds nothing.
 *
 * <p>Small plans have their own pool, so that they never wait for a long query. The capacity of a
 * pool leaves memory to the accumulators, and only a holder's first plan in it may exceed that.
 * Planning threads call {@link Claim#tryGrow}; all else is called on the event loop.
 */
final class PlanMemory {
  private static final long MIN_CAPACITY_BYTES = 4 << 20;

  /** The accumulators do not tell when they free memory. */
  private static final long RETRY_DELAY_MILLIS = 50;

  /** For this long, other holders' large plans may pass one that does not fit. */
  static final long MAX_DEFERRAL_MILLIS = 600_000;

  private static final class Pool {
    final long capacityBytes;
    final TreeSet<Claim> waitingClaims =
        new TreeSet<>(Comparator.comparingLong(claim -> claim.sequence));
    final Map<String, Long> usedBytesByHolder = new HashMap<>();
    long usedBytes;

    Pool(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }

    long getUsedBytes(String holder) {
      return usedBytesByHolder.getOrDefault(holder, 0L);
    }

    /** Returns the urgent claims, and then each holder's earliest, by how little it holds. */
    List<Claim> listCandidates() {
      Set<String> holders = new HashSet<>();
      List<Claim> candidates = new ArrayList<>();
      for (Claim claim : waitingClaims) {
        if (claim.isUrgent || holders.add(claim.holder)) {
          candidates.add(claim);
        }
      }
      candidates.sort(
          Comparator.comparingLong(claim -> claim.isUrgent ? -1 : getUsedBytes(claim.holder)));
      return candidates;
    }

    void addBytes(String holder, long bytes) {
      usedBytes += bytes;
      usedBytesByHolder.merge(
          holder, bytes, (held, added) -> held + added == 0 ? null : held + added);
    }
  }

  /** One plan's bytes, granted or awaited. */
  final class Claim {
    private final String holder;
    private final long sequence = ++claimCount;
    private final long startMillis = loop.getMillis();
    private @Nullable Runnable onDelayedGrant;
    private Pool pool = smallPlans;
    private long bytes;
    private boolean isGranted;
    private boolean isUrgent;

    private Claim(String holder) {
      this.holder = holder;
    }

    boolean isGranted() {
      synchronized (PlanMemory.this) {
        return isGranted;
      }
    }

    long getBytes() {
      synchronized (PlanMemory.this) {
        return bytes;
      }
    }

    /** Returns 1 for the earliest waiting claim, and 0 if the claim does not wait. */
    int getQueuePosition() {
      synchronized (PlanMemory.this) {
        return pool.waitingClaims.contains(this) ? pool.waitingClaims.headSet(this).size() + 1 : 0;
      }
    }

    /** From now on the claim precedes the others, and may exceed the capacity of its pool. */
    void markUrgent() {
      synchronized (PlanMemory.this) {
        isUrgent = true;
        grantClaims();
      }
    }

    /** Raises a granted claim to at least {@code newBytes}, if that needs no waiting. */
    boolean tryGrow(long newBytes) {
      synchronized (PlanMemory.this) {
        if (!isGranted || newBytes <= bytes) {
          return isGranted;
        }
        Pool target = choosePool(PlanSize.checkBytes(newBytes, budget));
        return (target == pool || mayEnter(target))
            && hasRoom(target, newBytes)
            && tryTakeBytes(target, newBytes);
      }
    }

    /** Returns what a granted claim has beyond {@code newBytes}. */
    void shrink(long newBytes) {
      synchronized (PlanMemory.this) {
        if (isGranted && newBytes < bytes) {
          // The small pool's allowance may be used up, which would make the move borrow.
          var _ = tryTakeBytes(choosePool(newBytes), newBytes) || tryTakeBytes(pool, newBytes);
          grantClaims();
        }
      }
    }

    /** Returns its bytes, and waits for {@code newBytes} at its original position. */
    void requeue(long newBytes) {
      synchronized (PlanMemory.this) {
        returnBytes();
        bytes = Math.min(newBytes, budget.getMaxPlanBytes());
        pool = choosePool(bytes);
        pool.waitingClaims.add(this);
        grantClaims();
      }
    }

    void release() {
      synchronized (PlanMemory.this) {
        returnBytes();
        grantClaims();
      }
    }

    private void returnBytes() {
      pool.waitingClaims.remove(this);
      if (isGranted) {
        isGranted = false;
        pool.addBytes(holder, -bytes);
        var _ = tryUpdateLoan();
      }
    }

    private boolean mayEnter(Pool target) {
      return isUrgent
          || target.waitingClaims.stream()
              .noneMatch(
                  other ->
                      other.holder.equals(holder)
                          || other.isOverdue()
                          || target.getUsedBytes(holder) > 0);
    }

    private boolean isOverdue() {
      return pool == largePlans && loop.getMillis() - startMillis > MAX_DEFERRAL_MILLIS;
    }

    private boolean hasRoom(Pool target, long newBytes) {
      long ownBytes = isGranted && target == pool ? bytes : 0;
      return isUrgent
          || target.getUsedBytes(holder) == ownBytes
          || target.usedBytes - ownBytes + newBytes <= target.capacityBytes;
    }

    private boolean tryTakeBytes(Pool target, long newBytes) {
      long oldBytes = isGranted ? bytes : 0;
      moveBytes(pool, oldBytes, target, newBytes);
      if (!tryUpdateLoan()) {
        moveBytes(target, newBytes, pool, oldBytes);
        return false;
      }
      pool = target;
      bytes = newBytes;
      isGranted = true;
      return true;
    }

    private void moveBytes(Pool source, long sourceBytes, Pool target, long targetBytes) {
      source.addBytes(holder, -sourceBytes);
      target.addBytes(holder, targetBytes);
      source.usedBytesByHolder.remove(holder, 0L);
      target.usedBytesByHolder.remove(holder, 0L);
    }
  }

  private final EventLoop loop;
  private final MemoryBudget budget;
  private final MemoryLender lender;
  private final Pool largePlans;
  private final Pool smallPlans;
  private long claimCount;
  private long borrowedBytes;
  private long awaitedBytes;
  private boolean isRetryScheduled;

  PlanMemory(EventLoop loop, MemoryBudget budget, MemoryLender lender) {
    this.loop = loop;
    this.budget = budget;
    this.lender = lender;
    largePlans = new Pool(Math.max(MIN_CAPACITY_BYTES, budget.getAccumulatorBytes() / 6));
    smallPlans = new Pool(largePlans.capacityBytes / 4);
  }

  /**
   * Runs {@code onDelayedGrant} whenever the claim is granted, unless that is at once. Throws
   * REFUSED if the bytes can never be granted.
   */
  synchronized Claim claimBytes(String holder, long bytes, Runnable onDelayedGrant) {
    Claim claim = new Claim(holder);
    claim.requeue(PlanSize.checkBytes(bytes, budget));
    claim.onDelayedGrant = onDelayedGrant;
    return claim;
  }

  synchronized PlanUsage getUsage() {
    return PlanUsage.newBuilder()
        .setBorrowedBytes(borrowedBytes)
        .setAwaitedBytes(awaitedBytes)
        .build();
  }

  private Pool choosePool(long bytes) {
    return bytes <= smallPlans.capacityBytes / 8 ? smallPlans : largePlans;
  }

  private long computeLoanBytes(long smallBytes, long largeBytes) {
    return Math.max(0, smallBytes - MemoryBudget.PLAN_ALLOWANCE_BYTES)
        + Math.max(0, largeBytes - MemoryBudget.PLAN_ALLOWANCE_BYTES);
  }

  private boolean tryUpdateLoan() {
    long loanBytes = computeLoanBytes(smallPlans.usedBytes, largePlans.usedBytes);
    if (loanBytes <= borrowedBytes) {
      lender.returnBytes(borrowedBytes - loanBytes);
    } else if (loanBytes > budget.getMaxPlanLoanBytes()
        || !lender.tryBorrowBytes(loanBytes - borrowedBytes)) {
      return false;
    }
    borrowedBytes = loanBytes;
    return true;
  }

  private void grantClaims() {
    boolean hasGranted;
    do {
      awaitedBytes = 0;
      hasGranted = tryGrantNext(smallPlans) || tryGrantNext(largePlans);
    } while (hasGranted);
    if (awaitedBytes > 0 && !isRetryScheduled) {
      isRetryScheduled = true;
      loop.schedule(RETRY_DELAY_MILLIS, this::retryClaims);
    }
  }

  private synchronized void retryClaims() {
    isRetryScheduled = false;
    grantClaims();
  }

  private boolean tryGrantNext(Pool pool) {
    boolean isBlocked = false;
    for (Claim claim : pool.listCandidates()) {
      if (!claim.hasRoom(pool, claim.bytes) || (isBlocked && !claim.isUrgent)) {
        break;
      }
      if (claim.tryTakeBytes(pool, claim.bytes)) {
        pool.waitingClaims.remove(claim);
        if (claim.onDelayedGrant != null) {
          loop.execute(claim.onDelayedGrant);
        }
        return true;
      }
      long loanBytes =
          computeLoanBytes(
              smallPlans.usedBytes + (pool == smallPlans ? claim.bytes : 0),
              largePlans.usedBytes + (pool == largePlans ? claim.bytes : 0));
      // Other plans may wait for the accumulators, so only what those alone block is withheld.
      if (loanBytes <= budget.getMaxPlanLoanBytes()) {
        awaitedBytes = Math.max(awaitedBytes, loanBytes - borrowedBytes);
      }
      isBlocked |= claim.isOverdue();
    }
    return false;
  }
}
