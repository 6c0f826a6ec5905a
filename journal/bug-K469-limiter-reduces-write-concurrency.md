# K469: large uploads are slower on disks with a high write latency (open)

- **Found by** an independent tester (a model). It is a regression in time only, from the fix of [K38](bug-K38-many-uploaders.md).
- **How it shows.** With 300 ms per `pwrite`, 12 tiles of 32 MB through one compute node take 45 to 48 s, against 28 to 30 s on 835affc9.
  With 700 ms they took 96 s against 61 s, and with 1.5 s on one of three nodes, 152 s against 74 s. Without added latency, both took 11 s.
- **Cause.** A storage node writes the pieces of one tile in sequence. The eight permits of `PieceLimiter` go to two or three tiles, so fewer writes overlap.
- **Failed attempt.** Limiting only repeated writes gave 33 s at 300 ms, but undid most of K38's fix; see [K467](bug-K467-uploads-stay-on-slow-link.md).
  The limiter stays, because without it uploads over a saturated link can fail.
- **Test.** `SlowLinkUploadTest.uploadsSendOverEightPiecesPerRoundTrip` is expected to fail. It injects the latency in the network, not in the disk.
