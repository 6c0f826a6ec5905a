# Dividing a coordinator's heap

## Problem

Each ceiling on a coordinator's heap was a fraction that its own class had chosen. With the copies that their comments name, and without the GeoTIFF conversions, they came
to 155% of the default heap of 2 GiB. The documented 2 million tiles took another 48%, or twice that while a snapshot was received. Nothing bounded the catalog, so an
ingest past its capacity would have ended all coordinators at the same commit, and again at each replay.

| Ceiling | Of 2 GiB | Why more than its divisor |
|---|---|---|
| Coordinates | 31% | Ten copies of 1/32 |
| Open records; slices | 25%; 25% | One divisor, but two checks: texts could fill the quarter before the slices did |
| History; responses | 12.5% each | |
| Connections without a credential | 12.5% | One ceiling for each of two ports |
| Request bodies | 9% | Three copies |
| Schemas; selections | 6% each | A schema is four times its text, in a cache and in requests |
| Recent slices, GeoTIFF cache, queued file writes, backup commands; Raft log | 3% each; 1.5% | |

## Options

These were weighed by reasoning.

| Question | Option | Verdict |
|---|---|---|
| How to reach 100% | Shrink every ceiling within 2 GiB | Refuses queries that the default accepts today |
| | One pool from which all borrow | No idle shares. But every cache then needs eviction on demand, and whether a query is refused would depend on slow readers |
| | **Fixed shares of a default of 4 GiB** | Chosen. The limits that refuse queries keep their default values. The heap starts at 64 MiB, so the maximum costs an idle coordinator nothing |
| Larger heaps | The same fractions | 10 million tiles would need a heap of 19 GiB |
| | **The catalog gets 83% of the excess** | Chosen. Records and slices still grow, since a larger heap is the remedy that their errors name |
| A received snapshot | Reserve a second catalog | Halves the capacity |
| | **Discard the state first** | Chosen. A member that cannot read the snapshot stopped anyway, and until it has, it looks like one with an empty disk |
| A full catalog | Reject the command on every member | Members can have different heaps, so they would diverge |
| | **The leader refuses before it logs** | Chosen. A repeated upload of a stored tile still succeeds |
| Compaction of large tiles, which grows the catalog | Refuse swaps | For small tiles, compaction is what frees the heap |
| | **Charge the future segments to the uncompacted tiles** | Chosen |

`CoordinatorMemoryTest` checks the sum, and `ArchitectureTest` that no class of a coordinator derives a ceiling from the heap by itself.

## Limits

- The shares are ceilings on estimates. No test fills all of them at once.
- A leader with a larger heap than a follower can admit more than that follower holds.
