# K1005: `enable-collection` covers a disk that it has not seen (a loss)

- **Found by** a tester (a model). After the restore of an older backup, two storage nodes ran without their disks, and the operator confirmed the deletion of 40 unknown tiles.
  The disks were then mounted, and both copies of 8 further acknowledged tiles were deleted.
- **Cause.** A confirmation names the nodes up to a number, and a node keeps its number whatever its disk.
- **Fix.** Before the leader gives its lineage to a confirmed node that has files but no lineage, it commits the withdrawal of the confirmation. Below feature level 7 it refuses that node.
  A confirmation also fails if a node stops, restarts or joins during its audit; the tester had seen by reading that such a node's segments escape the mark of K770.
- **The first fix was incomplete.** A second tester (a model) unmounted the disks only after they had joined the restored catalog, so they returned with its lineage, and 4 tiles were deleted.
  Each storage directory now has a random id, and a confirmed node that registers with another one, which it has not just created, also causes the withdrawal.
  A node of 0.6.0, or a disk that cannot store its id, has only the first protection.
- **Rejected.** Withdrawing at every restart, which would need a new confirmation after each. Always refusing until `remove-node`: the empty disk may meanwhile have become a tile's last replica.
- **Cost.** The withdrawal applies to all nodes, so confirmed files that have not been deleted yet are counted again.
- **Tests.** `LineageTest`: `onlyAnotherUsedDiskOfThisGenerationEndsAConfirmation`, `confirmationDoesNotCoverADiskThatItsNodeLacked`, `diskThatItsNodeLackedAtAConfirmationIsRefusedBeforeAnUpgrade` and `confirmationFailsIfANodeRestartsOrJoinsDuringItsAudit`.
