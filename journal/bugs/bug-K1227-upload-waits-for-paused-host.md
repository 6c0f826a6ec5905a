# K1227: an upload waits for the only other host while that is paused (open)

- **Found by** a developer (a model), as the cost of [K481](bug-K481-replicas-stay-on-one-host.md).
- **How it shows.** Until the leader counts the host's nodes as dead, uploads are placed there. Each of the first two attempts can wait for its probe's timeout, of 2 and 4 s.
- **Cause.** Failure domains outrank late heartbeats, and a pause looks like lateness at first.
- **Rejected.** The opposite order left 11 of 100 tiles on one host when heartbeats were 1.2 s late. Any threshold below that of the failure detector trades durability for these seconds.
- **Test.** `FailureDomainTest.uploadAvoidsTheOnlyOtherHostWhileThatIsSilent` is expected to fail.
