# K1222: two ceilings on a coordinator's heap were outside its shares

- **Found by** a developer (a model), by reading the fix of [K1024](bug-K1024-swap-exhausts-small-heap.md). No exhaustion was observed.
- **Cause.** `BatchMemory` took a sixth of the heap, and `SketchCache` 8 MiB of any heap, beside shares that already came to 100%. That is 129% of 64 MiB.
- **Fix.** Both are shares of `CoordinatorMemory`. Batches have 32 MiB of 4 GiB, and borrow 75% of the catalog's unused bytes, up to the same sixth. The sketches have 8 MiB of 4 GiB.
- **Rejected, by arithmetic.** A fixed sixth would take 63% of the catalog's share. A fixed 32 MiB would cut every large batch, although most catalogs are nearly empty.
- **Cost.** The catalog's share falls from 1,078 to 1,038 MiB. A heap below 4 GiB keeps fewer sketches, so its leader has more tiles read.
- **Not covered.** The loan is computed when a pass starts. Ingest during that pass can use more than the remaining quarter.
- **The refusal at 16,500 tiles** in K1024's rerun is right. By the documented sizes, those tiles take 4.5 MB, and their 20,515 segments of 13 sections 10 to 12.5 MB, of a share of 17.7 MB.
  The next 1,500 tiles and their future segments need 2.2 MB. The tester's script expected 24,000 tiles by the rule of 0.6.0, which had no term for segments.
- **Tests.** `CompactionTest.fullCatalogLeavesBatchesOnlyTheirOwnShare` fails without the fix. `CoordinatorMemoryTest` checks the sums.
  `CompactionTest.segmentsCountTowardsTheCatalogsCapacity` and `CatalogCapacityTest` cover the script's bug.
