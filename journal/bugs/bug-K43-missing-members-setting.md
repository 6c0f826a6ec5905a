# K43: `node.allow_missing_members` can stay set

- **Found by** an earlier independent check.
- **How it showed.** From reading, and then in a test: with the setting still on, a member with an empty or old disk elected a leader that lacked a
  commit.
- **Cause.** The setting applied to every start.
- **Fix.** `MissingMembersPermit` honours it only at the start directly after one that waited without it. That start writes `raft/waiting` with the
  highest term that it has seen; the next deletes the file, and a copy of it is void once a member has an entry of a later term. A marker that the
  setting has been used was rejected: it is absent from exactly the disks on which the setting loses commits.
- **Limits.** A disk that is rolled back to a copy from that wait, with the setting still on, passes if no member that it reaches has an entry from
  after the wait.
- **Cost.** An operator must first start the member without the setting. The documented procedure has changed accordingly.
- **Tests.** `RestartTest.operatorFlagAppliesToOneStart`, whose four cases fail on d6359ce. `RatisLogTest.memberWithAnotherSecretReceivesNothing` now
  follows the new procedure.
- **Rerun.** The bug has no script.

## Retest

An independent tester (a model): On 24ea953 and 4232225, the procedure for a lost member worked three times under load, each followed by its replacement, with no acknowledged write missing. A setting that stays set was only read.
