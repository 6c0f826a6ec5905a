# K310: a query that makes its executors exit is retried without bound

- **Found by** a developer (a model), from a lead on the fix of [K233](bug-K233-crashed-executors-fail-query.md).
- **How it showed.** No query is known that does this to an intact installation, so `PackEncoder` was deleted from the executor's jar. One query then made
  four compute nodes, which were restarted, exit 13 times in 60 s, and was still running.
- **Cause.** Only an exhausted heap was reported to the leader. An exit after any other uncaught error was an ordinary crash. Unit tests showed two more gaps:
  - A replacement executor has no grant. If it exited before its next heartbeat, the leader did not know that the query had been on it.
  - A recomputation that `MemoryFailures` had ended started again, because the exits changed the membership and so made its failure obsolete.
- **Fix.** Before it halts, a compute node reports an uncaught `OutOfMemoryError`, or any uncaught error of a driver's or executor's thread. The second report fails the query.
  Drivers report replacement executors as they join. Only a reader restarts a recomputation that has caused exits.
- **Signals.** A process that a signal ends, as the kernel's out-of-memory killer does, reports nothing. The leader sees only a new incarnation, as after an
  operator's `kill -9` or a power loss, so a plain limit on such exits would let ordinary crashes fail a query. `CrashSuspects` runs an experiment instead. After four
  incidents without progress it suspends the query; a crash during the suspension clears it, and three quiet suspensions that are each followed by a crash fail it.
  Suspects resume one at a time, so that a query beside the cause is not charged. `KilledExecutorTest` has both outcomes.
  Limits: a suspension gives up the query's partials; a new leader counts from 0; a query that kills its driver's node before its first grant is not counted;
  and no test has two suspects, or a real out-of-memory killer.
- **Failed attempts.** A low `MaxDirectMemorySize` caused no exit. Small stacks either sufficed or kept the node from starting.
- **Cost.** Such a node halts up to 500 ms later, and its other threads answer meanwhile.
- **Tests.** `MemoryFailuresTest`, `UncaughtErrorReporterTest`, `DriverServiceTest.replacementExecutorIsReportedToTheLeader`. No test covers the call in `NodeMain`.
- **Rerun.** The query fails as `internal` after 2 exits. With heaps of 20 MiB, a query fails as `refused` after 3.

## Retest

An independent tester (a model): On 11c081f0, the limit worked for uncaught errors and exhausted heaps, but caused K340.
