# K515: a slow write was aborted for an unreachable node

- **Found by** an independent tester (a model), in the retest of an attempt at [K38](bug-K38-many-uploaders.md). It was in no release.
- **How it showed.** With one storage node slow and another cut off from the compute node, four tiles took 216 to 253 s instead of 138 s.
- **Cause.** The repair of K467 aborted a lagging write before its replacement had worked.
- **Fix.** That attempt is undone.
- **Cost.** K38 stays open.
- **Test.** None in CI, since the code no longer exists.
