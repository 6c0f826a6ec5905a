# K145: an empty catalog formed under a slow clock deletes the archive

- **Found by** an independent tester (a model), from a lead.
- **How it showed.** Once the clock was right, all tiles of the last day were deleted.
- **Cause.** The catalog's first blob id was the time of its creation, and every unknown id above it was garbage.
- **Fix.** The empty catalog is another cluster, refuses the nodes, and collects only its own random ids ([lineage](../lineage.md)).
- **Cost.** As for K55.
- **Tests.** `LineageTest.emptyCatalogCollectsNothingWhateverItsClock`.
- **Rerun.** `04-empty-catalog-slow-clock.py` passes.

## Retest

An independent tester (a model): Only read the change; found nothing.

An independent tester (a model): On 61d18a1, the fix held.
