# After a restore, a retired node could be removed only by force

- **Found by.** An independent tester (a model).
- **Symptom.** `remove-node` said to wait for a repair that never came, and `enable-collection` waited for that node.
- **Cause.** The node's replicas of retired files counted as tiles, and their release waits for `enable-collection`.
- **Fix.** `remove-node` first forgets the node's replicas of retired files whose tiles have two replicas elsewhere. A retired file without a replica no longer counts as unavailable.
- **Cost.** None.
- **Test.** `SegmentAdoptionTest.nodeThatWasRetiredBeforeTheCompactionIsRemovedWithoutForce`.
