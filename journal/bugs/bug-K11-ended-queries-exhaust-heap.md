# K11: query records exhaust the coordinators' heap

- **Found by** an earlier independent check (a model).
- **How it showed.** The records of hundreds to thousands of queries with large masks exhausted the heap of all coordinators together.
- **Cause.** A record kept its query's text for 25 hours, and nothing bounded the sum, whether the queries were queued, had a result or had
  none. Responses that clients did not read had no bound either.
- **Fix.** Records that are needed (active queries and retained results) get a quarter of the heap, beyond which new queries are refused.
  The others get an eighth, in two tiers, so that a few large texts do not displace the idempotency keys of thousands of queries. The
  limit travels in `AcceptQuery`, so every member forgets the same records, and old entries replay as before. Unread responses get an
  eighth, and the log's cache and the leader's lists of recent slices follow the heap's size. Requests that parse a long query wait for a budget.
- **Rejected.** A constant in the state machine would make members that replay an old log from different snapshots diverge. A limit in
  `Expire` acts only every 10 s. Releasing results early breaks their retention.
- **Failed attempt.** With only the bound on responses, 1,200 clients that asked for the `/metadata` of 62 masked queries still exhausted a
  leader of 256 MiB: each waiting request held its own parsed mask.
- **Cost.** An old ended query can lose its text, or be forgotten early. The limits are those of the leader's heap, so all coordinators need
  the same. [K210](bug-K210-slices-of-accepted-queries.md) bounds the slices that accepted queries add later.
- **Tests.** `QueryRecordLimitTest`, `ResponseBudgetTest`.
- **Rerun.** Coordinators of 256 MiB survive 400 cancelled queries with masks of 40,000 vertices. They refuse the 63rd retained one, and then
  survive 1,200 connections that request `/metadata` and read nothing.

## Retest

An independent tester (a model): On 70b88443, refusals worked at 128 and 256 MiB, and coordinators survived bursts of 300 reads. A burst of explanations led to K234.
