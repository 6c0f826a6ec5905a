# K846: a time unit per file exhausted the coordinators' heap

- **Found by** an independent tester (a model).
- **How it showed.** Files had four variables in `seconds since` their own start. Coordinators of 0.6.0 with 64 MiB exited at 15,000 tiles, where 62,000 should fit, and did not restart.
- **Cause.** `ValueClass` includes the epoch, so there was a class per tile and variable. The estimate by which the leader refuses new tiles omitted every table of `DatasetSummary`.
- **Fix.** From level 7 on, a variable's classes have at most 64 epochs. A further tile gets a class without one, and keeps the text in its own record. `TextTally` tells from the sums
  and the sums of squares of those texts' bytes whether all are equal, and which text that is. At every level, the estimate includes variables, classes, periods, schemas, groups, the
  tables of legacy tiles and the queue of ended tiles.
- **Rejected.** One class for all further epochs, without the tally: replacing every file with one epoch would leave the variable unqueryable for good. A hash per tile cannot give the units back.
  Accounting alone would have left a message with a million classes to be built on the loop for each snapshot.
- **Test.** `EpochPerTileTest`. Without the bound and the accounting, its four tests of sizes fail.
- **Cost.** About 35 bytes per such tile and variable. Beyond the 64th epoch, two spellings of one epoch count as two epochs. Classes from before level 7 stay until their tiles end.
  A catalog with thousands of variables is full sooner, by heap that it already used.
