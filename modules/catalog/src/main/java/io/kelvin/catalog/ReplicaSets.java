package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredCatalog;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Interned sets of node numbers. A tile stores the id of its set, so a question about replicas is
 * evaluated once per set instead of once per tile.
 */
final class ReplicaSets {
  /** A set of three nodes, with its entries in the list, the index and the counts. */
  private static final int HEAP_BYTES_PER_SET = 56;

  /** By id. An element below {@link #setCount} never changes, so a snapshot shares the array. */
  private int[][] sets = new int[16][];

  private int setCount;
  private final HandleIndex index = new HandleIndex();
  private final ReplicaSetChanges changes = new ReplicaSetChanges();
  private int[] tileCounts = new int[16];
  private long[] replicaCountsByNode = {};
  private long[] replicaBytesByNode = {};
  private int usedSetCount;

  /** Returns the id of the set with the given ascending {@code nodeNumbers}. */
  int intern(int[] nodeNumbers) {
    long polynomial = 0;
    for (int nodeNumber : nodeNumbers) {
      polynomial = polynomial * 65_599 + nodeNumber;
    }
    int hash = Hashes.hashBlobId(polynomial);
    int id = index.find(hash, candidate -> Arrays.equals(sets[candidate], nodeNumbers));
    if (id == HandleIndex.ABSENT) {
      id = setCount++;
      index.add(hash, id);
      if (id == tileCounts.length) {
        tileCounts = Arrays.copyOf(tileCounts, id * 2);
        sets = Arrays.copyOf(sets, id * 2);
      }
      sets[id] = nodeNumbers;
    }
    return id;
  }

  int[] getNodeNumbers(int id) {
    return sets[id];
  }

  /** Records that {@code delta} more tiles of {@code length} bytes have the set {@code id}. */
  void addTiles(int id, int delta, long length) {
    usedSetCount += Integer.signum(tileCounts[id] + delta) - Integer.signum(tileCounts[id]);
    tileCounts[id] += delta;
    changes.addChange(id, delta);
    for (int nodeNumber : sets[id]) {
      if (nodeNumber >= replicaCountsByNode.length) {
        replicaCountsByNode = Arrays.copyOf(replicaCountsByNode, 2 * nodeNumber + 1);
        replicaBytesByNode = Arrays.copyOf(replicaBytesByNode, 2 * nodeNumber + 1);
      }
      replicaCountsByNode[nodeNumber] += delta;
      replicaBytesByNode[nodeNumber] += delta * length;
    }
  }

  /** Returns the number of sets that a tile has. */
  int getUsedSetCount() {
    return usedSetCount;
  }

  ReplicaSetChanges getChanges() {
    return changes;
  }

  long estimateHeapBytes() {
    return (long) setCount * HEAP_BYTES_PER_SET;
  }

  /** Passes each set that a tile has to {@code visitor}, with its number of tiles. */
  void visitSets(ObjIntConsumer<int[]> visitor) {
    for (int id = 0; id < setCount; id++) {
      if (tileCounts[id] > 0) {
        visitor.accept(sets[id], tileCounts[id]);
      }
    }
  }

  long countTiles(Predicate<int[]> filter) {
    long[] totalCount = {0};
    visitSets((set, tileCount) -> totalCount[0] += filter.test(set) ? tileCount : 0);
    return totalCount[0];
  }

  long getReplicaCount(int nodeNumber) {
    return nodeNumber < replicaCountsByNode.length ? replicaCountsByNode[nodeNumber] : 0;
  }

  long getReplicaBytes(int nodeNumber) {
    return nodeNumber < replicaBytesByNode.length ? replicaBytesByNode[nodeNumber] : 0;
  }

  /** Returns a predicate on set ids that evaluates {@code filter} at most once for each. */
  IntPredicate memoize(Predicate<int[]> filter) {
    byte[] signs = new byte[setCount];
    return id -> {
      if (signs[id] == 0) {
        signs[id] = (byte) (filter.test(sets[id]) ? 1 : -1);
      }
      return signs[id] > 0;
    };
  }

  /** Returns the present sets, which any thread can read later. */
  List<int[]> captureSets() {
    return Arrays.asList(sets).subList(0, setCount);
  }

  static StoredCatalog.Builder save(List<int[]> sets, StoredCatalog.Builder stored) {
    for (int[] set : sets) {
      stored.addReplicaSetSizes(set.length);
      for (int nodeNumber : set) {
        stored.addReplicaNodeNumbers(nodeNumber);
      }
    }
    return stored;
  }

  void load(StoredCatalog stored) {
    int offset = 0;
    for (int size : stored.getReplicaSetSizesList()) {
      intern(IntStream.range(offset, offset + size).map(stored::getReplicaNodeNumbers).toArray());
      offset += size;
    }
  }
}
