# K843: an upload is not committed while overlapping files keep arriving (open)

- **Found by** an independent tester (a model).
- **How it shows.** Beside a feed of 5 station files a second, a global file was not committed after 5 minutes, against 62 s without the feed.
- **Cause.** Each round of comparisons ranks the candidates again, the newest first, and the rounds have no bound.
- **Proposed fix.** Fix the candidates at the first decision, and let later uploads compare themselves with the pending tile.
- **Test.** `KnownCatalogBugsTest.uploadIsDecidedWhileOverlappingTilesArrive` is expected to fail.
