# K832: a long upload failed at its second fault

- **Found by** an independent tester (a model).
- **How it showed.** A tile took 80 s to send. Its relay was restarted, and 65 s later the next one. The command failed at once.
- **Cause.** The retry timeout ran from the first failure, also during attempts that advanced.
- **Fix.** An attempt that advanced for 1.5 s before its connection broke or its body stalled starts the retry timeout again, up to 10 times.
- **Cost.** An upload that always breaks late fails after 11 attempts or more, instead of 2. Backups followed later ([K855](bug-K855-retry-timeout-ends-download.md)).
- **Tests.** `SlowUploadTest.attemptThatAdvancedStartsTheRetryTimeoutAgain`.
