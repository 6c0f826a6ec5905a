# K54: another cluster deletes all tiles of a storage node

- **Found by** an independent tester (a model).
- **How it showed.** One start with a staging configuration deleted every tile file within 3 s.
- **Cause.** Nothing identified a cluster, and blob ids were times, so each cluster took the other's tiles for garbage.
- **Fix.** A node records its cluster id, and a leader registers no node of another ([lineage](../lineage.md)). Collection is limited to ids
  that the catalog reserved. A directory of an earlier release joins only if the catalog knows one of its tiles.
- **Cost.** One more round trip at a node's first start. An old directory that holds only garbage is refused until it is emptied.
- **Tests.** `LineageTest.nodeOfAnotherClusterIsRefusedAndKeepsItsTiles` and `directoryOfAnEarlierReleaseIsRecognizedByItsTiles`;
  `NodeLineageTest`.
- **Rerun.** `operator/01` and `durability/05` pass.

## Retest

An independent tester (a model): The original case passes on 4232225; the refusal rules were read.
