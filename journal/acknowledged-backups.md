# What an acknowledgement says about the backup

**Problem.** `fetch-backup` called a backup complete that lacked acknowledged changes ([K713](bugs/bug-K713-complete-backup-lacks-changes.md)).

| Option | Outcome |
|---|---|
| Acknowledge only with a durable backup | Rejected: on full disks no deletion would succeed, and after a restore no ingest until a large catalog's first snapshot is written |
| Refuse a change before its commit while nodes are down | Rejected: a token could not be revoked in an outage, and nodes can still fail after the check |
| Call a backup incomplete if any node is absent | Rejected: the loss of one node is the ordinary case of a restore |
| Acknowledge once the command or the position is on more nodes than a restore may ignore | Chosen |

A change of users needs a position. A version for it would have needed no new format, but would change the versions that users see. The command count
would not do either, since a leader that has gone back in time raises it before its check. So the position counts administrative changes, with their branch.

## What cannot be promised

| Promise | Why not |
|---|---|
| Every change of a node is in the backup | An operator needs a maintenance or a removal precisely while storage nodes are down |
| Every change of a query is | Queries are accepted in an outage of the storage nodes, and one slow disk must not stall them. Their replies wait for up to 0.5 s |
| A rollback is detected at once | While every node that knows the lost change is down, a rolled-back catalog looks like a current one. Waiting for them would turn each election in an outage into a full outage |

## Measured

One coordinator, two storage nodes and one compute node, on 8 cores of a machine with a load average of 66 to 90. The two builds ran alternately, and
differ in other changes too.

| | 0.6.0 | With this change |
|---|---|---|
| A query of two small tiles, from its submission to its final state: medians of 300 | 22.7, 29.9, 22.4 ms | 24.8, 25.6, 25.1 ms |
| The last of them, after the coordinator is killed and its backup restored | `not_found`, 3 of 3 | Found, 3 of 3 |
| A revoked token, after the coordinator's log is zeroed from that entry to the end of its sector | Valid | `corrupt_data`; 401 after the restore |
