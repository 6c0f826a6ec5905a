# K787: `--time-from-name` missed a second time

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** `ndvi_20260301_20260105_v1.tif` was accepted with `_%Y%m%d_`.
- **Cause.** Matches did not overlap, and `*` gave only its shortest one.
- **Fix.** `NameTimePattern` tries every offset of every part between wildcards.
- **Cost.** Such names need a more specific pattern.
- **Tests.** `NameTimePatternTest`.
