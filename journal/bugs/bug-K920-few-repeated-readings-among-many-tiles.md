# K920: a few repeated readings are missed among many overlapping tiles (open)

- **Found by** a test of the fix of [K840](bug-K840-shared-readings-count-twice.md).
- **How it shows.** A dataset has 60 files of 2,000 random points in one box and day. Of 10 further files that each repeat one of their readings, 4 are accepted without a warning. Those readings count twice.
- **Cause.** The comparison of two tiles is exact, but `CandidateSearch` bounds the tiles that are read. Tiles that only touch an upload, as at a midnight or in a margin, are read. These are not:

  | Tiles | Limit |
  |---|---|
  | Overlap over half of the smaller box and period, and have a disjoint sketch, as tiles of similar size can if they share under about 5% of their readings | The 32 most similar |
  | Are other forecasts, or overlap by as much and have another scalar coordinate | The 4 most similar |
  | Any others | 1,024 |

- **Why it is open.** Reading every candidate makes the ingest of n files of one region and day quadratic. A sketch that proves the absence of one common reading needs several bits per reading, on the leader.
- **Proposed fix.** Store a filter of positions and times per chunk in the tile, and merge those of a region and period into an index on the compute nodes.
- **Test.** `CandidateSearchTest.tileWithOneCommonReadingIsReadAmongManyOverlappingTiles` is expected to fail.
