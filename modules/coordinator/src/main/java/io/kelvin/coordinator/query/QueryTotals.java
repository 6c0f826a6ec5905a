package io.kelvin.coordinator.query;

import io.kelvin.core.Json;
import io.kelvin.protocol.proto.QueryRecord;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The outcomes, durations and input bytes of the queries that have ended under this leader. */
public final class QueryTotals {
  /** The inclusive upper bound of each bucket of durations. */
  public static final List<Double> BUCKET_SECONDS =
      List.of(
          0.05,
          0.1,
          0.25,
          0.5,
          1.0,
          2.5,
          5.0,
          10.0,
          30.0,
          60.0,
          300.0,
          1800.0,
          Double.POSITIVE_INFINITY);

  /** Where a query's input comes from. */
  public enum InputSource {
    STORAGE("bytes_read"),
    CACHE("bytes_cached"),
    SHARED("bytes_shared"),
    STATE("bytes_reused");

    private final String statsKey;

    InputSource(String statsKey) {
      this.statsKey = statsKey;
    }
  }

  private static final Set<String> INPUT_STATS_KEYS =
      Arrays.stream(InputSource.values())
          .map(source -> source.statsKey)
          .collect(Collectors.toUnmodifiableSet());

  private final Map<InputSource, Long> bytesBySource = new EnumMap<>(InputSource.class);
  private final Map<QueryStatus.State, Long> countsByState = new EnumMap<>(QueryStatus.State.class);
  private final long[] bucketCounts = new long[BUCKET_SECONDS.size()];
  private double totalSeconds;

  public long getCount(QueryStatus.State state) {
    return countsByState.getOrDefault(state, 0L);
  }

  public long getInputBytes(InputSource source) {
    return bytesBySource.getOrDefault(source, 0L);
  }

  /** Returns the number of successful queries in each bucket. */
  public List<Long> getBucketCounts() {
    return Arrays.stream(bucketCounts).boxed().toList();
  }

  /** Returns the total duration of the successful queries. */
  public double getTotalSeconds() {
    return totalSeconds;
  }

  void addQuery(QueryRecord record) {
    QueryStatus.State state = QueryStatus.fromEndedQuery(record, false, "").state();
    countsByState.merge(state, 1L, Long::sum);
    if (!record.getStatsJson().isEmpty()) {
      Map<String, Object> stats = Json.parseMembers(record.getStatsJson(), INPUT_STATS_KEYS);
      for (InputSource source : InputSource.values()) {
        if (stats.get(source.statsKey) instanceof Number bytes) {
          bytesBySource.merge(source, bytes.longValue(), Long::sum);
        }
      }
    }
    if (state == QueryStatus.State.SUCCEEDED) {
      double seconds = Math.max(0, record.getEndTimeMillis() - record.getAcceptTimeMillis()) / 1e3;
      bucketCounts[(int) BUCKET_SECONDS.stream().filter(bound -> bound < seconds).count()]++;
      totalSeconds += seconds;
    }
  }
}
