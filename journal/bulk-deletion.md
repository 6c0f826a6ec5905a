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
