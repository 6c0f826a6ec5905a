# K1231: an ingest failed while most compute nodes reached only one storage node (partly fixed)

- **Found by** an independent tester (a model).
- **How it showed.** Nine of ten compute nodes could not reach one of two storage nodes. Two of 16 commands failed with `unavailable` after about 320 s, although the tenth node was healthy.
- **Cause.** Such a relay holds an upload for five attempts, about 30 s, since [K1062](bug-K1062-write-waits-for-cut-off-relay.md) covers only one that reaches no node. The client forgot a failure after 20 s,
  so it drew the same relays again until its retries ended.
- **Fix.** An upload tries every offered relay before it repeats one.
- **Still open.** Each such relay still takes 30 s, and with more than ten the retries can end first. Failing on the relay after one attempt was not tried: it cannot tell this from a storage node's restart,
  and clients would then send every tile again.
- **Cost.** After a failure, an upload can try a fallback relay before it repeats a preferred one.
- **Tests.** `SlowUploadTest.uploadTriesEveryRelayBeforeItRepeatsOne` fails without the fix. `UploadRelayTest.nodeThatReachesOneOfTwoStorageNodesGivesUpAfterOneAttempt` is expected to fail.
