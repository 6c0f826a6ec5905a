# K1066: queue positions repeated

- **Found by** a tester (a model).
- **How it showed.** 24 percentile queries on three nodes had the positions 1, 1, 1, 2, 2, 1, 2, 3 ... 7.
- **Cause.** Each node's queue for plans, the queue for slice records and that for accumulators counted from 1. Queries beyond their user's limit shared a position.
- **Fix.** `QueueOrder` merges the queues, the last stage first. The 23 waiting queries of the same burst then had the positions 1 to 23.
- **Cost.** Above 64 active queries, one query's position can be 0.25 s old; a listing is exact. Among the queues of different nodes the order is a prediction, since either node can free memory first.
- **Tests.** `HttpApiTest.queuePositionsAreThoseOfTheCluster`, `AdmissionTest.queriesBeyondTheirUsersLimitHaveDistinctPositions`.
