# Uploads over a saturated storage link

**Problem** ([K38](bugs/bug-K38-many-uploaders.md)). A storage node cannot tell its saturated link from slow senders, so its admissions expire, and ever more tiles share the link. Their pieces time out after 20 s, and the
tiles are sent again. But that timeout is also all that moves a tile from a slow node to a fast one, which an earlier limiter broke ([K467](bugs/bug-K467-uploads-stay-on-slow-link.md)).

**Decision.** A tile with an alternative is written as before. `WriteFlowControl` applies if the leader says that only two nodes can take the tile, or from the third attempt on:

- A connection delivers in order, so a piece's timeout starts again at the acknowledgement of an earlier piece. A later one does not count, or a stuck piece would never fail.
- While the oldest piece in flight is 4 s old, no further tile asks for admission. Afterwards one does per acknowledgement, in order of blob id. The limit is a delay, not a number of bytes,
  so a fast link with slow writes keeps its concurrency ([K469](bugs/bug-K469-limiter-reduces-write-concurrency.md); not measured again).
- A tile of at most half the length of every running one does not wait ([K468](bugs/bug-K468-large-tiles-starve-later-upload.md)).

**Measurements.** Four commands, two compute nodes and two storage nodes, one behind `tbf`; tiles of 11.7 MB. One run each, on three cores of a host with a load of over 100.

| Link | Tiles | Bytes over rate | Before | After |
|---|---|---|---|---|
| 20 Mbit/s | 32, 374 MB | 150 s | 294 s, 664 MB received | 181 s, 381 MB |
| 5 Mbit/s, with `upload_timeout_seconds=5` | 12, 142 MB | 227 s | No tile was committed; the commands failed within 325 s | 291 s, 147 MB |
| 20 Mbit/s, five compute nodes | 32, 374 MB | 150 s | Not run | 182 s, 386 MB |
| 20 Mbit/s, and a third storage node | 32, 374 MB | | 92 s, 133 MB | 78 s, 111 MB |

**Rejected, by reasoning only.** Progress-based timeouts alone let the queue grow until a tile's next piece is 60 s away, when the storage node drops its draft. Admissions that never expire let one slow relay occupy a node.

**What remains.** If three or more storage nodes are all slow, or the relay's own link is, a tile's first two attempts can still time out. More than five relays on one link were not measured.
