# K1060: an upload that advanced was fenced at the upload timeout

- **Found by** the project's own review of its code and documents.
- **How it showed.** An upload whose duplicate check, or the write of whose replicas, outlasted `upload_timeout_seconds` was fenced and started again, every time.
- **Cause.** The collection watermark passed a blob id a fixed time after its allocation.
- **Fix.** `UploadProgress` holds the watermark below every upload that has reported progress within that timeout, or within 10 s. The relay reports every second in the duplicate check, as before,
  and every 5 s in which its body or its writes have advanced. The state is the leader's alone: a new one first collects after 10 s, and has heard of each upload by then.
- **Cost.** One call per 5 s of a slow upload. While it runs, the files of later failed uploads are not collected. `PlaceTileResponse` has a new field, so that no report goes to a leader of 0.6.0.
- **Tests.** `ConcurrentUploadTest.duplicateCheckOutlastsTheUploadTimeoutWhileItIsRenewed`, `UploadRelayTest.uploadsOverASlowLinkAreWrittenOnceAndRenewed`. The [run at 5 Mbit/s](../saturated-storage-link.md) had an upload timeout of 5 s.
