# One queue for CI

## Problem

CI took 28 minutes on 32 cores. Lint, the demo and all Java tests ran in sequence, because each rewrote `modules/*/target`; three lanes of Python
steps followed, and then the known bugs. It also could not fail in several ways: the scripts of known bugs passed, failed or skipped without
effect, three steps printed "passed" without `../shared`, and a Java expected failure was an assumption, which also passes when the bug is gone.

## Design

`tests/runner` makes a job of each Java module, pytest file and fault scenario, and runs them longest first on pinned cores.

| Choice | Instead of | Why |
|---|---|---|
| Pinned cores | A count of cores | The simulation and Error Prone take every core that they see, and would starve a cluster whose test has timeouts |
| No job passes a waiting one of over 4 cores | Passing none, or any | A wide job cannot starve. In a model with the recorded durations, passing narrow jobs saves 4% |
| Surefire per job, with `compile` made a no-op | JUnit's console launcher | The test JVM's options stay in `pom.xml` alone. Maven 3.8 resolves sibling modules only after their `compile` phase |
| Lint on a copy of the tree | Lint before the tests | It deletes `target`, and takes 560 s of CPU |
| The simulation as one job | Shards | It needs only 750 to 1,100 s of CPU, and "some seed reaches each path" needs no merge step |
| A network namespace per job | Shared loopback ports | Tests stop a node and restart it on its port, which another job can take meanwhile. The upgrade jobs lacked one while they built their releases, and a launcher found its port in use |
| An environment variable marks a job's processes | A process group | `cluster start` puts nodes in their own sessions |
| A pytest file per job | A test per job | Tests of a file share a cluster, whose start costs 70 s of CPU |

## Measurements

32 vCPUs of an AMD EPYC, 128 GB. All runs shared the machine with other builds and tests, so they test robustness more than speed.

| Run | Load average | Time | Result |
|---|---|---|---|
| 1: no estimates, simulation on 12 cores | 50 to 130 | 1,349 s | 3,132 tests passed. Failures: two jobs of random queries, against a reference that was ahead of the engine; an unlisted skip; one timeout |
| 2: estimates of run 1, upgrade tests split by release | 70 to 150 | Stopped after 655 s | 31 of 32 ended jobs passed; one found a real Error Prone warning |
| 3: 125 jobs, simulation on 6 cores, scenarios on 3 cores of their own | 75 to 110 | 1,080 s for all but one failing job | Four jobs failed, each deterministically and from a change to the product |

Run 1 used about 18,000 s of CPU, so 32 cores need over 9 minutes in any order. The largest shares:

| Jobs | CPU seconds in run 1 |
|---|---|
| `scenarios` (40) | 5,791 |
| `upgrade` (4) | 3,213 |
| `java` (24) | 2,868 |
| `operations` (10) | 1,995 |
| `python` (12) | 1,191 |
| `workloads` (1) | 897 |

In run 3 the jobs reserved 32,900 core-seconds and used 16,200 s of CPU; the 43 scenarios reserved 11,400 and used 5,500. Two scenarios therefore now
share four cores, which reserves a third less and leaves each at least the two cores of the smallest supported machine. Four scenarios that use much CPU
passed that way on eight busy cores, in 114 to 223 s. At their times in run 3, the saving is about 120 s. With shared cores, a full
run of e6ed561a took 970 s beside other work, at a load average of about 90.

On two cores the jobs run one by one. A part was checked there, from a fresh clone: the build, three Java modules and a cluster test took 312 s.
The CPU time alone puts a full run there at over two hours.

## The goal of 15 minutes is missed

With 0.6.0, CI took 26 minutes. 15 minutes on 32 cores are 28,800 core-seconds, and the tests need more CPU than that.

| Change | Gain by itself |
|---|---|
| One job builds the releases, which 14 jobs built for themselves | All six take 263 s of CPU |
| [No warm-up in a small local cluster](unreleased/features/small-cluster-start.md) | 65 s of CPU per start, of which the first ingest and queries spend 20 to 45 s again. The releases still warm up |
| Two jobs of the upgrade, Python, sources and samples groups share four cores | The upgrade jobs use 72% of what they reserve |
| The tools are installed during the build | Not measured; the installation takes about 70 s |

A run of 13fee450 shared the machine with other work, at a load average of about 150, so its seconds are too long. After 1,530 s, the 98 longest of 179 jobs had
ended, and 28 to 32 cores had been reserved throughout. Those jobs alone used 26,900 s of CPU, which is 14 minutes of all cores.

| Jobs that had ended | Reserved core-seconds | CPU seconds |
|---|---|---|
| `upgrade` (15) | 11,240 | 8,038 |
| `scenarios` (35) | 10,724 | 7,557 |
| `java` (6) | 6,290 | 3,487 |
| `python` (15) | 5,074 | 2,485 |
| `operations` (8) | 3,214 | 1,632 |

No order of the jobs can meet the goal, so the product's processes must start more cheaply:

| Option | Measured | Verdict |
|---|---|---|
| A class archive for `kelvin ingest` | A small file takes 2.6 s of CPU instead of 3.6. An AOT cache cannot be created | Not built; it needs a training run without a cluster |
| A class archive for coordinators | They are 18 of the 21 CPU-seconds of a cluster's start; the gain was not measured | Not built |
| Lint with C1 only | 494 s of CPU against 521, and 415 with the parallel collector too; one run each | Dropped: under 1% of CI |

## Wrong guesses

- The simulation was expected to be the longest job, and got 12 cores. In run 2 it waited for them for over 100 s, during which freed cores idled,
  and then used 3 on average. It has 6 now.
- The longest jobs were the upgrade tests: 562 s for one file, and a timeout at 780 s for another, which had been making progress. They start about 45
  clusters, and each compute node warms up for up to 20 s. They are now split by release, and a timeout is at least 600 s.
- `node.warmup_seconds=0` in the upgrade and client tests would save most of 70 s of CPU per cluster start. It was not applied, because it changes
  the timing of those tests and they are the ones that run the default configuration.

## What strictness found

- `StarvedHostTest` showed K41 on one of its three seeds; the other two passed silently. It is one expected failure over all three now.
- The script of K15 passed at its first strict run. The slow node had to receive only 160 kB, which took 4.2 s against a limit of 5.4 s. Two attempts
  to require more received bytes failed, because the planner keeps most readings on their slices' owner. The test now requires 4 MB per node of both
  input and result, one of which must cross the slow link.
- The control of the late storage nodes failed in two of three runs under load. It started six nodes one by one, so its compute node was late, which is
  the bug under test. It now starts them together.
- `./kelvin test` in a fresh clone, without `../shared` and with an empty Maven repository, failed in a GDAL test: the Python environment has a GDAL
  without NetCDF, which only one of two such tests checked for.
