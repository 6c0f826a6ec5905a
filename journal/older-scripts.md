# Eight older reproduction scripts that no longer ran

**Problem.** Eight scripts for bugs of d6359ce failed in their set-up or timed out on 0.6.0. Each could be outdated, or hide a regression.

Each was run unchanged, and then with its set-up adapted, on 537a1978. Their checks stayed as they were, except for the idempotency key.

| Script | Why it stopped | Adapted | The project's test |
|---|---|---|---|
| durability/01 (K53) | **A regression.** Its second failure made half of the storage nodes absent, so repair waited 600 s | Passes unchanged since the [outage rule](outages.md) was corrected | `return_with_corrupt_files`, `UnverifiedReplicaTest` |
| durability/02, sigkill (K58) | It must kill the followers within one write, which depends on timing | Passed unchanged | `DiskFaultTest.groupRestartsAfterATornWriteOnEveryDisk` |
| clock-and-log/03 (K62) | It waits for nodes to join an empty catalog, which the fix refuses | Without that wait, all 16 files stay | `LineageTest.emptyCatalogCollectsNothingWhateverItsClock` |
| clock-and-log/04 (K59) | It fills the log to 400 bytes below a snapshot. Queries are now stored compressed, the threshold follows the heap, and a user takes more bytes | Passes with random padding, 4 GiB and smaller steps | `RaftSafetyTest.uncommittedEntriesBelowAnInstalledSnapshotAreNeverReplicated` |
| history/07 (K111) | Nodes without TLS now need `tls.between_nodes=false` beyond loopback | Passes | `ComputeScenarios.cutLinkDuringLongQuery` |
| limits/07 (K109) | A chunk is now redirected only on request, and with 302 | Passes | `ResultDownloadTest.clientThatStopsReadingBlocksNoOtherDownload` |
| clients/11 (K128) | A repeated key with another query is now a conflict, as documented | Passes when it expects that | `HttpApiTest.repeatedIdempotencyKeyReturnsTheFirstResponse`, `DatasetExtentTest` |
| ingest/cases (K130) | Two of 19 cases need the warning about a TIFF's `DateTime`, which is now a refusal | Not adapted; the other 17 pass | `InputFilesTest.printsEveryKindOfWarningAndCountsTheRest`, `test_warnings_outlive_a_failed_file` |
