# K468: large tiles starved a later upload

- **Found by** an independent tester (a model), in the retest of an attempt at [K38](bug-K38-many-uploaders.md). It was in no release.
- **How it showed.** While three large tiles saturated a storage node's link, an ingest of 5.9 MB took minutes, or failed as `timeout`.
- **Cause.** The limiter skipped a new tile while any started tile had a waiting piece.
- **Fix.** That attempt is undone.
- **Failed attempt.** Admitting shorter tiles (77d493e5, 0c27cb99) restored the times, but left K469.
- **Cost.** K38 stays open.
- **Test.** None in CI, since the code no longer exists.
