# K229: a lost inventory request fails a query whose tile has recovered (open)

- **Found by** the simulation: seed 73524 on bdb5c62f.
- **How it shows.** One replica's disk is wiped, and the other's fails for 376 ms. That node verifies its copy again and reports it, but a partition
  drops the leader's request for its inventory. The query fails with `data_unavailable` at 35 s, and the replica is recorded at 41 s. No tile is lost.
- **Cause.** The request times out after 30 s, as long as a query waits for a tile. `Inventory` replaces a stalled listing only if it is requested again.
- **Fix.** None has been tried. Resending a requested listing once after `STALL_MILLIS` would cover this seed.
- **Test.** `SimulationTest#promises*` with `-Dkelvin.first_seed=73524 -Dkelvin.seed_count=1`, on that commit. CI has no test of it.
