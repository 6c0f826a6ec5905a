# K1267: after an election on a full disk, a coordinator never started again

- **Found by** an independent tester (a model).
- **How it showed.** `raft-meta` had 0 bytes, and each start failed with "Failed to parse 'term'". If all coordinators' disks had been full, only a restore helped, although every log was intact.
- **Cause.** Judging by the stack trace and the file, Ratis 3.3.1 renames its temporary file over `raft-meta` even after the write has failed. `raft-meta.conf` already had a copy.
- **Fix.** An empty `raft-meta` is rewritten with term 0 before Ratis reads it, and `LogRecovery` raises that to the log's term. The member is then one with an old disk and all its entries:
  `RestartGate` keeps it from voting in any term that a peer has seen. If all have lost their terms, no forgotten term has an entry in any log.
- **Rejected.** Accepting any unparsable content. A full disk does not cause that, so it still stops the member.
- **Cost.** None.
- **Test.** `DiskFaultTest.membersWithAnEmptyTermFileLeadInANewTerm`.
