# K371: an interrupted `set-coordinators` undid a later one

- **Found by** an independent tester (a model), in the retest of K291, whose fix caused it.
- **How it showed.** `set-coordinators A B` got Ctrl-C, and `set-coordinators A B C` exited 0. Seven seconds after the first command, C was removed.
- **Cause.** The leader submitted a delayed removal unconditionally.
- **Fix.** That of [K390](bug-K390-cancelled-removal-retried.md): the leader delays no removal.
- **Failed attempt.** A later request, or the end of the leader's term, cancelled the removal. That held only without a change of leader.
- **Cost.** None.
- **Test.** None in CI, since the delayed removal no longer exists.

## Retest

An independent tester (a model): On 835affc9, an interrupted removal undid nothing.
