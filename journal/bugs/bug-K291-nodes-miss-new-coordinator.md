# K291: running nodes lost the cluster when its only coordinator was replaced

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** After `set-coordinators OLD NEW && set-coordinators NEW`, storage and compute nodes stayed `dead` in 3 of 4 runs.
- **Cause.** A node asks for the coordinators' addresses every 5 s, and a removed coordinator exits at once.
- **Fix.** The command waits 7 s after it has added a member. A client of the HTTP API must do so itself.
- **Failed attempt.** The leader delayed each removal instead, which caused K371 and K390.
- **Cost.** Those 7 s. The leader does not check what each node knows: one that is paused or cut off until all the coordinators that it knows have left needs a restart.
- **Test.** `AdminCommandsTest.additionOfACoordinatorWaitsForDiscovery`.
- **Rerun.** The tester's script passed 3 of 3 runs.

## Retest

An independent tester (a model): On dd03b451, a removal completed although the leader was killed 4 s into it. That first fix caused K371.

An independent tester (a model): On 835affc9, 12 uninterrupted replacements of a sole coordinator passed, as did 17 replacements with a killed or paused coordinator. An interrupted one showed K416.
