# K732: a drain neither ended nor failed beside a running node in maintenance

- **Found by** an independent tester (a model): `operator/11`.
- **Cause.** Repair and the check for obstacles counted that node's replicas, and trimming did not. So nothing was copied, deleted or reported.
- **Fix.** For a tile of a draining node, the classifier, repair, relocation and the obstacles count what trimming counts: `Permission.REPLACE_OTHER_COPY`.
- **Cost.** Such a tile has a third copy until the maintenance ends.
- **Tests.** The three drains of `DeletionGuardTest`.
