# K819: A hedged read fails the test of a cache of zero bytes

- **Found by.** The full suite on an overloaded machine.
- **How it shows.** `test_cache_limit_of_zero_keeps_nothing` saw a `bytes_read` of 29,898 and then 27,777 for one query.
- **Cause.** The test. A read that is repeated at another replica [counts twice](../../docs/reads.md). Four undisturbed runs read 27,777 bytes each;
  with either storage node paused for 1.5 s they read 29,897 and 29,881.
- **Fix.** The test ends one of the two storage nodes before its queries, so there is no replica to hedge at. Its assertions are unchanged.
- **Rejected.** Comparing the minima of several runs. A second reader (a model) found that it no longer compares the cold run.
- **Limit.** A read is still repeated at its only replica after three peer timeouts.
