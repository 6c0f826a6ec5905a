# K514: a download of many lost slices stalled the leader

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 has it too.
- **How it showed.** While 839 deleted packs were recomputed, `GET /v1/cluster` took up to 12 s, and heartbeats timed out. The download was right.
- **Cause.** Each poll of each waiting reader scanned all slices of the plan.
- **Fix.** A poll for a slice that is already marked as lost only waits.
- **Failed attempts.** None.
- **Cost.** Slices on a node that fails later are found by their own readers. The first report of each slice still scans the plan.
- **Test.** `ManySlicesTest.pollForALostSliceDoesNotCopyTheSliceList`.
- **Rerun.** In one run of the tester's script, the slowest request took 1.2 s. There was no independent retest.
