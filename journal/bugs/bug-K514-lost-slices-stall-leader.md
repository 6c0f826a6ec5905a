# K514: a download of many lost slices stalled the leader

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 has it too.
- **How it showed.** While 839 deleted packs were recomputed, `GET /v1/cluster` took up to 12 s, and heartbeats timed out. The download was right.
- **Cause.** Each poll of each waiting reader scanned all slices of the plan.
- **Fix.** A poll for a slice that is already marked as lost only waits.
- **Failed attempts.** None.
- **Cost.** Slices on a node that fails later are found by their own readers. The first report of each slice still scans the plan.
- **Test.** `ManySlicesTest.pollForALostSliceDoesNotCopyTheSliceList`.
- **Rerun.** In one run of the tester's script, the slowest request took 1.2 s.
- **Left open at first.** First reports, and polls while no recomputation could run, still scanned the plan.

## Retest

An independent tester (a model): On c9500255, the slowest request took 0.6 s across a killed compute node, but still 5 to 9 s while the only large one was draining. The downloads were right.

## Second fix

Each scan also covered the empty slices, which can far outnumber the packs. It was reproduced with 10,323 deleted packs, 256 connections, a draining node of 1 GiB and a live one of 8 MiB,
while `GET /v1/cluster` was requested for 75 s.

| State | Slowest request, s |
|---|---|
| Before | 27.5 |
| A report marks its own slice, and the plan is scanned once per new unreachable address or 10 s. A published slice is found by its index. A poll is held for 1 s while nothing can start | 1.3; 3.0 under the profiler |
| The status skips empty slices when it asks why a drain waits, which was 79% of the leader's remaining samples | 0.5 |

Each is one run on three busy cores. Background recomputation had the same scan for each slice, and shares the fix. The tests are in `ManySlicesTest`.
