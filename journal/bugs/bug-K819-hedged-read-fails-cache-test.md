# K819: A hedged read fails the test of a cache of zero bytes

- **Found by.** The full suite on an overloaded machine.
- **How it shows.** `test_cache_limit_of_zero_keeps_nothing` saw a `bytes_read` of 29,898 and then 27,777 for one query.
- **Cause.** The test. A read that is repeated at another replica [counts twice](../../docs/reads.md). Four undisturbed runs read 27,777 bytes each;
  with either storage node paused for 1.5 s they read 29,897 and 29,881.
- **Fix.** A repeat only adds bytes, so the test compares the minimum of four runs with that of three runs with `"cache": false`.
  Every run must still have no cached, reused or kept bytes.
