# K97: incomplete bodies without a valid token kill a coordinator

- **Found by** an independent tester (a model).
- **How it showed.** About 1,020 connections each sent all but the last byte of a 1 MiB body, with an invalid token. The coordinator exited
  with `OutOfMemoryError`.
- **Cause.** `Forwarder` read the whole body before the leader checked the token, and no budget counted bodies.
- **Fix.** The body is read only after the token is accepted: by the coordinator's own catalog, or else by the leader, since a follower can
  lag. At most 64 such checks run at a time, because each keeps its request. Bodies over 8 KiB of valid users share 1/32 of the heap
  (`RequestBodies`), and have 30 s to arrive, so that a slow sender cannot keep its part.
- **Rejected.** A small separate budget for the bodies of unknown tokens: a few stalled connections would fill it, and shut out a new user on a
  lagging follower. Asking the leader about every token: it adds a read barrier to each submission.
- **A bug in the first fix.** The step after the token lookup was not bound to the event loop. If the lookup had already ended, it ran on the network
  thread, and `test_replaced_and_revoked_tokens` once got 500 instead of 401. Both are now one step on the loop.
- **Cost.** One more turn of the event loop per request. A body of 1 MiB needs a link of 35 kB/s. The forwarded request has a new field.
- **Tests.** `HttpApiTest.bodyIsNotReadWithoutAValidToken` and `largeBodiesAreReadWithinABudgetAndATimeout`.
- **Rerun.** `limits/02` passes.

## Retest

An independent tester (a model): On 4d34641, the original case passed, and over TLS 600 simultaneous masked requests and 120 of nearly 1 MiB were all answered. In one of three bursts of 100 requests with a new user's token at a follower, 10 got the documented 503 for unknown tokens.
