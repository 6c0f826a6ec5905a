# K140: a new coordinator with its own catalog is admitted

- **Found by** an independent tester (a model).
- **How it showed.** A new host whose file listed no running member formed a catalog. After `set-coordinators`, every dataset was gone.
- **Cause.** The leader took the other log for a prefix of its own.
- **Fix.** The two exchange nothing ([lineage](../lineage.md)), so the change is refused. Both log the reason.
- **Cost.** None.
- **Tests.** `LogIdentityTest.leaderExchangesNothingWithAMemberThatFormedItsOwnGroup`.
- **Rerun.** `01-move-coordinator.py` passes, also with `--three` and `--three --corrected`.

## Retest

An independent tester (a model): The original case passes on 4232225. Five ordinary replacements under load on 24ea953, with kills of the new member at random, succeeded.
