# K802: A packed value or position on a limit was removed

- **Found by.** An independent tester (a model), finds files/11 and files/18.
- **How it showed.** The packed 1000 with the float32 scale 0.1 was outside 0 to 100; -18000000 with the scale 1e-5 was no longitude.
- **Cause.** The rounded product was compared exactly.
- **Fix.** `Scaling.getTolerance` applies to unpacked ranges, unpacked missing values and the limits of positions. A float32 bound admits the float64 values that round to it.
- **Cost.** None.
- **Tests.** `ValidReadingsTest.keepsPackedValueOfUnpackedLimit`, `clampsPackedPositionsOnlyWithinRoundingError`.
