# K60: a restore reuses blob ids after a clock was ahead

- **Found by** an independent tester (a model).
- **How it showed.** Grids changed from query to query, and every copy of some acknowledged tiles was deleted.
- **Cause.** Only the time separated the ids after a restore from those after its backup.
- **Fix.** Each range of ids starts at a random distance: up to 2^54 after a restore, and up to 2^40 otherwise ([lineage](../lineage.md)).
  Fences carry the generation, since ids no longer ascend across restores. The first version had consecutive ranges within a generation,
  with which a rollback of all disks would have reused ids.
- **Cost.** A reuse has a probability instead of a condition: for n later tiles in one term on each side of a restore, about 2n / 2^54.
- **Tests.** `LineageTest.restoresReuseNoBlobIdOrVersionAfterAClockWasAhead` and
  `copyOfAStoppedCatalogNeitherReusesNorCollectsLaterBlobIds`; `BlobServiceTest.generationSupersedesTheHigherFencesOfItsPredecessor`.
- **Rerun.** `clock-and-log/01` passes.

## Retest

An independent tester (a model): Only read the change; found nothing.

Another independent tester (a model): On 8d12971 the original case passed once: no blob id was reused after the restore, and none of 120 later files was deleted.
