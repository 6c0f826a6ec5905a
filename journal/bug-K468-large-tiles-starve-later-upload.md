# K468: large tiles starved a later upload

- **Found by** an independent tester (a model). It was a regression from the fix of [K38](bug-K38-many-uploaders.md).
- **How it showed.** While three or more large tiles saturated a storage node's link, an ingest of 5.9 MB took minutes, or failed as `timeout`.
- **Cause.** `PieceLimiter` skipped a new tile while any started tile had a waiting piece. Three tiles have 12 pieces for 8 permits, so one always waited.
- **Fix.** A new tile keeps its position in the queue if it is shorter than the remainder of a started tile, unless a piece of a started tile has waited for over 20 s.
- **Failed attempt.** Without that exception, 24 short tiles made the draft of a long one expire.
- **Cost and limits.** Long tiles share the link with short ones. A new tile still waits for started tiles whose remainders are no longer than itself,
  and for all of them while their pieces wait for over 20 s. Without the limiter, those pieces time out.
- **Tests.** `WriteAdmissionTest.shortTileDoesNotWaitUntilLongTilesEnd` and `draftOfALongTileDoesNotExpireBehindShortTiles`.

| Link and large tiles | Later ingest on 835affc9 | Before | After |
|---|---|---|---|
| 8 Mbit/s, 3 of 164 MB | 37 s | Failed after 350 s | 38 s |
| 10 Mbit/s, 4 of 100 MB | 41 s | 237 s | 31 s |
| 15 Mbit/s, 5 of 164 MB | 34 s | 274 s | 23 s |
