package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Pairs the variables of two tiles one to one, so that no pair differs at a few probes: readings
 * that both tiles have with different value hashes. Reads only the chunks of the probes, and stops
 * at the first variable that has no counterpart. Sparse bands can be equal at all probes, so a
 * pairing is revised with the readings at which its pairs turn out to differ.
 */
final class VariableMatcher {
  /** Bounds the probes of the first pairing. */
  static final int MAX_PROBE_COUNT = 64;

  private static final Pattern INDEX_SUFFIX = Pattern.compile("(?<=_)[0-9]+$");

  private interface ProbeVisitor {
    void visitValue(int probeIndex, double value);
  }

  private final StoredTileReader firstReader;
  private final StoredTileReader secondReader;
  private final IntersectionScanner scanner;
  private final double toleranceDegrees;
  private final List<ComponentPairing> pairings;
  private boolean hasUnpairedVariable;

  /** Each variable is paired within its element of {@code groups}. */
  VariableMatcher(
      StoredTileReader firstReader,
      StoredTileReader secondReader,
      IntersectionScanner scanner,
      List<List<String>> groups,
      double toleranceDegrees) {
    this.firstReader = firstReader;
    this.secondReader = secondReader;
    this.scanner = scanner;
    this.toleranceDegrees = toleranceDegrees;
    pairings = groups.stream().map(ComponentPairing::new).toList();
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

  /** The result is empty if a variable has no counterpart. */
  CompletableFuture<List<VariablePair>> matchVariables(List<Reading> probes) {
    return AsyncLoop.runInOrder(pairings, pairing -> matchGroup(pairing, probes))
        .thenApply(_ -> listPairs());
  }

  /**
   * Matches again without the keys of {@code differences}, whose values are the next probes. The
   * result is empty if a variable has no counterpart.
   */
  CompletableFuture<List<VariablePair>> revisePairs(Map<VariablePair, List<Reading>> differences) {
    return AsyncLoop.runInOrder(pairings, pairing -> reviseGroup(pairing, differences))
        .thenApply(_ -> listPairs());
  }

  /** Returns whether every variable has a counterpart, and none differs from its own name's. */
  boolean allowsPairsByName() {
    return !hasUnpairedVariable && pairings.stream().allMatch(ComponentPairing::allowsPairsByName);
  }

  private List<VariablePair> listPairs() {
    return hasUnpairedVariable
        ? List.of()
        : pairings.stream().flatMap(pairing -> pairing.listPairs().stream()).toList();
  }

  private CompletableFuture<Void> reviseGroup(
      ComponentPairing pairing, Map<VariablePair, List<Reading>> differences) {
    List<Reading> probes = new ArrayList<>();
    differences.forEach(
        (pair, readings) -> {
          if (pairing.excludePair(pair)) {
            probes.addAll(readings);
          }
        });
    if (probes.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    hasUnpairedVariable |= pairing.getNames().size() == 1;
    return matchGroup(pairing, probes);
  }

  private CompletableFuture<Void> matchGroup(ComponentPairing pairing, List<Reading> probes) {
    if (hasUnpairedVariable) {
      return CompletableFuture.completedFuture(null);
    }
    List<String> names = pairing.getNames();
    List<double[]> firstValues = new ArrayList<>();
    return AsyncLoop.runInOrder(
            names,
            name -> {
              double[] values = new double[probes.size()];
              Arrays.fill(values, Double.NaN);
              firstValues.add(values);
              return scanProbes(firstReader, name, probes, (index, value) -> values[index] = value);
            })
        .thenCompose(
            _ ->
                AsyncLoop.runInOrder(
                    IntStream.range(0, names.size()).boxed().toList(),
                    second ->
                        hasUnpairedVariable
                            ? CompletableFuture.completedFuture(null)
                            : computeScores(names, firstValues, names.get(second), probes)
                                .thenAccept(
                                    scores ->
                                        hasUnpairedVariable =
                                            !pairing.updateScores(second, scores))))
        .thenRun(() -> hasUnpairedVariable = hasUnpairedVariable || !pairing.assignPairs());
  }

  /** Scores each of {@code firstNames} by the share of the probes with equal values. */
  private CompletableFuture<byte[]> computeScores(
      List<String> firstNames,
      List<double[]> firstValues,
      String secondName,
      List<Reading> probes) {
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
    BitSet[] commonProbes = new BitSet[firstNames.size()];
    BitSet[] equalProbes = new BitSet[firstNames.size()];
    Arrays.setAll(commonProbes, _ -> new BitSet());
    Arrays.setAll(equalProbes, _ -> new BitSet());
    return scanProbes(
            secondReader,
            secondName,
            probes,
            (probeIndex, value) -> {
              for (int i = 0; i < tolerances.length; i++) {
                double firstValue = firstValues.get(i)[probeIndex];
                if (!Double.isNaN(firstValue)) {
                  commonProbes[i].set(probeIndex);
                  if (RepackedValues.areClose(firstValue, value, tolerances[i])) {
                    equalProbes[i].set(probeIndex);
                  }
                }
              }
            })
        .thenApply(
            _ -> {
              byte[] scores = new byte[tolerances.length];
              for (int i = 0; i < scores.length; i++) {
                int score =
                    Math.ceilDiv(
                        ComponentPairing.MAX_SCORE * equalProbes[i].cardinality(), probes.size());
                scores[i] =
                    commonProbes[i].equals(equalProbes[i])
                        ? (byte) score
                        : ComponentPairing.EXCLUDED;
              }
              return scores;
            });
  }

  private CompletableFuture<Void> scanProbes(
      StoredTileReader reader, String name, List<Reading> probes, ProbeVisitor visitor) {
    CoordinateFilter filter =
        new CoordinateFilter(
            CoordinateFilter.ALL_COORDINATE_COUNT, Math.max(MAX_PROBE_COUNT, probes.size()));
    probes.forEach(probe -> filter.addReading(probe.lat(), probe.lon(), probe.timeMillis()));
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
