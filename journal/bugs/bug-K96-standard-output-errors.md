# K96: a failed write to standard output exits 0

- **Found by** an independent tester (a model); case `outputs/02`.
- **How it showed.** `kelvin user add NAME > /dev/full` exited 0, and the token was lost.
- **Cause.** `PrintStream` discards its exceptions, and nothing called `checkError`.
- **Fix.** After any command, such a failure gives status 1 and a message on standard error that says whether the command itself succeeded.
- **Cost.** A reader that closes the pipe early, such as `head`, causes status 1 too.
- **Tests.** `MainTest.failedWriteToStandardOutputIsAFailure`.
- **Rerun.** `outputs/02` exits 0.

## Retest

An independent tester (a model): On 4232225, `user add` and `ingest` with a full standard output exited 1 with a message.
