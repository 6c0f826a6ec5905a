# K118: replacing a host under the same id reports success and changes nothing

- **Found by** an independent tester (a model).
- **How it showed.** `set-coordinators` exited 0, the new process never got an entry, and the next failure stopped the cluster.
- **Cause.** The address in the leader's configuration file takes precedence over the one in the request.
- **Fix.** `MembershipCheck` refuses another address for a known id, and names both ways to proceed.
- **Cost.** An address must be spelled as `kelvin cluster status` shows it.
- **Tests.** `RatisLogTest.refusesANewAddressForAMember`.
- **Rerun.** `operator/09` passes.

## Retest

An independent tester (a model): On 61d18a1, the retest led to [K166](bug-K166-reused-coordinator-id.md).
