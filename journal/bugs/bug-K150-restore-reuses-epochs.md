# K150: a restore beside running nodes reuses driver epochs

- **Found by** an independent tester (a model).
- **How it showed.** A restored query had two drivers of one epoch, and failed with `internal`, or stalled.
- **Cause.** Compute nodes remember the epochs that were used after the backup.
- **Fix.** The first leader after a restore gives each open query a lowest next epoch: the seconds since 2025, or, if those are implausible,
  its epoch plus a random number. 846ce79 did this in `restore`, where each host would compute another state.
- **Cost.** With a wrong clock, a second restore of one backup can pick an epoch below the first's. Running nodes then refuse that query's
  driver, and it fails or waits.
- **Tests.** `LineageTest.restoresReuseNoDriverEpoch`.
- **Rerun.** `09-restore-reuses-driver-epoch.py` passes.

## Retest

An independent tester (a model): The original case passes on 4232225, as did six restores beside running nodes under load, on three commits.
