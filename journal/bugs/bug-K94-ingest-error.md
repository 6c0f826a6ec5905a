# K94: `IngestError` hides a killed ingest, and cannot be unpickled

- **Found by** an independent tester (a model); case `outputs/03`.
- **How it showed.** With about 70 of 3,000 files saved, the error equalled that of a complete run. In a process pool it became
  `BrokenProcessPool`.
- **Cause.** Failed files were raised before the exit status was examined. The exception's `args` lacked its constructor's arguments.
- **Fix.** A status that a complete run cannot have, or a crash report on standard output, gives a plain `KelvinError` with the counts.
  `IngestError` has `__reduce__`. Warnings are now issued when a file fails too.
- **Cost.** None.
- **Tests.** `python/tests/test_ingest_errors.py`.
- **Rerun.** `outputs/03` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; it passed.
