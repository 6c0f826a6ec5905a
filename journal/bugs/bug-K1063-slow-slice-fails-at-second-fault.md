# K1063: a download of long slices failed at its second fault

- **Found by** a tester (a model), by reading.
- **How it showed.** Against scripted servers, both clients gave up although every attempt had received most of its slice.
- **Cause.** Only a whole slice counted as progress, and for a request to a coordinator nothing did, except for a backup.
- **Fix.** In each client's `Retry`, a response that breaks off after its headers starts the retry timeout again, up to 10 times between two whole slices. Python also no longer applies one timeout to the sending of a whole request; that has no test.
- **Cost.** A transfer that always breaks off fails later.
- **Tests.** `ResultDownloaderTest.transferThatBreaksOffStartsTheRetryTimeoutAgain`, `test_slice_that_breaks_off_starts_the_retry_timeout_again`.
