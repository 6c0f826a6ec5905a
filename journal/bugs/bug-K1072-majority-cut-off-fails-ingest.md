# K1072: an ingest failed while most compute nodes were cut off from storage

- **Found by** a tester (a model).
- **How it showed.** With five of six compute nodes cut off from the storage nodes, an ingest failed although the sixth was healthy.
- **Cause.** The leader counts no node as degraded if most are, so it offered all six alike. Each of the five held an upload for over 30 s ([K1062](bug-K1062-write-waits-for-cut-off-relay.md)).
- **Fix.** A relay that reaches no storage node is only a fallback as long as another one is not degraded.
- **Cost.** The remaining nodes relay all uploads.
- **Tests.** `HttpApiTest.uploadsAvoidAMajorityThatIsCutOffFromStorage`. The tester's script passes.
