# K291: running nodes lost the cluster when its only coordinator was replaced

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** After `set-coordinators OLD NEW && set-coordinators NEW`, storage and compute nodes stayed `dead` in 3 of 4 runs.
- **Cause.** A node asks for the coordinators' addresses every 5 s, and a removed coordinator exits at once.
- **Fix.** The leader delays a change that removes a member by 7 s.
- **Cost.** Those 7 s. The leader does not check what each node knows: one that is paused or cut off until all the coordinators that it knows have left needs a restart.
- **Test.** `ClusterRoutesTest.removalOfACoordinatorWaitsForDiscovery`.
- **Rerun.** The tester's script passed 3 of 3 runs.
