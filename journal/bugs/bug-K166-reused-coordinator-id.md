# K166: a coordinator id that returned at a new address broke the next election

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** After two replacements, the second of which reused the first's old id, all three were `live`, and the leader's crash stopped the cluster.
- **Cause.** An address in the configuration that a process started with overrides the log's. The check of [K118](bug-K118-new-address-for-member.md) saw only the leader's.
- **Fix.** Each member reports its configured addresses in its status, and the change is refused if any contradicts it. For a member that does not respond, see [K207](bug-K207-unchecked-follower-address.md).
- **Cost.** None.
- **Test.** `RatisLogTest.refusesAnAddressThatAFollowersConfigurationOverrides`.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On 70b88443, the fix held in 12 membership changes under load, each followed by two kills of the leader. Leads: a removed id is listed as `live` if a new one has its address, and replacing a majority at once prints an exception of Ratis.
