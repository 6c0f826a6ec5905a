# Pinned snapshots and provenance

## Problem

A version expires a week after any dataset's next change, so a published figure could not be computed again, and nothing listed its granules. Purges had one
horizon for the whole catalog: the oldest version that was retained, or that an open query had.

## Options

These were weighed by reasoning.

| Question | Option | Verdict |
|---|---|---|
| What a pin keeps | Lower the horizon to it | One line of code. But one pin would keep every later replacement of every dataset for ever |
| | A horizon per dataset | A dataset that is reprocessed daily would still keep every copy |
| | **The tiles that its version sees** | Chosen |
| A query of a pin | Lowers the horizon, as other queries do | A pin that is queried daily would stop all purges, since each result is retained for a while |
| | **Holds the version as the pin does** | Chosen. That also keeps its tiles after an unpin |
| A tile that only a pin keeps | Stays an ordinary ended tile | Purges then run out of order. The index of tile ids is rebuilt from chains of versions, so with a gap in a chain a reload could return the pinned tile in place of the live one. The guard against delayed retries also assumes the order |
| | **Is purged as far as uploads can tell, and flagged as expired** | Chosen. The rules for retries are unchanged, and the flag keeps each command's bounded work equal on every member |
| Deleting a pinned dataset | Keep the pin's tiles under a deleted name | The name would be reserved for ever, and the data hidden |
| | **Refuse** | Chosen |
| A rollback across a pin | Not detected | The tiles would be purged without any error |
| | **A pin takes a version** | Chosen. The storage nodes then record it. A lost unpin needs no version: queries of missing files fail explicitly |
| Where the list of tiles comes from | Written into each output | A million tiles take 200 MB, and most results are never published |
| | Reported by the tasks | Exact. But it would depend on kept states and early stops, and be lost with the query's record |
| | **The catalog, by each tile's bounds** | Chosen. It is a superset, and the same before and after compaction, which [keeps only those bounds](../../segment-catalog.md#ten-million-tiles) |

## What needed care

- **The types of a result** come from timelines of value classes, which were cut at the oldest retained version. They are now cut at the oldest held one.
- **The queue of ended tiles had no order among equal end versions.** A bulk deletion ends 1,024 tiles at one version, so a member that had loaded a snapshot could purge
  other tiles in a bounded step than its peers did. The blob id now breaks ties.
- **A version number means nothing in another cluster,** and every cluster starts at 1. Results therefore have the attribute `cluster_id`.
- **Most archives only grow.** Each dataset records the last end version that it has purged, so their provenance needs no pin.

## Evidence

`PinCommandsTest` compares the retained tiles with a model after each expiry, and a catalog that is reloaded at random with one that never is. `PinSimulationTest` pins
during the faults, and queries each pin after its retention, a compaction and an election. `python/tests/test_snapshots.py` adds a restore from before the compaction.
