# K1248: two of the public queries wait longer within a round (open)

- **Found by** a developer (a model), in the [alternating runs](../benchmark-history.md#the-present-engine) of `b13c865c` and `4cb9b28`.
- **How it shows.** With all 12 queries at once, queries 06 and 08 waited about twice as long. The round took 3.35 to 4.08 s instead of 3.52 to 4.38, and had the same bits.
- **Cause.** Unknown. Since the round is no slower, the [order of queries](../batch-order.md) is the first suspect; that was not tested.
- **Test.** None. It is a ratio of times between two releases on real granules, which no deterministic test shows while its cause is unknown.
