# An identical catalog on every member

**Problem.** Members of 0.6.0 could purge different tiles ([K710](bugs/bug-K710-purge-order-splits-catalog.md)), and nothing compared them
([K711](bugs/bug-K711-divergence-is-unnoticed.md)).

## Old logs

| Option | Outcome |
|---|---|
| Keep the heap's order below level 6 | Rejected: that order depends on when the leader last loaded a snapshot, so no replay can know it |
| After a conflict, complete the purge and apply the command again | Built first. A rejected swap then purged tiles that no result reported, and `SegmentModelTest` failed |
| A total order at every level; the two commands that take a version accept what awaits a purge | Chosen |

## The digest

| Option | Outcome |
|---|---|
| Hash each snapshot | Rejected: members write theirs at different entries, and a wrong member leads long before the next |
| Hash each serialized result | Rejected: a later release that adds a field would find its own log wrong |
| Chain named fields of the results, from a hash of the state at the level's rise | Chosen. The first hash covers what earlier releases have left |

"The leader's state" is not always right: in K710 the wrong members are the majority. So a leader logs digests only after a storage node has accepted its
position, and one that lacks a position resigns for a member that has it.

## The recovery

| Option | Outcome |
|---|---|
| Stop, and rejoin with an empty disk | Rejected: both followers do that at once, which leaves one copy of the log |
| Have Ratis install a snapshot | Not possible for a member that has the log |
| Stream a member's state, and skip the entries that it includes | Chosen. The member stores entries and votes meanwhile |

A first test let the diverged member have the longest log while transfers were blocked, and no leader was elected. That was a limit of K711, until [K1261](bugs/bug-K1261-diverged-member-blocks-election.md).

## Measured

On real processes, with 16,984 tiles, 0.6.0 was made to diverge as in K710.

| Then | Result |
|---|---|
| The followers wrote snapshots of the wrong state, and every node was upgraded in turn | Both wrong members were elected, and resigned within 2 s. Each copied the state in 0.9 s when the level rose. Three failovers gave the right count |
| The coordinators' disks were erased | This build's `fetch-backup` was complete, and the restored catalog gave the right count |
