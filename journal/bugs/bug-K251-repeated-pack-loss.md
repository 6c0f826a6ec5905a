# K251: readers stop waiting after four losses of a pack on running nodes

- **Found by** an independent tester (a model), in the retest of [K40](bug-K40-download-gives-up.md).
- **How it shows.** A result's packs are truncated on running nodes and then read, repeatedly and less than 60 s apart. From the fourth time,
  `is_recomputing` stays false, and a lazy read raises `UnavailableError` if the recomputation outlasts its retry timeout. It was shown with a timeout of 3 s.
- **Cause.** `SliceRecovery` does not learn that a recomputed pack was read, so it counts the losses as if no new pack had been readable.
- **Fix.** From a slice's second loss, the leader has the holder verify each new pack (`RecomputedPacks`). If a verified pack is lost, and its holder confirms
  that it has no intact copy, the count starts again. Packs that were never intact, or that only their holders can read, still reach the limit.
- **The clients.** One of the tester's 12 reads after crashes failed just as the recomputation ended. `ResultStore._fetch_chunk` now makes a last attempt after
  a status without `is_recomputing`. The downloaders of Java and Python had the opposite race: their status preceded the attempt that started
  the recomputation. They now request it again before they give up. Both races were shown against prepared responses.
- **Failed attempts.** None.
- **Cost.** Two reads of a repeatedly lost pack by its holder. A lazy read that fails takes one more attempt.
- **Tests.** `SliceRecoveryTest.readersWaitForASliceHoweverOftenItsIntactPackIsDamaged` and the two `readersStopWaiting` tests,
  `ResultDownloaderTest.waitsForARecomputationThatItsLastAttemptStarted`, and three in `python/tests/test_connections.py`.
- **Rerun.** A new script truncated the packs of a real cluster seven times. `is_recomputing` was true in 3 rounds before the fix, and in all 7 after it.

## Retest

An independent tester (a model): On 11c081f0, all 32 reads were exact in 13 rounds of truncated packs, six of them with crashes.
