# K397: a drain of storage nodes evicted a healthy compute node from a query

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** Both replicas of a running query's tiles moved. In 2 of 4 queries a compute node was evicted, and over 11 million readings were scanned again. The results were exact.
- **Cause.** A read at the outdated replicas marked its node as unable to read the task. Another node's success at the new replicas then counted as proof of that.
- **Fix.** The mark is removed if the read predates the relocation, and each unread tile has a replica that the plan does not list.
- **Rejected.** Marking only reads after a relocation: a node that is cut off from storage would not be marked at its first failure for each tile.
- **Cost.** None measured.
- **Test.** `FaultyNodeTest.readOfMovedTilesEvictsNoNode`.

## Retest

An independent tester (a model): On 8b9869ab, three drains evicted no node. A node that was cut off from the new replicas was still evicted.
