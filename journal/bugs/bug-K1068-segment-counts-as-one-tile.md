# K1068: a segment counted as one tile

- **Found by** the project's own review of its code and documents.
- **How it showed.** With all storage nodes paused, 600 tiles in two segments counted as 2 unavailable tiles.
- **Cause.** `ReplicaCensus` counts files, by replica set. A tile can be in several segments, so no sum by replica set gives the tiles.
- **Fix.** `DefectiveTileCounter` visits the defective files when the status or the metrics are requested, and counts distinct versions: 600 in the same run. The refusals of a drain, a maintenance and a removal
  still count files, and now say "tiles or segments"; the page says "files" of a node.
- **Cost.** Nothing while no file is defective. Otherwise a pass, in steps of 50,000 tiles. If that takes over 0.25 s, requests get the previous count, or at first that of the files, and passes take a fifth of the time.
  That was not measured on a large catalog.
- **Tests.** `HttpApiTest.defectsOfASegmentCountItsTiles`.
