# K849: one coarse tile slowed every footprint query of its dataset

- **Found by** an independent tester (a model).
- **How it showed.** After a distant tile with pixels 500 times as large was ingested, a query had 3,600 tasks instead of 138, and took 8 times the CPU time. Its result was the same.
- **Cause.** `QuerySpecs.getRadiusDegrees` was the greatest radius of the whole dataset.
- **Fix.** From level 7 on, the leader first scans the query's tiles, in steps, for the greatest radii among those that reach the grid by their own (`RadiusScan`). `AcceptQuery` has the result.
  Applying it adds the tiles that were committed since the scan, and lowers the radii in the spec. The key of a cached selection now has the radius, since two equal queries can differ in it.
- **Rejected.** Narrowing the radius while listing: a tile's value class goes when the tile ends, so two drivers of one query could get different plans.
- **Test.** `RadiusScanTest` and `HttpApiTest.footprintQueryHasTheRadiiOfTheTilesThatCanAffectIt`, of which three cases fail without the fix.
- **Cost.** One more pass over the selected rows, which ends once it has met the dataset's radii.
- **Not done.** A chunk is not pruned by its own tile's radius. A coarse tile that does reach the grid still widens the fine ones.
