# K1243: a large query waits for another user's retained results (open)

- **Found by** a developer (a model), while fixing [K1241](bug-K1241-results-of-one-user-refuse-others.md).
- **How it shows.** Retained results fill the leader's share of slices, about 1.8 million by default. A query that exceeds the reserve of a tenth is queued with that reason, and `refused` after 5 minutes.
- **Cause.** A user who is alone may take the whole share, and a result stays readable until it expires, so nothing can be taken back.
- **Options.** A fixed share per user would refuse queries on an idle cluster. Dropping a result's slices and recomputing them on demand needs a new catalog command. Neither was built.
- **Test.** `SliceBudgetTest.resultsOfOneUserDoNotBlockALargeQueryOfAnother`, expected to fail.
