# K48: test gaps

- **Found by** an earlier independent check (a model).
- **How it shows.** Random faults lasted at most 6 s, against a client retry timeout of 60 s. Masks, clock skew and two writers of one tile had
  no independent check in CI. Tests could skip silently, and the guard against trimming during an inventory had no test.
- **Cause.** The fault tests were written for short queries, and their checker for one writer per tile.
- **Fix.** The tests below. None of them found a bug in the product.
- **Failed attempts.** A seeded run of the random injector with faults of 65 s did not draw the same faults each time, because it draws
  again when it finds no leader. CI runs a directed scenario instead.
- **Cost.** None for the product. CI runs two more scenarios.

| Gap | Test |
|---|---|
| Long faults | `exceed_timeouts` pauses the leader and a driver, and isolates a storage node, for 65 s under load. Outside CI, `random --fault-seconds` sets the durations of random faults |
| Clock skew | `skew_wall_clocks` runs the load and kills the leader five times, with coordinators up to 800 s apart and other nodes up to 800 days |
| Masks | That scenario compares two masked queries under each strategy with NumPy, with and without the loss of a compute node. The mask has a hole, an overlap, a polygon across the antimeridian and a polar cap |
| Two writers of one tile | That scenario sends 120 pairs of concurrent puts, replaces and deletes with one `base_version`. The checker orders overlapping writes by version, and rejects two commits from one base |
| Silent skips | With `CI` set, a test whose tool is missing fails |
| Trimming during an inventory | `UnverifiedReplicaTest` |

## Retest

An independent tester (a model): On 70b88443, the checker's 45 tests and `exceed_timeouts` passed, and no test was weaker. Three skips were still silent in CI. That for GDAL's NetCDF driver now fails; those for a missing Git history and for a failed set-up of an open bug's script remain.
