# K1242: a preview failed after 30 s although its node was working

- **Found by** a tester (a model), by reading; it remained from [K1065](bug-K1065-preview-reads-sequentially.md).
- **How it showed.** With a fake node that answered after 45 s, the request got 504. A preview reads up to 256 MiB, and waits for the recomputation of lost slices.
- **Cause.** The leader's call had a fixed timeout of 30 s.
- **Fix.** The leader waits while the node answers pings; the last node that it can try has 30 s for each. The node already times each of its reads, and moves to another copy. The web page waits as long.
- **Limit.** 110 s in all, because a follower forwards a request for 120 s. No limit would need a streamed reply or a job to poll.
- **Cost.** A preview of a lost slice fails later if the recomputation does not end.
- **Test.** `HttpApiTest.previewWaitsForANodeThatAnswersPings`.
