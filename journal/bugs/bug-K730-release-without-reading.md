# K730: a compaction's inputs were deleted on the strength of the segments' headers

- **Found by** an independent tester (a model): `segments/09`, and known entry 12.
- **Symptom.** Both copies of a new segment were zeroed behind their headers while a query delayed the release. The intact inputs were then deleted.
- **Cause.** The release had a check of its own, weaker than trimming's. The only full read followed the write, and came from the page cache, as did any confirmation of a cached file.
- **Fix.** [One rule for deletions](../deletion-rule.md). Confirmations and the scrub read cached pages from the disk too. The read after the write is now one of the header.
- **Cost.** Each copy of a segment is read once from disk, within repair's share. A new leader repeats that for an unreleased swap.
- **Tests.** `DeletionGuardTest.inputsStayIfTheSegmentIsDamagedBehindItsHeader`, `ColdReadTest.verificationReadsCachedPagesFromTheDisk`, and the simulation's `DeletionChecker`.
