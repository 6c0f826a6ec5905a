# Automatic backups of the catalog

## Problem

A tile's file has a blob id and no name, dataset or version, so 600 TB of them are useless without the catalog. The catalog was on three
disks, and its backup was a command that an operator had to remember. Even a daily backup lost a day of acknowledged tiles, and silently undid that
day's replacements, deletions and revoked tokens.

## Options

| Option | Loses | Cost | Verdict |
|---|---|---|---|
| Periodic snapshots only | One interval | 10 million tiles are 4 GB, so a snapshot a minute would be 200 MB/s for three copies | Needed, but not enough |
| Each commit's record beside the position, on the tile's two replicas | Nothing, with every node present | No further call | The state depends on every command: replica changes, purges, the queries that pin versions. Records of tiles alone need a second, approximate state machine, which must follow each change of the commit rules. Spread over all nodes, any two absent nodes can cut the sequence |
| A tile's record in its blob file | Deletions, and which of two uploads committed | A scan of all disks | The file is written before the commit is decided |
| Storage nodes as Raft learners | Nothing | Ratis and the catalog in a heap of 128 MiB | Does not fit |
| Copies of Ratis's segments | The open segment | Ties the backup to a library's files and their compaction | Rejected |
| **Snapshots, and every applied command, on three fixed nodes** | Nothing that was acknowledged | One more fsync before an acknowledgement | Chosen. It treats commands as bytes, and a restore runs the real state machine |

## Design

- **A state is (command count, latest branch id).** Both were already in snapshots. Each term starts a branch, so the commands of coordinators that
  went back in time form another path of a tree, and the restore takes the path to the highest version. A hash chain was the first idea; members that
  upgrade from snapshots at different indexes would have computed different chains.
- **Elections.** Each command carries how far the backup had got. Every member keeps only the commands after that, and a new leader sends those first.
  Sending all of a fixed ring would have delayed the first acknowledgement by up to 64 MiB. Asking the nodes needs the end of every file.
- **Each term, and each change of the three nodes, writes a snapshot.** A reconciler that reuses earlier copies would save 12 GB per election at
  full size, but must verify them and know their branch. The snapshot also replaces copies with bit rot, so backups need no scrub.
- **Commands first, then the position.** If both were sent at once, or heartbeats carried the newest position, a crash under load would leave
  positions of versions that nobody was told of, and most restores would report a loss. Now a position without commands is evidence.
- **Three nodes, two awaited.** One slow disk delays nothing. The two must span the failure domains that the three do.
- **An acknowledgement waits 5 s at most.** The commit is on a majority of the coordinators by then. Refusing it would stop ingest for the whole first
  snapshot of an upgraded catalog, and deletions whenever storage is down. The window shows in a metric, and in the restore's report.
- **No temporary file.** Each node's stream encodes the captured snapshot frame by frame, so the leader holds one frame and one part per node.
- **Deletion goes by names.** A file of commands is closed at each snapshot, so the count in its name bounds its content. A leader deletes only below its own
  durable snapshot, which makes a deposed leader harmless without a fence.
- **Finding the storage nodes.** They take free ports, and only the lost catalog lists them. `fetch-backup` listens at a coordinator's address and reads
  their heartbeats. It writes an ordinary backup file, so all coordinators restore the same bytes, and the existing fencing and the guard on collection apply.

## Mistakes

- The first version stopped sending commands to a node that refused a snapshot. With all disks full, the deletions that free them would have had no
  backup, although a command is a few hundred bytes. Such a node now stays until another can replace it.
- The restore first ignored absent nodes that the catalog had dropped. After a restart of the whole cluster with only those nodes, they alone have the
  later commands, and the restore would have called itself complete.

An independent tester, a model, found three more by reading the code, and reproduced each in `CatalogBackupTest`.

- With `replica_count=3` an acknowledgement waited for all three nodes, since the placement policy counts failure domains up to the replica count.
  One slow backup then held each acknowledgement until its timeout. The wait now ends once the saved copies are as far apart as any two of the three nodes.
- In a cluster of two storage nodes, one takes the changes alone while the other is down. If that one was then lost with the coordinators, `fetch-backup`
  called the other's files complete, and a change without a version, such as a revocation, was silently undone. It now needs `--allow-incomplete`.
  A larger cluster has the same hole if all its surviving nodes were down from the change until the loss; their files cannot show that.
- Coordinators that start with empty disks form a new cluster, which erased storage nodes join. Those nodes then counted as present in a restore of the
  original, and the choice between the two generations showed only their ids. They are now absent, and each id comes with its version and nodes.

## Measurements

A 32-core virtual machine with a load average of 25 to 70, eight cores for the cluster, loopback and one disk.

| | |
|---|---|
| Median of 200 sequential deletions, three alternating runs, without backups (4cb9b28) | 6.2, 8.9, 7.6 ms |
| With backups | 8.5, 9.2, 12.0 ms |
| A snapshot of a million tiles (442 MB) to three nodes, one run | 4.3 s; the storage nodes' peak resident memory was 74 to 102 MiB |
| `fetch-backup --cluster` of it, and `restore` | 5.4 s and 5.8 s |

Ten million tiles were not measured.

## Limits

- A snapshot's copies are not merged by frame. A restore needs one of up to six files intact.
- With a whole rack down, a restore cannot tell that it is complete, and asks for `--allow-incomplete` although it normally is.
- The seeded simulation runs without backups, since its storage nodes have no files. `CatalogBackupTest` runs them on the fake clock and network.
