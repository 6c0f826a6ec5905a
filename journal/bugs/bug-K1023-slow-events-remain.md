# K1023: some events of a large catalog's leader still exceed 100 ms (open)

- **Found by** `LargeCatalogBenchmark` and `SlowEventMonitor`, on an overloaded machine.
- **How it shows.** The election takes 80 to 156 ms of CPU time, the first step of a repair 74 to 145 ms, and one event of a large deletion 145 to 148 ms. In a real cluster without its storage nodes,
  one event took 1.1 s just after a large query had started its tasks.
- **Cause.** Not established for the first three: each has bounded work, and probably runs before the JIT has compiled it. The last was in `findTile`, and probably is the many `LocateTiles` requests
  that one read barrier releases, each of which runs its first step at once.
- **Proposed fix.** Limit the first steps per event. That could slow the listings of a saturated leader, so it needs the day's benchmark.
- **Test.** `ReadQueueTest.readsOfOneEventDoNotAllRunInIt` is expected to fail.
