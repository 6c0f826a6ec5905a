# The identity of a catalog

## Problem

Nothing told one catalog from another. Raft compared unrelated logs by position, any leader could collect on any node, and only the wall
clock kept blob ids apart. Ten bugs had these causes.

## Design

A generation lasts from a catalog's creation or a restore until the next restore. Its id is its first blob id, and the first generation's
id is the cluster id. Catalogs and backups of earlier releases already store that number, so they have an identity without a migration,
and an old backup matches the nodes that were upgraded after it.

| Layer | Guard | Class |
|---|---|---|
| Raft | Each request carries the generation, and until that has committed, the log's origin: new, a backup's hash, or an earlier release | `LogIdentity`, `IdentityTransport` |
| Nodes | A node fsyncs the lineage before it registers, and remembers the generations that it has left | `NodeLineage`, `LineageCheck` |
| Collection | Only ids in the catalog's own ranges, or on nodes for which an operator confirmed the count | `BlobIds`, `CollectionSwitch` |

`restore` runs on each host separately, so the members cannot be handed a common random id. The first leader commits one.

| Rejected | Why |
|---|---|
| A restored log position from the clock, as in 846ce79 | A wrong clock orders the restores, and an empty catalog is not covered |
| Reserving above the highest id that the nodes report | A node can be down |
| Letting the majority's log win | After two lost disks, the third holds the only catalog |
| Exiting on a mismatch | A member cannot tell which side is wrong. One that waits recovers when its peers are corrected |

## Rollbacks within a generation

Copies of one generation have one identity, so only a record outside the coordinators can show that they have lost commits. The storage
nodes keep the catalog's position (`CatalogWitness`), and a leader that lacks one halts (`RollbackCheck`).

| Choice | Why |
|---|---|
| The position is recorded before the acknowledgement | With heartbeats alone, a kill of all processes directly after an acknowledgement leaves no witness |
| A tile's replicas record it | A node that holds a lost tile never registers, so collection cannot reach its file |
| It has the branch as well as the version | While the witnesses are down, the old catalog can assign the lost versions again |
| It counts versions, not commands | An idle leader commits every 10 s, so the copy of an idle catalog would be refused although it lacks no tile |
| The halt is not committed | A node of a copied cluster would otherwise force a restore. Each leader finds the same evidence again |
| The remedy is a backup and its restore | That already skips the versions, blob ids and epochs, and asks before it deletes |

Each acknowledgement costs one more round trip to two nodes and a durable file replacement there, which concurrent ones share.

## Limits

- A rollback within a generation is detected only once a storage node that knows a lost version runs, and not if it loses no version.
- Two logs of earlier releases are told apart only once both have loaded or applied their first reservation.

## Evidence

Local clusters of d6359ce and of 0.1.0 kept their reading counts through the upgrade, a wiped coordinator, and a restore of their own old
backup beside running nodes. Each test that the bugs' files name fails with its guard removed.
