# K845: ingest of an ensemble with a file per member was quadratic

- **Found by** an independent tester (a model).
- **How it showed.** The first 1,000 members cost the leader 24 CPU seconds, and the next 1,000 cost 52, on its event loop.
- **Cause.** `CandidateSearch` built a profile of every tile with the upload's positions, before it found that their levels differ. The members also committed one at a time.
- **Fix.** `LevelFilter` excludes other members by a cached tag, and members commit concurrently. [Options and figures](../pending-uploads.md#options-for-ensembles).
- **Test.** `EnsembleDecisionTest`.
