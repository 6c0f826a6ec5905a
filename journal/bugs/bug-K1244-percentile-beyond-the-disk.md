# K1244: a percentile whose values exceed a disk fails only while it runs (open)

- **Found by** the project's own review of its documents.
- **How it shows.** A median of 16 million readings in two cells, on one compute node of 16 MiB with a disk of 4 MiB, was accepted. It failed after 63 s, at the node's sixth eviction, as `disk_full` with the
  node and its spill directory. No process exits and no output remains, but P5 asks for a refusal.
- **Cause.** The planner knows neither the nodes' free disk space nor the number of values.
- **Rejected.** A refusal by the catalog's counts. They are upper bounds: missing values, `where` and masks can remove nearly all readings, so it would refuse queries that run today.
- **Not built.** A selection in several scans, each of which narrows the range of a cell's percentile, would need no disk.
- **Test.** `tests/known_bugs/test_percentile_disk.py`, expected to fail.
