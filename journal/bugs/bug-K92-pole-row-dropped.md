# K92: A global GeoTIFF lost its row at the pole

- **Found by.** An independent tester (a model).
- **Symptom.** 1,800 of 1,801 rows had positions.
- **Cause.** Rounding put the latitude just below -90.
- **Fix.** A computed latitude within 0.001 degrees beyond a pole is clamped.
- **Cost.** None.
- **Tests.** `MapEdgeTest.keepsRowThatIsCentredOnPole`.
- **Case.** `geotiff_row_at_pole` passes.

## Retest

An independent tester (a model): On 61d18a1, the retest led to [K180](bug-K180-netcdf-pole-row-dropped.md).
