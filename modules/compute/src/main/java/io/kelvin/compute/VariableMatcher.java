package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Pairs the variables of two tiles one to one, so that no pair differs at a few probes: readings
 * that both tiles have with different value hashes. Reads only the chunks of the probes, and stops
 * at the first variable that has no counterpart.
 */
final class VariableMatcher {
  /** A set of probes is the bits of a long. */
  static final int MAX_PROBE_COUNT = Long.SIZE;

  private static final Pattern INDEX_SUFFIX = Pattern.compile("(?<=_)[0-9]+$");

  private interface ProbeVisitor {
    void visitValue(int probeIndex, double value);
  }

  private final StoredTileReader firstReader;
  private final StoredTileReader secondReader;
  private final IntersectionScanner scanner;
  private final List<Reading> probes;
  private final double toleranceDegrees;
  private final CoordinateFilter filter =
      new CoordinateFilter(CoordinateFilter.ALL_COORDINATE_COUNT, MAX_PROBE_COUNT);
  private final List<VariablePair> pairs = new ArrayList<>();
  private boolean hasUnpairedVariable;

  VariableMatcher(
      StoredTileReader firstReader,
      StoredTileReader secondReader,
      IntersectionScanner scanner,
      List<Reading> probes,
      double toleranceDegrees) {
    this.firstReader = firstReader;
    this.secondReader = secondReader;
    this.scanner = scanner;
    this.probes = probes;
    this.toleranceDegrees = toleranceDegrees;
    probes.forEach(probe -> filter.addReading(probe.lat(), probe.lon(), probe.timeMillis()));
  }

  /** Groups the names that differ only in a trailing index, as those of unlabelled bands do. */
  static List<List<String>> groupComponents(List<String> names) {
    Collection<List<String>> groups =
        names.stream()
            .collect(
                Collectors.groupingBy(
                    name -> INDEX_SUFFIX.matcher(name).replaceFirst(""),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    return List.copyOf(groups);
  }

  /** Pairs each variable within its group. The result is empty if one has no counterpart. */
  CompletableFuture<List<VariablePair>> matchVariables(List<List<String>> groups) {
    return AsyncLoop.runInOrder(
            groups,
            names ->
                hasUnpairedVariable ? CompletableFuture.completedFuture(null) : matchGroup(names))
        .thenApply(_ -> hasUnpairedVariable ? List.of() : pairs);
  }

  private CompletableFuture<Void> matchGroup(List<String> names) {
    List<double[]> firstValues = new ArrayList<>();
    List<byte[]> scores = new ArrayList<>();
    return AsyncLoop.runInOrder(
            names,
            name -> {
              double[] values = new double[probes.size()];
              Arrays.fill(values, Double.NaN);
              firstValues.add(values);
              return scanProbes(firstReader, name, (index, value) -> values[index] = value);
            })
        .thenCompose(
            _ ->
                AsyncLoop.runInOrder(
                    names,
                    name ->
                        hasUnpairedVariable
                            ? CompletableFuture.completedFuture(null)
                            : computeScores(names, firstValues, name).thenAccept(scores::add)))
        .thenRun(
            () -> {
              if (!hasUnpairedVariable) {
                assignPairs(names, scores);
              }
            });
  }

  /** For each of {@code firstNames}, counts the probes with equal values, or -1 if one differs. */
  private CompletableFuture<byte[]> computeScores(
      List<String> firstNames, List<double[]> firstValues, String secondName) {
    double[] tolerances =
        firstNames.stream()
            .mapToDouble(
                name ->
                    RepackedValues.computeTolerance(
                            new VariablePair(name, secondName),
                            firstReader.getOutline(),
                            secondReader.getOutline())
                        .value())
            .toArray();
    long[] commonProbes = new long[firstNames.size()];
    long[] equalProbes = new long[firstNames.size()];
    return scanProbes(
            secondReader,
            secondName,
            (probeIndex, value) -> {
              for (int i = 0; i < tolerances.length; i++) {
                double firstValue = firstValues.get(i)[probeIndex];
                if (!Double.isNaN(firstValue)) {
                  commonProbes[i] |= 1L << probeIndex;
                  if (RepackedValues.areClose(firstValue, value, tolerances[i])) {
                    equalProbes[i] |= 1L << probeIndex;
                  }
                }
              }
            })
        .thenApply(
            _ -> {
              byte[] scores = new byte[tolerances.length];
              boolean hasCandidate = false;
              for (int i = 0; i < scores.length; i++) {
                boolean isCandidate = commonProbes[i] == equalProbes[i];
                scores[i] = (byte) (isCandidate ? Long.bitCount(equalProbes[i]) : -1);
                hasCandidate |= isCandidate;
              }
              hasUnpairedVariable |= !hasCandidate;
              return scores;
            });
  }

  /** Assigns greedily by descending score, and at each score the pairs with one name first. */
  private void assignPairs(List<String> names, List<byte[]> scores) {
    int count = names.size();
    BitSet pairedFirst = new BitSet();
    BitSet pairedSecond = new BitSet();
    for (int score = probes.size(); score >= 0; score--) {
      for (int offset = 0; offset < count; offset++) {
        for (int second = pairedSecond.nextClearBit(0);
            second < count;
            second = pairedSecond.nextClearBit(second + 1)) {
          int first = (second + offset) % count;
          if (!pairedFirst.get(first) && scores.get(second)[first] == score) {
            pairedFirst.set(first);
            pairedSecond.set(second);
            pairs.add(new VariablePair(names.get(first), names.get(second)));
          }
        }
      }
    }
    hasUnpairedVariable = pairedSecond.cardinality() < count;
  }

  private CompletableFuture<Void> scanProbes(
      StoredTileReader reader, String name, ProbeVisitor visitor) {
    TileOutline outline = reader.getOutline();
    BitSet chunks =
        outline.findChunks(
            box ->
                probes.stream()
                    .anyMatch(
                        probe ->
                            IntersectionScanner.containsReading(
                                box, probe.lat(), probe.lon(), probe.timeMillis())));
    return scanner.scanValues(
        reader,
        chunks,
        outline.bounds(),
        name,
        (lat, lon, timeMillis, isValid, valueBits) -> {
          if (isValid && filter.mayContain(lat, lon, timeMillis)) {
            for (int index = 0; index < probes.size(); index++) {
              Reading probe = probes.get(index);
              if (probe.timeMillis() == timeMillis
                  && probe.hasPosition(lat, lon, toleranceDegrees)) {
                visitor.visitValue(index, Double.longBitsToDouble(valueBits));
              }
            }
          }
        });
  }
}
