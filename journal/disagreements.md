# Statements that contradicted each other

An audit of release 0.6.0 listed 20 pairs of statements that could not both be true, among the project's brief, the manual and the journal. Where the broken one was a promise of the brief or of
[the guarantees](../docs/guarantees.md), the system was changed. Where the system was right and a page was imprecise, the page was. Each pair was checked against the pages and the named bug files.

| | The statement | What contradicted it | Resolution |
|---|---|---|---|
| 1 | Each reading counts once | Readings that neighbouring files repeat counted in each | System: such a file is a `conflict` ([options](repeated-readings.md)) |
| 2 | A snapshot is cut at the acknowledgement | It is cut at the commit, which precedes the reply | Neither can change. The network can delay a reply for any time, and the leader cannot know when it arrived. A tile whose reply has arrived is in every later query, and one whose upload begins after a query's acceptance is not in it |
| 3 | What does not fit is refused or queued | It can also run in passes, be preempted, or fail after two exits | None. Passes and preemption serve accumulators that fit, and the failure is an explicit `refused` |
| 4 | No open bug gives a wrong value | Several did | System, for those. The known issues and the README name the ones that remain |
| 5 | The promise on memory excepts "the known issues of memory" | There were none | Page: it names its one exception, which is about disk space (K1244) |
| 6 | No query fails under tolerated faults | It failed after ten paused drivers | System (K1240). Drivers that stall while their nodes send heartbeats still end it |
| 7 | A result is readable while its tiles are | Readers failed after four losses, or waited without limit | System (K854): crashes no longer count, and the wait for a large enough node ends with an error. The guarantee now states that exception, which narrows it |
| 8 | A replica was written or read in full | A returning disk's files counted by their headers | System: they count as under-replicated until they have been read |
| 9 | A lost rack is copied after 5 s | After 600 s, if it had half of the nodes | System: the loss of one rack is no outage |
| 10 | Files are deleted only in the listed cases | Compaction and `enable-collection` deleted others | System: [one rule](deletion-rule.md) decides every deletion |
| 11 | A rerun restores a tile under its version | After a lost segment it got a new one | System, from feature level 6 ([moves](tile-moves.md)) |
| 12 | Compaction leaves every snapshot readable | A swap superseded the latest version | System, from feature level 6 |
| 13 | A release waits for the backup | Inputs were deleted although no backup was left | System: the deletion rule needs a backup that was read back |
| 14 | From 0.6.0 on, a release runs with its predecessor | 0.6.0 runs with no earlier one | Page: the predecessor must be 0.6.0 or later |
| 15 | A node is dead after 4.8 s at 1,000 nodes | After 27 s on one host | Page: its table of extensions lacked the 25 ms for each node beyond 32 on one host |
| 16 | A change takes effect once per key | It ran again after an election | System, from feature level 6 (K712). The page states that level |
| 17 | Ingest never ranks interpretations | It guesses ranges, HDF4 offsets and unnamed dimensions | Page: it names these three fixed rules |
| 18 | No unit differs from every unit with a dimension | Not for a GeoTIFF's file item | System; `test_units_outside_the_band_must_agree` |
| 19 | `cell_methods` is unweighted | Weights and footprints exist, and `coverage` was not listed | Pages. The attribute was right |
| 20 | No user can starve another | One user's retained results could get others' queries refused | System, for queries of up to a tenth of the leader's slices (K1241). Larger ones are a known issue (K1243) |
