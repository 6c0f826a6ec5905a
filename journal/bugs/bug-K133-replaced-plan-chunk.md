# K133: a lost chunk of an earlier release's result gets 503

- **Found by** an independent tester (a model).
- **How it showed.** The request failed with "the leader does not know it" as soon as the recomputation had ended.
- **Cause.** The recomputation had another plan hash, so the waiting relay's blob id no longer existed.
- **Fix.** The leader keeps the replaced record for 10 minutes, and names the new packs that overlap the old slice. The relay looks for the chunk in
  those. A redirect to the coordinator was rejected, because clients drop their token on a redirect to another host.
- **Cost.** After an election in that time, and for a whole pack, the answer is still 503.
- **Tests.** `ResultDownloadTest.readsAChunkFromThePacksThatHaveReplacedALostOne` and
  `SliceRecoveryTest.readerOfAnEarlierPlanLosesNoSliceOfTheNewOne`.
- **Case.** operator/11 passes.

## Retest

An independent tester (a model): On 665d2ec, half the slices of a result of the last release were deleted at the upgrade. All 108 chunks were then read over HTTP with their old bytes.
