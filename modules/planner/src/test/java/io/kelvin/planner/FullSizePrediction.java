package io.kelvin.planner;

import io.kelvin.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Prints the cost model's predictions for {@link FullSizeArchive}, and what planning costs. The
 * arguments are a file with the {@code rates} of {@code kelvin explain --json} on a calibrated
 * cluster, and the number of hard disks in each storage host.
 */
public final class FullSizePrediction {
  private static final double SECONDS_PER_DISK_READ = 1.0 / 150;

  private FullSizePrediction() {}

  /** Returns the fitted rates of CPU time and latency, with the archive's own links and cores. */
  private static List<Double> readRates(Path file) throws IOException {
    Map<?, ?> fitted = (Map<?, ?>) ((Map<?, ?>) Json.parse(Files.readString(file))).get("rates");
    double scale = ((Number) fitted.get(CostTerm.SCALE.getWireName())).doubleValue();
    double[] defaults = FullSizeArchive.createCluster(List.of()).rates;
    List<Double> rates = new ArrayList<>();
    for (CostTerm term : CostTerm.values()) {
      boolean isCpuTime =
          term.basis == CostTerm.Basis.SCAN || term.basis == CostTerm.Basis.ENCODING;
      rates.add(
          isCpuTime && fitted.get(term.getWireName()) instanceof Number rate
              ? scale * rate.doubleValue()
              : defaults[term.getIndex()]);
    }
    return rates;
  }

  public static void main(String[] arguments) throws IOException {
    int disksPerHost = Integer.parseInt(arguments[1]);
    List<Double> rates = readRates(Path.of(arguments[0]));
    // The disks of a host share its link.
    int linkIndex = CostTerm.BUSIEST_STORAGE_BYTE.getIndex();
    rates.set(linkIndex, disksPerHost * rates.get(linkIndex));
    ClusterProfile cluster =
        FullSizeArchive.createCluster(rates, disksPerHost, SECONDS_PER_DISK_READ);
    for (int segmentCount : new int[] {1_000, 10_000, 100_000, 1_000_000, 10_000_000}) {
      for (int gridWidth : new int[] {3_500, 16_000, 50_000, 140_000}) {
        long startNanos = System.nanoTime();
        Planner planner = FullSizeArchive.planSegmentMean(segmentCount, gridWidth, cluster);
        double planningSeconds = (double) (System.nanoTime() - startNanos) / 1e9;
        System.gc();
        long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        Plan plan = planner.getPlan();
        System.out.printf(
            "%d segments, result %.2f GB: %s on %d nodes, %.1f s, %.0f GB read, %.0f GB between nodes; %d tasks, planned in %.1f s and %d MB%n",
            segmentCount,
            planner.getModel().getResultBytes() / 1e9,
            plan.strategy().getWireName(),
            plan.nodeCount(),
            plan.prediction().seconds(),
            plan.prediction().bytesRead() / 1e9,
            (plan.prediction().bytesShuffled() + plan.prediction().bytesMerged()) / 1e9,
            planner
                .getDecomposition()
                .sections()
                .extrapolateCount(planner.getDecomposition().tasks().size()),
            planningSeconds,
            heapBytes / 1_000_000);
      }
    }
  }
}
