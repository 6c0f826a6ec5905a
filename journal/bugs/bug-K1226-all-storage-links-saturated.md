# K1226: tiles are sent again if every storage link is saturated (open)

- **Found by** a developer (a model), while deciding on [flow control](../saturated-storage-link.md).
- **How it shows.** With three or more storage nodes that are all slow, a tile's first two attempts can time out. In virtual time, 12 tiles of 10 MB succeed in later attempts at 10 Mbit/s.
  At 4 Mbit/s all five attempts fail with `unavailable`, behind the pieces of the first two. That model's link delivers even the pieces that have timed out; real links were not measured.
- **Cause.** A tile that has a spare node is written without flow control, since the timeout of its pieces is what moves it to a faster node. The relay does not know that the spare node is slow too.
- **Rejected.** Flow control for every attempt kept uploads on a slow node ([K467](bug-K467-uploads-stay-on-slow-link.md)). A shared estimate of each link's rate was not tried.
- **Test.** `UploadRelayTest.uploadsAreWrittenOnceIfEverySpareNodeIsSlowToo` is expected to fail.
