# K849: one coarse tile slows every footprint query of its dataset (open)

- **Found by** an independent tester (a model).
- **How it shows.** After a distant tile with pixels 500 times as large was ingested, a query had 3,600 tasks instead of 138, and took 8 times the CPU time. Its result was the same.
- **Cause.** `QuerySpecs.getRadiusDegrees` is the greatest radius of the whole dataset.
- **Proposed fix.** Use the radii of the selected tiles, and prune a chunk by its own tile's.
- **Test.** `KnownCatalogBugsTest.distantCoarseTileDoesNotWidenAFootprintQuery` is expected to fail.
