# K731: a compaction relied on nodes in maintenance

- **Found by** two independent testers (models): `segments/06` and `operator/10`.
- **Symptom.** Both copies of a segment went to nodes in maintenance, and the inputs on the other nodes were deleted. Queries then waited for the whole maintenance.
- **Cause.** Placement and the release used permissions that tolerate maintenance. The release also counted draining and faulty nodes, and replicas in one rack.
- **Fix.** [One rule for deletions](../deletion-rule.md). Segments go only to nodes on which it can rely, and uploads and repairs prefer them.
- **Cost.** A release waits for a maintenance that begins after its swap. With fewer than `replica_count` other nodes, compaction waits too. Rebalancing pauses during a maintenance.
- **Tests.** `DeletionGuardTest`, `CompactionTest.segmentsAvoidNodesInMaintenance`.
