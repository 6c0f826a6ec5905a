# A variable subset of a Sentinel-5P swath was stored at midnight

- **Found by** a tester (a model). `ncks -v` drops `delta_time` and keeps `time(time=1)`, the reference midnight. The file was acknowledged 11 hours
  before its stated coverage.
- **Cause.** `TimeAlternatives.isStartRival` exempted every coordinate variable, to suit daily grids.
- **Fix.** Outside grids, a midnight without bounds has the start as an alternative if the coverage excludes it and is shorter than 6 hours, or has no end.
  The file is refused with `--time /time` and `--time @start`. The same holds for concatenated swaths, and for an orbit whose coverage starts on the next day.
  Dropping the exemption altogether would have refused daily curvilinear grids and station files whose coverage starts at their first observation.
- **Cost.** Such a daily file with a short coverage, or with a later start and no end, needs `--time time`.
- **Limit.** xarray's copy of the group `PRODUCT` has no global attributes. [K1345](bug-K1345-tropomi-copy-at-midnight.md) covers it.
- **Test.** The cases of `layout-cases.jsonl` with the date 2019-03-11, in `LayoutCasesTest`.
