# Queries and recomputations failed although their tiles had other files

- **Found by.** An independent tester (a model) for a download after a restore; the known issues had it for a query.
- **Symptom.** `data_unavailable` after 28 s, with empty tile ids, while a new query succeeded.
- **Cause.** A driver kept the layout of its start, whose files an adoption or a rebuild had replaced.
- **Fix.** If a driver of an ended layout fails with `conflict`, `data_unavailable` or `corrupt_data`, or stalls for 3 s, the leader replaces it with one of the present layout. The record keeps its earlier layout, which stays a valid bound for releases.
- **Cost.** The query's finished slices are computed again, except in a recomputation.
- **Test.** `TileMoveTest.*InAnEndedLayoutContinuesInThePresentOne`, `scenarios/lose_segments_under_queries`.
