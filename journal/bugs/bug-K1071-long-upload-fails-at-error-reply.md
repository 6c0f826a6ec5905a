# K1071: a long upload failed if its second fault ended in an error reply

- **Found by** a tester (a model).
- **How it showed.** A tile took 70 s to send. Its relay was restarted, and the next one was cut off from storage and answered 503 after the body. The command failed without another attempt.
- **Cause.** [K832](bug-K832-long-upload-fails-at-second-fault.md) counted an attempt's progress only if its connection failed.
- **Fix.** A body that advanced for 1.5 s starts the retry timeout again after an error reply too.
- **Cost.** A slow upload that is always refused as `unavailable` is sent at least 11 times.
- **Tests.** `SlowUploadTest.errorReplyAfterASlowBodyStartsTheRetryTimeoutAgain`. The tester's script passes.
