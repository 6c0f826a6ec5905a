# K514: a download of many lost slices stalled the leader (partly open)

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 has it too.
- **How it showed.** While 839 deleted packs were recomputed, `GET /v1/cluster` took up to 12 s, and heartbeats timed out. The download was right.
- **Cause.** Each poll of each waiting reader scanned all slices of the plan.
- **Fix.** A poll for a slice that is already marked as lost only waits.
- **Failed attempts.** None.
- **Cost.** Slices on a node that fails later are found by their own readers. The first report of each slice still scans the plan.
- **Test.** `ManySlicesTest.pollForALostSliceDoesNotCopyTheSliceList`.
- **Rerun.** In one run of the tester's script, the slowest request took 1.2 s.
- **Open.** First reports, and polls while no recomputation can run, still scan the plan. `firstReportOfAnotherSliceDoesNotScanThePlan` is expected to fail. There was no time for a fix.

## Retest

An independent tester (a model): On c9500255, the slowest request took 0.6 s across a killed compute node, but still 5 to 9 s while the only large one was draining. The downloads were right.
