# K837: concurrent footprint queries exhausted the compute nodes' heaps

- **Found by** an independent tester (a model).
- **How it showed.** 24 users asked for 48 weighted means each, with footprints. Both compute nodes exited with `OutOfMemoryError`.
- **Cause.** A scanner's estimate omitted the footprints' second set of registers, and their four batches with an array per input.
- **Fix.** `ScanMemory.estimateScannerBytes` includes them, for the task pool and for the query's reservation.
- **Cost.** Fewer such queries share one scan.
- **Tests.** `ScanMemoryTest.estimateCoversTheBuffersOfFootprints`.
