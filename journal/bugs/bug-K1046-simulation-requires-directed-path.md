# K1046: SimulationTest failed with 200 to 6,399 seeds

- **Found by** a developer (a model), with `-Dkelvin.seed_count=300`.
- **How it showed.** "no seed reached these paths: QUERY_SUSPENDED".
- **Cause.** The test was wrong, and not by chance. Below the default count it exempted the paths of `DirectedScenario.listScenarios`, but not `DIRECTED_ONLY`.
  The scenario of `QUERY_SUSPENDED` is in `KilledExecutorTest`, outside that list, so 300 seeds had to reach a path that 6,400 need not.
- **Fix.** `DIRECTED_ONLY` is exempt at every count. `KilledExecutorTest` still requires the path.
