package io.kelvin.planner;

/** Prints the cost model's predictions for {@link FullSizeArchive}, and what planning costs. */
public final class FullSizePrediction {
  private FullSizePrediction() {}

  public static void main(String[] arguments) {
    for (int tileCount : new int[] {1_000, 10_000, 100_000, 1_000_000}) {
      for (int gridWidth : new int[] {3_500, 16_000, 50_000, 140_000}) {
        long startNanos = System.nanoTime();
        Planner planner = FullSizeArchive.planMean(tileCount, gridWidth);
        double planningSeconds = (double) (System.nanoTime() - startNanos) / 1e9;
        System.gc();
        long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        Plan plan = planner.getPlan();
        System.out.printf(
            "%d tiles, result %.2f GB: %s on %d nodes, %.1f s, %.0f GB read, %.0f GB between nodes; %d tasks, planned in %.1f s and %d MB%n",
            tileCount,
            planner.getModel().getResultBytes() / 1e9,
            plan.strategy().getWireName(),
            plan.nodeCount(),
            plan.prediction().seconds(),
            plan.prediction().bytesRead() / 1e9,
            (plan.prediction().bytesShuffled() + plan.prediction().bytesMerged()) / 1e9,
            planner.getDecomposition().tasks().size(),
            planningSeconds,
            heapBytes / 1_000_000);
      }
    }
  }
}
