# K1021: a backup or a new member of a large catalog outlasted the client

- **Found by** an independent tester (a model), by reading. Not reproduced with real processes.
- **Cause.** The coordinator wrote the whole backup to its disk before the first byte, and the client waits for 120 s: 5.9 GB need 50 MB/s. `set-coordinators` failed after two such waits, while the change went on.
- **Fix.** The coordinator computes the length by encoding the snapshot, and then streams it. The client repeats a change of the coordinators that has timed out, under the same key, for as long as one responds.
  Raft ends a change whose new member is silent.
- **Wrong guess.** The leader was thought to refuse the repeated request. `AdminRequests` already joins it to the first; `HttpApiTest.repeatedChangeOfTheCoordinatorsWaitsForThePendingOne` now says so.
- **Test.** `HttpApiTest.backupDoesNotWaitForAFile` and `AdminClientTest.changeOfTheCoordinatorsOutlastsTheRetryTimeoutWhileTheyRespond` fail without the fix.
- **Cost.** Twice the CPU time, and the first byte still waits for one encoding. The captured snapshot stays in the heap until the download ends.
