# K147: `set-coordinators` accepts members without a working majority

- **Found by** an independent tester (a model).
- **How it showed.** Naming the leader and a lost coordinator stopped the cluster for good.
- **Cause.** Ratis waits only for new members, and a configuration applies from when it is appended.
- **Fix.** `MembershipCheck` asks the members that stay for their status, and refuses unless a majority of the new list is new or has caught up.
- **Cost.** The command takes up to 2 s longer while a member does not answer.
- **Tests.** `RatisLogTest.refusesMembersWithoutAWorkingMajority`.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): The original case passes on 4232225. On 24ea953, a mistyped id for the new member is committed, the command never returns, and restarted coordinators then wait for ever; it was not fixed by 6ef95f9.

An independent tester (a model) named a new coordinator by a mistyped id. The change committed, and every later restart waited for a member
that did not exist. `MembershipCheck` now asks new members too, and refuses another id or catalog at once, and a member rejects Raft
requests that name another receiver. `RatisLogTest.refusesANewMemberThatHasAnotherId` shows it, and `03-set-coordinators-wrong-id.py` passes.

ade2707 refuses the mistyped id; no tester has tried that fix.

An independent tester (a model): On 61d18a1, the fix held.
