# K843: an upload was not committed while overlapping files kept arriving

- **Found by** an independent tester (a model).
- **How it showed.** Beside a feed of 5 station files a second, a global file was not committed after 5 minutes, against 62 s without the feed. The client gave no reason.
- **Cause.** Each round of comparisons ranked the candidates again, the newest first, and the rounds had no bound.
- **Fix.** The first decision [fixes the candidates](../pending-uploads.md), and later uploads compare themselves with the pending one. The client asks the relay why it waits, and prints that.
- **Tests.** `ConcurrentUploadTest`, and `SlowUploadTest.uploadInTheDuplicateCheckReportsItsReason`.
