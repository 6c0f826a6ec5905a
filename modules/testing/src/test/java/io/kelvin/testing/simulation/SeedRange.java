package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.fail;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** Consecutive seeds. The core count affects only how many of them run at a time. */
record SeedRange(long firstSeed, int seedCount) {
  static SeedRange readProperties(int defaultSeedCount) {
    return new SeedRange(
        Long.getLong("kelvin.first_seed", 0),
        Integer.getInteger("kelvin.seed_count", defaultSeedCount));
  }

  boolean isTraced() {
    return seedCount == 1;
  }

  /** Runs every seed, passes it to {@code onEnd}, and finally fails if any seed has failed. */
  void runSimulations(
      String description, LongFunction<Simulation> factory, ObjLongConsumer<Simulation> onEnd) {
    NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              Simulation simulation = factory.apply(seed);
              try {
                simulation.run();
              } catch (RuntimeException | Error failure) {
                failures.put(seed, failure);
                System.out.printf(
                    "seed %d (%s) failed: %s%n",
                    seed, simulation.getConfiguration().scenario(), failure);
              }
              simulation.getTrace().forEach(System.out::println);
              onEnd.accept(simulation, seed);
            });
    if (!failures.isEmpty()) {
      fail(
          "%d seeds of %s failed; trace the first with -Dkelvin.first_seed=%d -Dkelvin.seed_count=1"
              .formatted(failures.size(), description, failures.firstKey()),
          failures.firstEntry().getValue());
    }
  }
}
