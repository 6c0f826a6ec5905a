# K846: a time unit per file exhausts the coordinators' heap (open)

- **Found by** an independent tester (a model).
- **How it shows.** Files had four variables in `seconds since` their own start. Coordinators of 0.6.0 with 64 MiB exited at 15,000 tiles, where 62,000 should fit, and did not restart.
- **Cause.** `ValueClass` includes the epoch, so there is a class per tile and variable. The estimate by which the leader refuses new tiles omits the classes.
- **Proposed fix.** Keep the epoch out of the class.
- **Test.** `KnownCatalogBugsTest.heapEstimateCoversAnEpochPerTile` is expected to fail.
