# K1002: the harness abandons an upload that a restarted cluster is processing

- **Found by** CI: `restart_whole_cluster` failed, and its log was not kept. With three scenarios on five busy cores it failed in 3 of 8 runs, each time with a put that ended in `timeout`.
- **Cause.** The scenario restarts 11 JVMs twice, 10 s apart, under 12 queries. CPU time, measured once on a busy machine:

  | Step | Coordinators | Storage | Compute |
  |---|---|---|---|
  | Start | 16.3 s | 11.1 s | 12.4 s |
  | First 8 puts | 5.2 s | 1.0 s | 5.4 s |
  | First query | 2.3 s | 3.4 s | 22.7 s |

  On two cores each restart takes 25 s, and a first put 5 to 7 s. The harness cuts every attempt at 6 s, so that tiles are sent twice. A put that began at the first kill made its last attempt at 60 s,
  which the harness cut, and which then committed. `kelvin ingest` lengthens its timeout to 9 and 18 s, and extends it while the node answers health checks.
- **Fix in the system.** `kelvin node` ran its launcher, which only reads the configuration, with the options of an ingest. With those of a short command it takes 0.55 s of CPU instead of 0.85 (means of five).
- **Fix in the test.** The attempt that no other would follow waits 18 s. The number of attempts, the 60 s in which they start, the faults and the cores are unchanged; the longest accepted put grows from 66 to 78 s. A second reader (a model) accepted that. Under the same load the scenario then passed 12 of 12 runs.
- **Not done.** The rest of a start is spread over 3,100 to 6,000 classes. The AOT caches of [large local clusters](../jvm-sizing.md#aot-caches) would save a third, but need a training cluster, and
  with address randomization they add private memory. A coordinator's default compile thresholds would save 0.5 s, and slow its commits.
