# K55: a leftover empty catalog deletes later tiles

- **Found by** an independent tester (a model).
- **How it showed.** The second start on an unmounted directory deleted the tiles that were ingested since the first.
- **Cause.** The only guard was that ids below the catalog's first, a time, are never collected.
- **Fix.** The empty catalog is another cluster, and refuses the nodes ([lineage](../lineage.md)).
- **Cost.** After a loss of all coordinators' disks, nodes do not join until a backup is restored or they are emptied.
- **Tests.** `LineageTest.emptyCatalogCollectsNothingWhateverItsClock`.
- **Rerun.** `operator/14` passes.

## Retest

An independent tester (a model): On b5248c9, one earlier `enable-collection` let an older copy of the catalog delete all later tiles. On 4232225 it deletes none, and coordinators on empty directories changed no file.
