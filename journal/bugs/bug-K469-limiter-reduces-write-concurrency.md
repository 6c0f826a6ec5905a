# K469: large uploads were slower on disks with a high write latency

- **Found by** an independent tester (a model), in the retest of an attempt at [K38](bug-K38-many-uploaders.md). It was in no release.
- **How it showed.** With 300 ms per `pwrite`, 12 tiles of 32 MB took 45 to 48 s, against 28 to 30 s.
- **Cause.** The limiter's eight permits went to two or three tiles, so fewer writes overlapped.
- **Fix.** That attempt is undone.
- **Failed attempt.** Limiting only repeated writes gave 33 s, but lost most of the gain for K38.
- **Cost.** K38 stays open.
- **Test.** None in CI, since the code no longer exists.
