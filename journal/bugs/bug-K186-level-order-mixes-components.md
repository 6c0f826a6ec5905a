# K186: files with other levels, or another order of them, share `t_0` and `t_1`

- **Found by** an independent tester (a model).
- **How it showed.** With `level = [500, 850]` on one day and `[850, 500]` on the next, `t_0` mixed both levels, without a message.
- **Cause.** Components were named by index, and their coordinate values were not recorded.
- **Fix.** A component's source has its coordinate values, as in `t[500]`, so the rules of [K154](bug-K154-name-denotes-two-groups.md) apply: a known level
  gets its name in the dataset, and an unknown one is a conflict if its name is taken.
- **Rejected.** A new name for each unknown level: a coordinate that drifts between files would scatter one variable over many names.
- **Cost.** Such a drift beyond four digits needs `--assume-same-groups`. Tiles of earlier releases record no levels, so the first later tile or [repeated upload](bug-K230-rerun-misses-level-order.md) decides;
  a rerun over a file in another order is then a conflict, which `--replace` corrects. For the bands of a GeoTIFF, see [K287](bug-K287-geotiff-level-order.md).
- **Test.** `test_component_denotes_one_level_in_all_tiles`.

## Retest

An independent tester (a model): On c430205, the retest led to [K190](bug-K190-auxiliary-level-coordinate.md).
