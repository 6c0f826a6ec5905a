# K1022: after a power cut, the storage nodes' inventories took turns

- **Found by** an independent tester (a model), by reading. Not reproduced on hard disks.
- **Cause.** At most 16 inventories ran at once, though their time is that of each node's own disk. 40 nodes needed three rounds, and 400 disks 25, against an outage timeout of 600 s. Each also
  made a pass over all segments, of 1.8 s with 8.9 million.
- **Fix.** For starting nodes the limit counts only the passes over the catalog, which [K1020](bug-K1020-selection-stalls-leader.md) has made cheaper.
- **Test.** `OutageTest.allDisksOfAPowerCutAreListedAtOnce` fails without the fix.
- **Cost.** The leader holds 8 bytes for every replica of the starting nodes at once: 2% of the catalog's heap.
- **Not done.** A listing still reads each file's length from a cold inode.
