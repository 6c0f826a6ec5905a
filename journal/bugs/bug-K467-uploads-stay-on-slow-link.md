# K467: large uploads stayed on a storage node with a slow link

- **Found by** an independent tester (a model), in the retest of an attempt at [K38](bug-K38-many-uploaders.md). It was in no release.
- **How it showed.** With one of three storage nodes on a slow link, 12 tiles of 32 MB took 5 to 11 times as long.
- **Cause.** Only the timeout of a piece moves a tile to another node, and the limit on pieces in flight prevented that timeout.
- **Fix.** That attempt is undone.
- **Failed attempt.** Moving a write that lagged by 20 s (77d493e5) restored the times, but caused K513.
- **Cost.** K38 stays open.
- **Test.** None in CI, since the code no longer exists.
