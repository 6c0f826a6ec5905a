# K831: one compute node with a hung disk stalled every ingest

- **Found by** an independent tester (a model).
- **How it showed.** With the file system of one of three compute nodes frozen, 42 of 60 tiles were stored after 600 s.
- **Cause.** A relay spools uploads on its disk, which nothing probed. Its `/health` stayed 200, so clients extended their attempts, and the leader kept giving out its URL.
- **Fix.** A compute node runs the write probe of `DiskMonitor`. While it is overdue, the heartbeat has `is_disk_slow`, and the node is the last choice for uploads, queries and
  compaction tasks. 2 s later, `/health` is 503, on which clients of every release move an overdue upload to another node.
- **Rejected.** The storage nodes' fsync in the probe: a spool needs none, and a shared busy disk would fail healthy uploads. Failing uploads on the node: clients already
  abort with a growing timeout, under which a disk that is merely slow succeeds. The state `disk_fault`: queries can run on a node whose writes fail.
- **Cost.** One buffered write of a byte every 2 s. A compaction task that already runs on the node is moved by a later fix ([K856](bug-K856-compaction-task-on-hung-disk.md)).
- **Tests.** `HungDiskTest`, `HttpApiTest.nodeWithAStalledDiskIsTheLastResortForUploads`.
