# K98: pipelined requests without any credential kill a node

- **Found by** an independent tester (a model).
- **How it showed.** About 180 connections each sent 40,000 pipelined `GET /health` and read nothing. The compute node exited with
  `OutOfMemoryError`.
- **Cause.** Backpressure stopped only the next read, and one read of 256 KiB decodes to 10,000 request objects. A limit on those alone is not
  enough: 16 KiB of the shortest headers also take hundreds of KiB, on each of 4,096 connections.
- **Fix.** A connection may queue 64 requests. Until one of its requests has a valid token or ticket, `InputMeter` also charges 32 bytes per
  unanswered byte to `UnauthenticatedConnections`, which closes the oldest connections beyond 1/16 of the heap. At the limit of 4,096, the
  oldest unauthenticated connection makes room for the new one, so idle connections no longer shut users out. The timer that drains a
  rejected body is cancelled at the close, since it kept the request.
- **Rejected.** A fixed number of unauthenticated connections: small enough for the worst case, it would close bursts of valid ones.
- **Cost.** A client that pipelines more than 64 requests loses its connection. Neither of Kelvin's clients pipelines.
- **Tests.** `ConnectionLimitsTest`.
- **Rerun.** `limits/05` passes.

## Retest

An independent tester (a model): On 4d34641, the original case passed, and neither 1,000 simultaneous new TLS connections nor 3,000 health checks on one connection were closed or refused.
