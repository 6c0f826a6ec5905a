# K1305: an empty `raft-meta.bootstrap` kept a new coordinator from starting

- **Found by** a tester (a model), against the fix of [K1267](bug-K1267-full-disk-empties-raft-meta.md).
- **How it showed.** After a start on a full disk, the file had 0 bytes, and Ratis refused it at each later start.
- **Cause.** That of K1267. Ratis writes this file at each start of a member that has no configuration entry yet.
- **Fix.** An empty one is deleted before Ratis reads it. Ratis writes it again from the configured members.
- **Cost.** None.
- **Test.** `DiskFaultTest.memberWithAnEmptyBootstrapFileJoins` fails without the fix.
