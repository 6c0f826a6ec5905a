# K920: a few repeated readings are missed among many overlapping tiles

- **Found by** a test of the fix of [K840](bug-K840-shared-readings-count-twice.md).
- **How it shows.** A dataset has 60 files of 2,000 random points in one box and day. Of 10 further files that each repeat one of their readings, 4 are accepted without a warning. Those readings count twice.
- **Cause.** The comparison of two tiles is exact, but `CandidateSearch` bounds the tiles that are read. Tiles that only touch an upload, as at a midnight or in a margin, are read. These are not:

  | Tiles | Limit |
  |---|---|
  | Overlap over half of the smaller box and period, and have a disjoint sketch, as tiles of similar size can if they share under about 5% of their readings | The 32 most similar |
  | Are other forecasts, or overlap by as much and have another scalar coordinate | The 4 most similar |
  | Any others | 1,024 |

- **Fix.** Every tile beyond those limits is [screened](../reading-index.md) against an index of all its readings on a compute node, from feature level 7.
- **Cost.** Disk space and page cache on that node; 2,000 overlapping tracks take as long as before.
- **Tests.** `ScreenedSearchTest` and `TileScreeningTest`. On real processes, the case above gave 6 conflicts of 10 before and 10 now, and `dataset check` listed 5 and 10.
