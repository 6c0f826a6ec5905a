# K207: a reused coordinator id is accepted while the follower with its old address is paused

- **Found by** an independent tester (a model), on 25a9bd1, in a retest of [K166](bug-K166-reused-coordinator-id.md).
- **How it showed.** `set-coordinators` exited 0. After it resumed, the follower could not reach the new member, which became the leader, and the next crash stopped the cluster.
- **Cause.** The check of the configured addresses took a member that did not respond for one that would read its file anew.
- **Fix.** A change that adds a member is refused unless every remaining member responds within 5 s. Removals are unchanged.
- **Not covered.** The addresses of a new member that does not respond to the check, or of a file that is stale at a later restart, are not compared.
- **Cost.** A coordinator that is down must be started, or omitted from the members, before another is added.
- **Test.** `RatisLogTest.refusesANewMemberWhileARemainingMemberDoesNotRespond`.
- **Rerun.** In the tester's script, the change is refused.

## Retest

An independent tester (a model): On 194b8e2d and 1bbe9eb6, 8 changes of the members succeeded with TLS, and 2 were rightly refused.
