# K340: two spill-disk faults on one compute node failed its queries

- **Found by** an independent tester (a model), in the retest of [K310](bug-K310-query-makes-nodes-exit.md), whose fix caused it.
- **How it showed.** A mapped spill file was truncated twice on one of three nodes. A query on that node failed as `internal`, even if it did not spill.
- **Cause.** The JVM turns that fault into an `InternalError`, which the node reported as a query's. The leader counted one node's reports twice.
- **Fix.** An `InternalError` is not reported. Any other uncaught error but `OutOfMemoryError` counts once per node and query while another compute node accepts queries.
- **Cost.** A query that makes one node exit, and fits on none of the other live ones, is retried without bound.
- **Tests.** `UncaughtErrorReporterTest`, `MemoryFailuresTest.uncaughtErrorsOfOneNodeFailTheQueryOnlyIfNoOtherNodeIsLive`.

## Retest

An independent tester (a model): On dd03b451, both variants of the script passed, after an error of the script itself was suppressed.
