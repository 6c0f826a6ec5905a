# K467: large uploads stayed on a storage node with a slow link

- **Found by** an independent tester (a model). It was a regression from the fix of [K38](bug-K38-many-uploaders.md).
- **How it showed.** With one of three storage nodes on a slow link, 12 tiles of 32 MB took 5 to 11 times as long.
- **Cause.** Only the timeout of a piece moved a tile to another node, and `PieceLimiter` prevents that timeout.
- **Fix.** Once one copy is stored, the compute node checks the others every 20 s. If a node's last piece was in flight for over 5 s, and that of the
  finished node was not, it requests a placement without the slow node. If there is one, it aborts the write. The waiting pieces of any failed write are discarded.
- **Failed attempts.** Limiting only repeated writes to a node, or all writes while one is repeated, fixed K467 to K469 but undid most of K38's fix:
  timed-out pieces still occupy the link. K38's case took 192 to 199 s, against 149 s with the limiter and 226 s on 835affc9.
  In virtual time at 5 Mbit/s, uploads exhausted their attempts with the second variant, as they do without a limiter.
- **Cost.** A moved tile is sent again to both targets. Only the first attempt is moved, so a tile can end up on a second slow node.
  The leader counts the request as a failed write, so a draining node can take the replica if no other can.
- **Tests.** `SlowLinkUploadTest.uploadsMoveFromASlowLinkToAnotherNode` and `uploadsWaitForASlowLinkIfThereIsNoOtherNode`.

| Link | 835affc9 | Before | After |
|---|---|---|---|
| 5 Mbit/s | 47 and 36 s | 425 and 414 s | 38 s |
| 10 Mbit/s | 42 s | 214 s | 37 s |
