# A late storage node with only segments was refused

- **Found by.** An independent tester (a model).
- **Symptom.** After the documented deletion of its file `lineage`, the node was refused again, with the advice to move its files away. They were the only copies of the backup's tiles.
- **Cause.** The leader recognized a directory by its blob ids, and a backup from before a compaction has no id of its segments.
- **Fix.** After a restore, the leader reads the descriptions of the sampled files until one has a retained tile. If none has, the refusal says to keep the directory.
- **Cost.** Up to three small reads for each of up to 4,096 files, once for each start of such a node, and again every 10 s while a read fails.
- **Test.** `TileMoveTest.lateNodeIsRecognizedByTheMembersOfItsSegments`.
