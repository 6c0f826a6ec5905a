# Footprints beside a gap in a grid's axis were lost, or covered the gap

- **Found by** a tester (a model). One or two columns after a gap became points, and so were missing from `mean`. A column between two similar gaps filled both.
- **Cause.** `Adjacency.findLinks` compares a step only with its two neighbours. It also bridged a single dropped column.
- **Fix.** `AxisGaps` finds the axis's regular step, and takes its longer multiples for gaps. Taking all of them for gaps would have shrunk the cells of stretched
  axes with steps such as 1, 1, 4, 4, 4, so such sections keep their midpoints. Axes whose links do not change give the same bits.
  Corners are stored at ingest, so no kept state changes its meaning.
- **Cost.** A stretched axis with only one or two coarse steps that are whole multiples is read as having gaps, unless it has bounds.
- **Limit.** Three equal gaps in a row look like a coarse section, and three single dropped columns like [rounding](bug-K1356-rounded-axis-read-as-gaps.md). Projected rasters and 2-D coordinates with gaps keep the rule for swaths.
- **Test.** `GridFootprintsTest`.
