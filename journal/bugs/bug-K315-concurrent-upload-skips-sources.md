# K315: the loser of two identical uploads skipped the check of sources

- **Found by** an independent tester (a model), as a lead in the retest of K235. A developer (a model) reproduced it on real processes.
- **How it showed.** Two overlapping HTTP uploads had one tile id and the same bytes, and the sources `sst[500]` and `sst[850]`. Both were acknowledged,
  although one after the other the second gets `conflict`. A label that only the loser stated was not recorded. No reading was counted twice:
  both got the same version, and the same bytes under another tile id got `conflict`.
- **Cause.** A repeated upload's sources were checked at its placement. If the other upload committed after that, the catalog answered the commit with the existing tile.
- **Fix.** The leader checks and records the sources whenever it answers a commit with an existing tile. The catalog's commands are unchanged, and so is their replay.
- **Cost.** One log entry if the loser's sources are not yet recorded.
- **Tests.** `IngestTest.concurrentIdenticalUploadWithOtherSourcesConflicts` and `concurrentIdenticalUploadRecordsItsSources`.
- **Rerun.** On real processes the loser with another level gets `conflict`, and one with the same level the first acknowledgement.

## Retest

An independent tester (a model): On 8f3705ca, each of 40 rounds of eight simultaneous uploads with two levels acknowledged one level and one version, also under leader kills.
