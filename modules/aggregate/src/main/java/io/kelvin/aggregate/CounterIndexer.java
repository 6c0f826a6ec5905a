package io.kelvin.aggregate;

/** Decides which {@link Counters} the readings of a batch increment. */
sealed interface CounterIndexer permits CountIndexer, HistogramIndexer {
  int getCountersPerCell();

  void addBatch(Workspace workspace, Counters counters);
}
