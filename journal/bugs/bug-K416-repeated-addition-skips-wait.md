# K416: a repeated `set-coordinators` skipped the wait for discovery

- **Found by** an independent tester (a model), on 835affc9, in the retest of [K291](bug-K291-nodes-miss-new-coordinator.md).
- **How it showed.** The addition of a second coordinator was interrupted and repeated, and the first was removed at once. All other nodes stayed `dead`.
- **Cause.** The command waited only if the status before its request lacked a named id.
- **Fix.** It always waits.
- **Failed attempts.** None.
- **Cost.** A removal also takes 7 s.
- **Test.** `AdminCommandsTest.additionOfACoordinatorWaitsForDiscovery`, with `isRepeated`.

## Retest

An independent tester (a model): On 8b9869ab, the script passed all eight replacements.
