# K223: reads of a lost slice were resent to its paused holder

- **Found by** an independent tester (a model), in the retest of [K209](bug-K209-relay-permits.md), whose fix caused it.
- **How it showed.** Of 64 reads, 16 got 503 after 115 s, although the slice had been recomputed.
- **Cause.** The servers were chosen when the request arrived, so each group of 16 resent reads waited 30 s for the paused node.
- **Fix.** They are chosen after each wait for a permit.
- **Cost.** None.
- **Test.** `HttpApiTest.readsOfALostSliceAreNotResentToItsSilentHolder`.
- **Rerun.** In the tester's script, all 64 reads gave the right bytes after 20 to 25 s.

## Retest

An independent tester (a model): On bdb5c62f, 200 reads after a pause were right within 40 s.
