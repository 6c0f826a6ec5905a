# K1001: scenarios ask for the status once, with 1.5 s

- **Found by** CI: `roll_back_all_coordinators_across_restore` failed, and its log was not kept. With three scenarios on five busy cores it failed in 3 of 5 runs, each time in the same request.
- **Cause.** The harness's own transport had no retries, which polls need in order to keep their timeouts. About 30 single reads used it too, so each had one attempt of 1.5 s.
  The first status of a JVM that has just started, beside seven others, takes longer. Every client would repeat the request, and no promise covers one attempt.
- **Fix.** That transport retries as a client does, except inside `wait_until` and in the fault injector, which behave as before. Under the same load the scenario then passed 7 of 7 runs.
- **Also.** The leader asked for its own state over the network, within 500 ms, so a busy one listed itself as `dead`. It now reads that state directly (`HttpApiTest.busyLeaderDoesNotReportItselfAsDead`).
  The summary of a test run repeats the end of a failed script's log.
- **Review.** A second reader (a model) saw that in `drain_nodes_during_faults` a retried read could follow a repair, and so hide an incomplete drain. That scenario now also checks each tile's replicas before the wipe.
