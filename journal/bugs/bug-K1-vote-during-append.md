# K1: a follower votes during an append, and acknowledges it to the old leader

- **Found by** an earlier independent check.
- **How it showed.** With one link cut and a follower delayed inside an append, 4 of 12 runs lost an acknowledged command (RATIS-2644).
- **Cause.** Ratis checks an append under its monitor, and writes the entries outside it.
- **Fix.** `SafetyGuard` passes votes, appends and snapshot chunks to Ratis one at a time, each until its reply. [raft-safety.md](../raft-safety.md)
  lists the defects of the same kind that it covers.
- **Limits.** RATIS-2761, 2906, 2645 and 2902 could not be compared with our use: their texts were not obtainable. 3.3.1 is still the latest release.
- **Cost.** See [raft-safety.md](../raft-safety.md).
- **Tests.** `RaftSafetyTest.memberDoesNotVoteForALogThatLacksAnEntryThatItAcknowledges` and `repeatedAppendIsNotAcknowledgedBeforeItIsWritten` force
  the order on a real Ratis server. Both fail on d6359ce.
- **Rerun.** The bug has no script.

## Retest

An independent tester (a model): Read the change, and ran 120 s of random kills, pauses, partitions and disk faults under ten clients on 4232225; the history had no violation. The race itself was not targeted.

An independent tester (a model): On 61d18a1, the fix held.
