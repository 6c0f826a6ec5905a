# K371: an interrupted `set-coordinators` undid a later one

- **Found by** an independent tester (a model), in the retest of K291, whose fix caused it.
- **How it showed.** `set-coordinators A B` got Ctrl-C, and `set-coordinators A B C` exited 0. Seven seconds after the first command, C was removed.
- **Cause.** The leader submitted a delayed removal unconditionally.
- **Fix.** A later request cancels it (`refused`). So does the end of the leader's term (`not_leader`), since another leader can have accepted a change.
- **Cost.** A later request cancels the removal even if it is then refused itself.
- **Limit**, from the code. A change that has reached the log's check of the members is not cancelled, as on c391550f.
- **Tests.** In `ClusterRoutesTest`: `laterChangeCancelsADelayedRemoval` and `endOfTheTermCancelsADelayedRemoval`. The tester's script passes.
