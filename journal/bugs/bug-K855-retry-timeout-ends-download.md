# K855: the retry timeout ends a download during a tolerated outage (open)

- **Found by** an independent tester (a model).
- **How it shows.** By the code: if no compute node is live for 60 s after a query has succeeded, `kelvin query` fails and releases the result. A backup's download fails at a second fault over 60 s after its first.
- **Cause.** `QueryRunner` releases the result after any failure, and `AdminClient.sendSlowRequest` counts attempts that advance against the retry timeout.
- **Proposed fix.** Keep an unsaved result after `unavailable`, and treat slow requests as uploads are ([K832](bug-K832-long-upload-fails-at-second-fault.md)).
- **Test.** None yet.
