# K1356: the rounding of a contiguous axis was read as gaps

- **Found by** an independent tester (a model). The fix of [K1321](bug-K1321-footprints-beside-grid-gap.md) had caused it.
- **How it showed.** Footprints covered only a part of a grid of 1/60 degree with two decimals, or of 2 m pixels in float32.
- **Cause.** Such an axis has steps of one and two units of its rounding, and `AxisGaps` took each double step for a gap.
- **Fix.** An axis with three or more double steps is not regular, so it gets midpoints, as in 0.6.0.
- **Rejected.** A minimum share of double steps. A spacing of 1.05 units has only 5%.
- **Cost.** Three single dropped columns are covered by their neighbours' footprints, as in 0.6.0.
- **Test.** `GridFootprintsTest.roundedAxisHasNoGaps` fails without the fix.
