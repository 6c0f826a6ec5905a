package io.kelvin.executor.partial;

import io.kelvin.aggregate.BlockPartial;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The accumulator of one block, which all of a node's threads update.
 *
 * <p>It starts as one stripe under a lock. Once waiting for that lock has cost about as much as
 * allocating and merging another stripe would, it gets another, memory permitting.
 */
public final class SharedBlock {
  /** Allocating and merging this many bytes costs about as much as one wait. */
  private static final long BYTES_PER_WAIT = 8192;

  private static final int SPIN_COUNT = 200;

  /** A stripe that stays locked for longer is being spilled, or its thread is not running. */
  private static final long MAX_UPDATE_MICROS = 100;

  /**
   * The fields are guarded by the lock. The partial is null before its first update, and after a
   * spill.
   */
  private static final class Stripe {
    final ReentrantLock lock = new ReentrantLock();
    @Nullable BlockPartial partial;
    long chargedBytes;

    /** Whether an update has thrown midway, or is running. */
    boolean isInconsistent;

    /** Whether a spill has found the stripe locked. Not guarded by the lock. */
    volatile boolean hasMissedSpill;
  }

  private final QueryLayout layout;
  private final AccumulatorPool.Account account;
  private final BlockSpiller spiller;
  private final SpillFile spillFile;
  private final List<Stripe> stripes = new CopyOnWriteArrayList<>(List.of(new Stripe()));
  private final List<SpillFile.Extent> spilledPieces = new ArrayList<>();
  private final AtomicInteger waitCount = new AtomicInteger();

  /** Read without a lock; a stale value only changes the order of spilling. */
  private long updateTime;

  SharedBlock(
      QueryLayout layout,
      AccumulatorPool.Account account,
      BlockSpiller spiller,
      SpillFile spillFile) {
    this.layout = layout;
    this.account = account;
    this.spiller = spiller;
    this.spillFile = spillFile;
  }

  /** Runs {@code update} with exclusive access to one stripe. */
  public void update(Consumer<BlockPartial> update) {
    Stripe stripe = lockStripe();
    long addedBytes;
    boolean wasInconsistent = stripe.isInconsistent;
    stripe.isInconsistent = true;
    try {
      if (stripe.partial == null) {
        stripe.partial = layout.newBlockPartial(account);
      }
      update.accept(stripe.partial);
      updateTime = spiller.getTime();
      addedBytes = stripe.partial.getAllocatedBytes() - stripe.chargedBytes;
      if (addedBytes != 0) {
        stripe.chargedBytes += addedBytes;
        account.addDenseBytes(addedBytes);
      }
      stripe.isInconsistent = wasInconsistent;
    } finally {
      stripe.lock.unlock();
    }
    if (addedBytes > 0 || stripe.hasMissedSpill) {
      stripe.hasMissedSpill = false;
      spiller.spillExcess();
    }
  }

  /**
   * Returns true only if each of {@code cellCount} consecutive cells has a score above {@code
   * score}. It never waits for a spill, and ignores what is on disk.
   */
  boolean exceedsScore(int firstCell, int cellCount, double score) {
    int endCell = firstCell + cellCount;
    int cell = firstCell;
    for (int previousCell = -1; cell > previousCell && cell < endCell; ) {
      previousCell = cell;
      for (Stripe stripe : stripes) {
        if (!tryLockBriefly(stripe)) {
          return false;
        }
        try {
          if (stripe.partial != null && !stripe.isInconsistent) {
            cell = stripe.partial.findCellNotAbove(cell, endCell, score);
          }
        } finally {
          stripe.lock.unlock();
        }
      }
    }
    return cell == endCell;
  }

