package io.kelvin.catalog;

import io.kelvin.protocol.proto.QueryRecord;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Records of ended queries without a result, in the order of their end, with the heap that they
 * take.
 */
final class QueryHistory {
  /** A record's objects and index entries, beyond its serialized bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 1_000;

  private static final int SLICE_OVERHEAD_BYTES = 300;

  private final NavigableSet<QueryRecord> records =
      new TreeSet<>(
          Comparator.comparingLong(QueryRecord::getEndRunningTimeMillis)
              .thenComparingLong(QueryRecord::getEndTimeMillis)
              .thenComparingLong(query -> query.getSpec().getQueryId()));
  private long heapBytes;

  /** The outcome of commands depends on this estimate, so it must be equal on every member. */
  static long estimateHeapBytes(QueryRecord query) {
    return RECORD_OVERHEAD_BYTES
        + (long) SLICE_OVERHEAD_BYTES * query.getSlicesCount()
        + query.getSerializedSize();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  QueryRecord getOldestRecord() {
    return records.getFirst();
  }

  void addRecord(QueryRecord query) {
    records.add(query);
    heapBytes += estimateHeapBytes(query);
  }

  void removeRecord(QueryRecord query) {
    records.remove(query);
    heapBytes -= estimateHeapBytes(query);
  }
}
