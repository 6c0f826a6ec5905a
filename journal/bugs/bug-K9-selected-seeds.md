# K9: seeds were selected to make the simulation pass, and CI ran few fault tests

- **Found by** an independent check of d6359ce (a model).
- **How it showed.** `RARE_PATH_SEEDS` listed four seeds that reached one required path. The run had 200 seeds per core and required all paths only
  from 6,000 seeds, so a machine with fewer than 30 cores required 7 of 60. CI ran 1 of 28 fault scenarios, and no random queries.
- **Cause.** The path appears in about one random seed of 3,000.
- **Fix.** A directed scenario forces each rare path, and must reach it under every seed. The random run has 6,400 seeds on any machine, with
  unchanged draws, and must reach every path but the two rarest. At first it was excused from all paths with a scenario; the second check
  found that less strict than before. `.ci/run` runs every fault scenario and both configurations of `tests/random_queries`.
- **Failed attempts.** More seeds, a bias in the fault schedule, and selected seeds; [unreleased/simulation.md](../unreleased/simulation.md) has their
  figures, and the wrong guesses behind the scripts.
- **What it found.** K135, and in the random queries on nodes of 8 MiB, K107.
- **Cost.** A longer CI run, above all on few cores.
- **Tests.** `DirectedScenarioTest` and `SimulationTest`.

## Retest

An independent tester (a model): On 4d34641, all 34 directed scenarios passed under 60 seeds outside the default range, and so did 6,400 other random seeds; nothing was found to be selected to pass, be3c5ff loosens no outcome check, and every path is now required on any machine. It is less strict in one respect than a long run at d6359ce: the random seeds need no longer reach most paths that have a scenario, and a scenario ends its faults once its path is reached, so the simulation does not require those paths under a lasting fault.

The random seeds must now reach those paths again.
