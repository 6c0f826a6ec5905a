# K6: a repeated ingest is acknowledged without a copy

- **Found by** an earlier independent check (a model).
- **How it showed.** Ingesting a file again succeeded although both replicas' nodes were dead, or both copies corrupt.
- **Cause.** The leader acknowledged known content if the catalog recorded any replica.
- **Fix.** The replicas read their copies in full first. With one intact copy the leader copies it, and with none the upload restores the blob under
  its id. The same holds for a retry and for the later of two concurrent uploads ([repeated-uploads.md](../repeated-uploads.md)).
- **Cost.** One whole read per replica for each repeated upload; it was not timed. A first upload makes no further call.
- **Tests.** The upload tests of `UnverifiedReplicaTest`, the simulation's repeated uploads, and the scenario `repeat_ingest_without_copies`, which
  fails on d6359ce.
- **Case.** earlier/K6- passes.

## Retest

An independent tester (a model): On ee343f2 a rerun restored tiles whose copies were all corrupt or on killed nodes. A rerun of 192 tiles of 10 MB fails on disks of 36 MiB/s on which the first run succeeds, and still did on 2e5b5d6.

A tester (a model) found that the rerun of an ingest failed on disks of 48 MiB/s. The confirmations timed out in the node's queue, and the tiles were
copied again. `ConfirmationQueue` now sends two per node at a time (`UnverifiedReplicaTest.concurrentRepeatedUploadsOnABusyDiskCopyNothing`). In the
tester's script, the rerun of 192 tiles of 10 MB took 55 s, and the first run 58 s.

At 36 MiB/s the rerun still failed: the wait in that queue exceeded the relay's timeout, and each retry queued again. The leader now keeps a
confirmation that took over 5 s for 30 s, for retries of the same request (`retryGetsTheConfirmationThatEndedAfterItsTimeout`). 
With that, the script passes: 67 s for the first run, and 67 s for the rerun.

Another tester (a model) found that the growing timeout made a rerun fail while one node's tile reads hung. An upload now waits for a call for at most
twice the initial timeout, and not at all behind such calls; the tile is then copied to another node
(`repeatedUploadsDoNotWaitForTheGrowingTimeoutOfAHungDisk`). The rerun in that script passes, in 39 s.

Another independent tester (a model): On 8d12971 the rerun of an ingest failed with an explicit error while the tile reads of one of four storage nodes hung, because the confirmation timeout grew past the client's retry time. On 6cda89a, which has the fix 057e3dc, that case passed twice, and the original case and a rerun on busy disks passed once each.

057e3dc bounds that wait; the tester's scripts for hung and for busy disks pass on 6cda89a.

## Reruns that outlast the retry timeout

- **How it showed.** Two commands reran 64 tiles of 8 MB each on two disks whose reads were limited to 8 MiB/s. One failed as `unavailable` after 118 s.
- **Cause.** The disks needed more than the client's retry timeout for the tiles in flight, and the client could not tell that queue from an outage.
- **Fix.** While confirmations succeed, the leader answers the repeats of a request that has waited for 5 s with a message that says so (`UploadBacklog`).
  A relay's own timeout no longer hides that message, and the client starts its retry timeout again. A slow confirmation is kept for 10 minutes, while its
  replicas are recorded and their nodes are not dead, because the retry can wait in a relay's queue. The same rerun succeeded twice, in 147 s.
- **Cost.** A waiting client sends its tile again about every 18 s. Other HTTP clients get 503, as before.
- **Tests.** `UnverifiedReplicaTest.relayThatTimesOutLearnsThatTheConfirmationsAdvance` and `KelvinClientTest.uploadInAnAdvancingQueueOutlastsTheRetryTimeout`.

An independent tester (a model): On c59ad42c, the fix held for 6 uploaders on slow disks, a killed relay, 48 tiles with both copies corrupt, and 4 storage faults.
