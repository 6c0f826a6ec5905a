package io.kelvin.testing.simulation;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A script that forces recovery paths under every seed. It waits for messages and paths, never for
 * a time, and takes the nodes that it fails from those messages.
 *
 * @param sharesScans whether the plans have a shared scan order
 */
record DirectedScenario(
    Consumer<ScenarioContext> script, boolean sharesScans, List<RecoveryPath> paths) {

  DirectedScenario(Consumer<ScenarioContext> script, RecoveryPath... paths) {
    this(script, false, List.of(paths));
  }

  static List<DirectedScenario> listScenarios() {
    return Stream.of(
            BlockScenarios.ALL,
            CacheScenarios.ALL,
            ComputeScenarios.ALL,
            EarlyStopScenarios.ALL,
            ElasticityScenarios.ALL,
            MemoryScenarios.ALL,
            PreemptionScenarios.ALL,
            RecallScenarios.ALL,
            ResultScenarios.ALL,
            ReuseScenarios.ALL,
            SharedScanScenarios.ALL,
            StorageScenarios.ALL)
        .flatMap(List::stream)
        .toList();
  }

  /** Runs the script, and fails unless every path is reached while its faults last. */
  void forcePaths(ScenarioContext context) {
    script.accept(context);
    paths.forEach(context::waitForPath);
  }
}
