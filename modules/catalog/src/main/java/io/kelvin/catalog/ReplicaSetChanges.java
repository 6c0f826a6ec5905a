package io.kelvin.catalog;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The latest changes of the replica sets' numbers of files, in a ring. It is soft state. */
final class ReplicaSetChanges {
  /** Above the changes of the largest swap and its release. */
  static final int CAPACITY = 1 << 17;

  static final class Watcher implements Catalog.ReplicaSetWatcher {
    /** Supplies the current sets, which an installed snapshot can replace. */
    private final Supplier<ReplicaSets> setsSupplier;

    private @Nullable ReplicaSetChanges watched;
    private long seenCount;

    Watcher(Supplier<ReplicaSets> setsSupplier) {
      this.setsSupplier = setsSupplier;
    }

    @Override
    public boolean visitChanges(ObjIntConsumer<int[]> visitor) {
      ReplicaSets sets = setsSupplier.get();
      ReplicaSetChanges changes = sets.getChanges();
      boolean isComplete = changes.equals(watched) && changes.changeCount - seenCount <= CAPACITY;
      for (long index = seenCount; isComplete && index < changes.changeCount; index++) {
        long entry = changes.entries[(int) (index % CAPACITY)];
        visitor.accept(sets.getNodeNumbers((int) entry), (int) (entry >> Integer.SIZE));
      }
      watched = changes;
      seenCount = changes.changeCount;
      return isComplete;
    }
  }

  private long[] entries = new long[16];
  private long changeCount;

  void addChange(int setId, int delta) {
    if (changeCount == entries.length && changeCount < CAPACITY) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[(int) (changeCount++ % CAPACITY)] = (long) delta << Integer.SIZE | setId;
  }
}
