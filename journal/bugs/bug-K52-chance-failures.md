# K52: tests that can fail by chance

- **Found by** a run of the tests of 846ce79, and by an independent tester (a model) who read the tests.
- **Cause.** The tests assumed that no election happens, that a reply comes within 1.5 s, or that a closed port stays free.
- **Fix.** `RatisLogTest` follows the leader, `KelvinClientTest` has a long attempt timeout and a bound socket, and `test_follower_names_leader` repeats
  its requests until one leader has answered all. The browser tests of K31 to K34 are new, and wait on conditions.
  `test_metrics_health_and_logs_follow_a_query` repeats its check only if the logs show that an election overlapped it.
- **Second check.** Two independent testers (models) read the changed tests, and found none weakened without reason. Two cases of `RatisLogTest` are slightly
  looser: one no longer checks the results that a deposed leader never returned, and one waits for a follower to name the leader.

## Retest

An independent tester (a model): On 70b88443, by reading, the causes are addressed, and only the two cases of `RatisLogTest` are looser.
