# K68: a verification quarantines a copy that was just repaired

- **Found by** an independent tester (a model).
- **How it showed.** With a slow `access(2)`, one truncation led to five or six quarantines, the last of an intact file.
- **Cause.** A failed `open` followed by a successful `Files.exists` counted as corruption.
- **Fix.** An absent file is `MISSING`. Before a move, the store verifies the file again under a lock that publishing takes too.
- **Cost.** A corrupt file is read twice, and writes to its directory wait for the second read.
- **Tests.** `ReadErrorTest.verificationNeverCallsANewCopyCorrupt` and `staleVerdictDoesNotQuarantineANewCopy`.
- **Case.** clock-and-log/09 passes.

## Retest

An independent tester (a model): Only read the change, on 665d2ec, and found no hole.

Another independent tester (a model): On 8d12971 the original case passed: in four rounds no intact copy was quarantined.
