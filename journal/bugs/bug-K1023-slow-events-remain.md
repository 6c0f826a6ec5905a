# K1023: some events of a large catalog's leader still exceed 100 ms (partly open)

- **Found by** `LargeCatalogBenchmark` and `SlowEventMonitor`, on an overloaded machine.
- **How it shows.** The election takes 80 to 156 ms of CPU time, the first step of a repair 74 to 145 ms, and one event of a large deletion 145 to 148 ms. In a real cluster without its storage nodes,
  one event took 1.1 s just after a large query had started its tasks.
- **Cause.** Not established for the first three: each has bounded work, and probably runs before the JIT has compiled it. The last was in `findTile`, and probably is the many `LocateTiles` requests
  that one read barrier releases, each of which runs its first step at once.
- **Fix of the last.** `LocateTiles` requests are queued, and an event starts at most four of them, each with a step of 256 files. The real cluster's run was not repeated, so the cause is
  still inferred. Listings arrive in an event each, and keep their immediate first step: a limit on all reads could slow those of a saturated leader.
- **Cost.** A `LocateTiles` request waits for one more event.
- **Tests.** `ReadQueueTest.readsOfOneEventDoNotAllRunInIt` and `OutageTest.requestsThatOneBarrierReleasesAreLocatedInLaterEvents`.
- **Open.** The first three. `LargeCatalogBenchmark` exits with 1 for them. They depend on CPU time and need millions of segments, so no deterministic test shows them.
