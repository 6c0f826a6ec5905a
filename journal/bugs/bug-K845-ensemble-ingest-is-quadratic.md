# K845: ingest of an ensemble with a file per member is quadratic (open)

- **Found by** an independent tester (a model).
- **How it shows.** The first 1,000 members cost the leader 24 CPU seconds, and the next 1,000 cost 52, on its event loop.
- **Cause.** `CandidateSearch` builds a profile of every tile with the upload's positions, before it finds that their levels differ.
- **Proposed fix.** Index tiles by their positions and the hashes of their levels.
- **Test.** `KnownCatalogBugsTest.decisionOnAnEnsembleMemberDoesNotVisitTheOthers` is expected to fail.
