# K841: a duplicate beyond 32 candidates is accepted (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** A file that contains every reading of a live tile is refused if that tile is alone, and accepted without a warning beside 40 tiles with more similar bounds.
  Those readings then count twice. Tiles with exactly equal positions are always found. Shares are also sampled, so one near a half can be judged either way.
- **Cause.** `CandidateSearch` selects at most 32 of the tiles that merely overlap.
- **Proposed fix.** Exclude pairs by their sections and chunk bounds ([K842](bug-K842-comparisons-scan-whole-tiles.md)), and compare all that remain.
- **Test.** `KnownCatalogBugsTest.duplicateIsFoundAmongManyOverlappingTiles` is expected to fail.
