# K1201: a reprocessed file counted twice among over 32 similar tiles

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** A longer revision of a track, with other positions and times, was accepted beside 40 other tracks of its instrument whose bounds were more similar.
- **Cause.** Beyond 32 tiles, the screening passed only those with a common reading, which `same_instrument` does not need.
- **Fix.** Tiles of the upload's instrument also pass if their `CoverageSummary` cannot exclude a simultaneous majority. It has a tile's occupied cells and 512 sampled readings, and is cached.
  A sequential test probes each tile's sample in the other's cells, with the bins of the real comparison, and misses a majority once in 10^8 cases. From 3 such tiles on, they are screened instead of compared.
- **Failed or rejected.** A box per period covers scattered points entirely. A margin of two bins around each reading, instead of the exact bins, passed all of 20 sets of points that share 25%.
- **Cost.** 12 KB and 4 bytes per occupied cell in the cache. Tiles that are simultaneous for over about a third of their readings are compared in full. A node of an earlier build ignores the request's new field.
- **Time.** Seconds for 50 overlapping files in three alternating runs, on 6 cores of a machine with a load of 40 to 110, with 2 compute nodes. "Before" is `bdecc713`.

  | Files | Before | After |
  |---|---|---|
  | Tracks of 43,200 readings, without an instrument | 5.6, 5.6, 4.5 | 4.1, 3.5, 4.0 |
  | Such tracks of one instrument | 50.2, 59.2, 48.9 | 6.3, 5.0, 5.2 |
  | 20,000 scattered points each, of one instrument | 48.7, 42.7, 45.1 | 3.6, 4.0, 4.5 |

  The first row's code is unchanged. While the 32 most similar tiles were still compared, 80 tracks took 71 s instead of 96 s, in one run each.
- **Tests.** `TileScreeningTest.everySimultaneousTilePasses`, `ScreenedSearchTest.reprocessingOfTheLeastSimilarTileIsAConflict`, `test_revision_of_the_least_similar_tile_of_one_instrument_is_a_conflict`.