  private static boolean tryLockBriefly(Stripe stripe) {
    try {
      return stripe.lock.tryLock(MAX_UPDATE_MICROS, TimeUnit.MICROSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Returns the partials that, with the spilled pieces, are the state of a sealed block. */
  public List<BlockPartial> getStripes() {
    return stripes.stream().map(stripe -> stripe.partial).filter(Objects::nonNull).toList();
  }

  /** Returns a reader of each piece that a sealed block has on disk. */
  public List<Supplier<ByteBuffer>> getSpilledPieces() {
    return spilledPieces.stream()
        .<Supplier<ByteBuffer>>map(extent -> () -> spillFile.read(extent))
        .toList();
  }

  /** Returns the number of pieces of a sealed block, on disk and in memory. */
  public int getPieceCount() {
    return spilledPieces.size() + getStripes().stream().mapToInt(BlockPartial::getPieceCount).sum();
  }

  /** Encodes one piece of a sealed block. Unless {@code isSparse}, it includes empty cells. */
  public ByteBuffer exportPiece(int pieceIndex, boolean isSparse) {
    if (pieceIndex < spilledPieces.size()) {
      return spillFile.read(spilledPieces.get(pieceIndex));
    }
    int remaining = pieceIndex - spilledPieces.size();
    for (BlockPartial stripe : getStripes()) {
      if (remaining < stripe.getPieceCount()) {
        return isSparse ? stripe.exportPiece(remaining) : stripe.exportDensePiece(remaining);
      }
      remaining -= stripe.getPieceCount();
    }
    throw new IndexOutOfBoundsException("piece " + pieceIndex + " of " + getPieceCount());
  }

  long getUpdateTime() {
    return updateTime;
  }

  /**
   * Moves the stripes that are not being updated to disk, and returns the bytes written. A failure
   * leaves each stripe either on disk or in memory.
   */
  long spillStripes() {
    long byteCount = 0;
    for (Stripe stripe : stripes) {
      stripe.hasMissedSpill = true;
      if (stripe.lock.tryLock()) {
        stripe.hasMissedSpill = false;
        try {
          List<SpillFile.Extent> extents = new ArrayList<>();
          for (int piece = 0;
              stripe.partial != null && piece < stripe.partial.getPieceCount();
              piece++) {
            // The values of a percentile can be gigabytes.
            account.recordStep();
            extents.add(spillFile.append(stripe.partial.exportPiece(piece)));
            byteCount += extents.getLast().length();
          }
          spilledPieces.addAll(extents);
          freeStripe(stripe);
        } finally {
          stripe.lock.unlock();
        }
      }
    }
    return byteCount;
  }

  void close() {
    stripes.forEach(this::freeStripe);
  }

  private void freeStripe(Stripe stripe) {
    if (stripe.partial != null) {
      stripe.partial.close();
      stripe.partial = null;
    }
    if (stripe.chargedBytes != 0) {
      account.addDenseBytes(-stripe.chargedBytes);
      stripe.chargedBytes = 0;
    }
  }

  private Stripe lockStripe() {
    // A thread prefers one stripe, whose cells then stay in its core's cache.
    int count = stripes.size();
    int preferred = (int) (Thread.currentThread().threadId() % count);
    for (int index = 0; index < count; index++) {
      Stripe stripe = stripes.get((preferred + index) % count);
      if (stripe.lock.tryLock()) {
        return stripe;
      }
    }
    if (waitCount.incrementAndGet() > layout.getBlockBytes() / BYTES_PER_WAIT) {
      waitCount.set(0);
      if (tryAddStripe()) {
        return lockStripe();
      }
    }
    // An update takes microseconds, which is less than parking a thread does.
    Stripe stripe = stripes.get(preferred);
    for (int spin = 0; spin < SPIN_COUNT && stripe.lock.isLocked(); spin++) {
      Thread.onSpinWait();
    }
    stripe.lock.lock();
    return stripe;
  }

  /**
   * The stripe is charged as a dense one until its first update, and leaves memory for the
   * contended one.
   */
  private synchronized boolean tryAddStripe() {
    if (account.getExcessBytes() > -2 * layout.getBlockBytes()) {
      return false;
    }
    Stripe stripe = new Stripe();
    stripe.chargedBytes = layout.getBlockBytes();
    account.addDenseBytes(stripe.chargedBytes);
    return stripes.add(stripe);
  }
}
