# K171: one silent coordinator failed every backup

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** With the first endpoint paused, `cluster backup` and `enable-collection` failed after 122 s, and never tried another.
- **Cause.** Their first attempt may take 120 s, which used up the retry timeout of 60 s.
- **Fix.** A short request first finds a coordinator that responds, and the retry timeout starts at the first failure.
- **Failed attempt.** The short request at first had to succeed, which caused [K189](bug-K189-backup-of-halted-catalog.md).
- **Cost.** One more request.
- **Test.** `KelvinClientTest.slowAdminRequestBypassesASilentCoordinator`.
- **Rerun.** The tester's script passes; `enable-collection` took 3 s.

## Retest

An independent tester (a model): On c430205, the fix held; the retest led to [K189](bug-K189-backup-of-halted-catalog.md).
