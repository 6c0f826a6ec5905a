# K107: decoders that idle threads keep exhaust the heap

- **Found by** an independent tester (a model); case `answers/06`. `tests/random_queries/run --compute-memory 8MiB` met it too.
- **How it showed.** One query of 120 bands ended every compute node of 16 cores. With budgets of 8 MiB and 11 cores, a few bursts of
  ordinary queries did the same, on d6359ce too; a heap dump had 11 of 32 MB in the arrays of `BitUnpacker`.
- **Cause.** Each thread kept a decoder per column for the life of the process, with a copy of the largest chunk that it had read. The heap
  did not grow with the number of threads.
- **Fix.** After a scan, a thread keeps at most 1.5 MiB of decoders, and idle scanners refer to none. The heap has 4 MiB for each core after the first.
- **Cost.** Up to 4 MiB of resident memory per core. A wide query allocates its decoders again for each task; the time was not measured.
- **Tests.** `ChunkReaderTest`, `MachineTest.heapOfAComputeNodeGrowsWithItsCores`.
- **Rerun.** `answers/06` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case once; no node stopped.
