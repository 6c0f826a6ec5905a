# K415: an interrupted replacement of a coordinator undid a later change

- **Found by** an independent tester (a model), on 835affc9, in the retest of [K390](bug-K390-cancelled-removal-retried.md).
- **How it showed.** `set-coordinators A B D` waited for D and was interrupted. The leader A was paused, and `set-coordinators A B C` exited 0. When A resumed, C was removed.
- **Cause.** `Forwarder` repeated a request on the next leader although its client had left.
- **Fix.** It checks the client's connection before each attempt, for every kind of request.
- **Failed attempts.** None.
- **Cost.** None. A change that a leader has begun is not cancelled by the interrupt.
- **Tests.** `HttpApiTest.abandonedRequestIsNotSentToTheNextLeader`, `HttpServerTest.emptyBodyOfAClosedConnectionCannotBeRead`.

## Retest

An independent tester (a model): On 8b9869ab, the script passed. By the code, the request is still repeated if the client's close cannot reach the coordinator; that was not tried.
