# K1246: a cluster's first predictions on hard disks are far off (open)

- **Found by** a developer (a model), in the measurements of the [read window](../read-window.md).
- **How it shows.** Under load, `predicted_seconds` was off by 5.4 times at the median. No result depends on it.
- **Cause.** One is known: until a compute node has measured a read, the cost model takes the disks' time as 0. How much of the error that explains was not measured.
- **Failed attempts.** The read window's entry has two.
- **Rejected.** Assuming hard disks until they are measured would change the first plans of every cluster, since `auto` chooses by these predictions. That needs a benchmark on both kinds of disk.
- **Test.** `PlannerTest.predictsTheTimeOfHardDisksBeforeTheyAreMeasured` shows that cause, and is expected to fail.
