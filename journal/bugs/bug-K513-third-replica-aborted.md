# K513: a slow third replica was aborted

- **Found by** an independent tester (a model), in the retest of an attempt at [K38](bug-K38-many-uploaders.md). It was in no release.
- **How it showed.** With `replica_count=3` and one slow link, tiles were acknowledged with two copies. Erasing both disks before the repair lost them.
- **Cause.** The repair of K467 aborted a lagging write, and the upload then committed its two copies instead of moving the third.
- **Fix.** That attempt is undone.
- **Failed attempt.** None.
- **Cost.** K38 stays open.
- **Test.** None in CI, since the code no longer exists.
