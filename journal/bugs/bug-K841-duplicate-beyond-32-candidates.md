# K841: a duplicate beyond 32 candidates was accepted

- **Found by** the project's own review of its code and documents.
- **How it showed.** A file that contains every reading of a live tile was refused if that tile was alone, and accepted without a warning beside 40 tiles with more similar bounds.
  Those readings then counted twice.
- **Cause.** `CandidateSearch` selected at most 32 of the tiles that merely overlap.
- **Fix.** Beyond those 32, every tile is read unless [a sketch](../screening-candidates.md#which-tiles-are-read) excludes it. A small overlap among many tiles, and a tile beyond 1,024
  that no sketch decides, [can still be missed](../screening-candidates.md#what-remains).
- **Tests.** `CandidateSearchTest` and `ReadingSketchTest`. `benchmarks/overlapping_ingest.py` requires a conflict for a part of one among 2,000 tracks.
