package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The query records that describe a kept state, by its key and their snapshot. */
final class KeptStateIndex {
  private final NavigableSet<QueryRecord> records =
      new TreeSet<>(
          Comparator.comparing(
                  (QueryRecord query) -> query.getKeptState().getKey(),
                  ByteString.unsignedLexicographicalComparator())
              .thenComparingLong(query -> query.getSpec().getSnapshotVersion())
              .thenComparingLong(QueryRecord::getEndRunningTimeMillis)
              .thenComparingLong(query -> query.getSpec().getQueryId()));

  void addRecord(QueryRecord query) {
    if (query.hasKeptState()) {
      records.add(query);
    }
  }

  void removeRecord(QueryRecord query) {
    if (query.hasKeptState()) {
      records.remove(query);
    }
  }

  /** Returns the records with {@code key} up to {@code maxSnapshotVersion}, the latest first. */
  Stream<QueryRecord> listRecords(ByteString key, long maxSnapshotVersion) {
    QueryRecord upperBound =
        QueryRecord.newBuilder()
            .setKeptState(KeptState.newBuilder().setKey(key))
            .setSpec(QuerySpec.newBuilder().setSnapshotVersion(maxSnapshotVersion))
            .setEndRunningTimeMillis(Long.MAX_VALUE)
            .build();
    return Stream.iterate(
        records.lower(upperBound),
        query -> query != null && query.getKeptState().getKey().equals(key),
        records::lower);
  }
}
