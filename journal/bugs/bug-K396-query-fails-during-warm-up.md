# K396: a query submitted while the compute nodes warmed up failed at once

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** For 10 to 20 s after a restart of all processes, `kelvin query` failed with `insufficient_nodes` within a second.
- **Cause.** The fix of K116 covered only accepted queries. A submission without a live compute node got a code that clients do not retry.
- **Fix.** A submission, explanation or preview gets `unavailable` while a compute node warms up, or has been dead for less than 15 s.
- **Failed attempts.** None.
- **Cost.** Just after the loss of all compute nodes, a client gets its error up to 15 s later.
- **Test.** `HttpApiTest.submissionIsRetryableWhileAComputeNodeRestartsOrWarmsUp`.

## Retest

An independent tester (a model): On 8b9869ab, the script passed all three restarts.
