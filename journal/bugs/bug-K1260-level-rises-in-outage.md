# K1260: an outage during a rolling upgrade locked the old nodes out

- **Found by** reading (a model), and reproduced with release 0.6.0.
- **How it showed.** The coordinators had been upgraded, and the storage and compute nodes were killed. Within 20 s the level rose from 4 to 7. The leader refuses nodes
  below its level, so no tile could be read until they were upgraded, although an outage may last 600 s.
- **Cause.** `FeatureLevelMonitor` ignored a node from its death on, and a coordinator after 10 s. Both rules are older than the outage timeout and maintenance.
- **Fix.** A dead node counts while `Membership.isAwaited`, the rule by which queries wait for it. A silent coordinator counts for the outage timeout. Only the leader's decision
  changes, so logs replay as they did.
- **Rejected.** Waiting without a limit: one lost machine would withhold the later levels' fixes until an operator noticed it.
- **Cost.** A lost node of the old release delays the rise by 600 s, or until `remove-node`. So does a coordinator that the leader has never heard, whatever its release. Below level 7 the catalog
  has no start of an absence, so each new leader waits again.
- **Tests.** `upgrade/test_rolling_upgrade.py::test_old_nodes_that_return_late_from_an_outage_are_accepted`, and in the coordinator's `FeatureLevelTest`
  `oldNodeThatReturnsWithinTheOutageTimeoutIsAccepted` and `silentCoordinatorDelaysTheRiseForTheOutageTimeout`.
