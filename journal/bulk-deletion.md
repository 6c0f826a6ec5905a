# Deleting tiles in bulk, and datasets

## Problem

The only deletion was of one tile, with one process start and one commit each. Commit 846ce79 had a bulk deletion, but any user with the
role `ingest` could delete any dataset with it, without a log line, and for good. Both forms now need `admin`, and are logged.

## Tiles

| Option | Outcome |
|---|---|
| One command that ends every tile | Rejected: it blocks every coordinator's event loop for a time linear in the dataset |
| One request, and the leader loops over commits | Rejected: clients repeat a request after 1.5 s of silence, so several loops would run, and an election would lose the counts |
| The filter in the log | Rejected: every later release would have to match patterns and boxes identically |
| One request per bounded step, with a cursor. The leader applies the filter, and the log has only versions | Chosen |

A version names one content of one tile, so a delayed command cannot end a later one. `base_version` does the same for a delayed request.
The conditions are in a JSON body, because a misspelt URL parameter is ignored, which would widen the deletion.

A time range or box selects the tiles wholly within it. With intersection, as in queries, "everything before 2026" would delete the
granule that spans midnight.

## One version for all steps

Each step took a version, so a query could see a part of the deletion ([K716](bugs/bug-K716-bulk-deletion-is-not-atomic.md)). The options were compared by reasoning.

| Option | Outcome |
|---|---|
| The leader holds queries back between a client's steps | Rejected: an election or a dead client exposes the part, and `snapshot_version` can name it |
| Stage each step, and end all tiles in a last command | Rejected: that command is linear in the tiles, abandoned stages need an expiry, and a step's reply would no longer mean that its tiles are deleted |
| Run queries on `base_version` meanwhile | Rejected: they would miss uploads that were acknowledged since |
| `StartDeletion` commits ranges of versions; `ContinueDeletion` ends 1,024 of their tiles at a time, at the version of the start | Chosen. Every command is bounded, and any leader finishes it |

A snapshot from that version on cannot be queried until the last tile has ended. Uploads go on. If one replaces a tile that is still pending, `TileTable.markEnded` gives the old tile the
deletion's version; otherwise the snapshots between the two would have kept it. The histories of variables only grow at their ends, so they drop a tile at the version of its
`ContinueDeletion`. The snapshots in between can therefore have a wider result type, or a variable without readings, but have the right tiles.

A second reader (a model) found that [a repeated upload could be lost](bugs/bug-K961-upload-lost-to-pending-deletion.md) meanwhile.

Applying a deletion of 300,000 plain tiles to one catalog, without Raft, took 919, 797 and 566 ms in 293 commands, of which the longest took 28 ms (a load of about 50 on 32 cores).
Queries wait for that and for the commits. A first attempt gave every tile the same bounds and took 141 and 188 s; stack samples of their ingest showed the one probe sequence that such tiles share in `HandleIndex`.

The requests are unchanged, so earlier clients get this too. The later steps only report. They find their tiles by a request id that is derived from `base_version` and the filter,
so two identical concurrent deletions both report a tile, and a tile that is purged before its step is not reported.

## Undoing the deletion of a dataset

The options were compared by reasoning.

| Option | Outcome |
|---|---|
| End the tiles, and clear their end versions to undo it | Rejected: the snapshots in between would change, under running queries, recomputations and kept states. Tiles ingested since could be duplicates |
| End the tiles, and add new rows for the same files | Rejected: a blob id names one row, and a segment names its members by version |
| Mark the dataset, and end its tiles when the last snapshot before the mark expires | Chosen. One atomic commit, whatever the size; undoing it changes no tile |

The tiles then end at the version of the mark. No query has a snapshot from that version on, so none sees the change, and they are purged
without a second period of retention. The price is that the name stays reserved meanwhile. The marked tiles are still live, so an upload of
the same content, or a lookup of its fingerprint, would have been acknowledged and later lost; both are refused.

A deletion of single tiles still cannot be undone, for the reasons of the first two rows.
