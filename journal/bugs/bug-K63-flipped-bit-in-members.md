# K63: a flipped bit in `raft-meta.conf` changes the members

- **Found by** an independent tester (a model).
- **How it showed.** A follower reported healthy but could not help to elect a leader. Another became a group of one, and its acknowledged tiles were
  lost.
- **Cause.** The file has no checksum, and after a compaction it is the only record of the members.
- **Fix.** `ConfigurationCopy` keeps a checksummed copy, from which a start restores the original; a damaged copy stops the member. A checksum alone
  would not do, since a crash between the two writes would look like damage. The lead about `raft-meta` was real: a group of one with a lowered term
  never led again. A start now raises the term to that of the last entry. A higher term is harmless, and the restart gate covers the vote. A missing
  `raft-meta` stops the member, where Ratis formatted the directory and deleted the snapshot.
- **Limits.** The first start after the upgrade trusts the file.
- **Cost.** The new file `raft/GROUP/configuration`, and four more fsyncs in each election.
- **Tests.** In `DiskFaultTest`: `flippedBitInTheConfigurationDoesNotChangeTheMembers`, `onlyMemberWithALoweredTermLeadsInANewTerm` and
  `memberWithoutItsLogDirectoryStopsAndKeepsItsSnapshot`, which fail on d6359ce, and `directoriesWithoutAConfigurationCopyOpen`.
- **Rerun.** `clock-and-log/05` and `clock-and-log/07` pass.

## Retest

An independent tester (a model): On 24ea953 a deleted, emptied or flipped `raft-meta.conf` is corrected, and a damaged copy stops the member. A flipped bit that raises the term in `raft-meta` leaves a follower that never rejoins and logs nothing until the next election; d6359ce does the same, and it was not fixed by 6ef95f9.

That is K164, which is fixed.
