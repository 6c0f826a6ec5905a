# K91: Three kinds of GeoTIFF differed from GDAL

- **Found by.** An independent tester (a model).
- **Symptom.** Pixels beyond the antipode had positions, explicit axes were ignored (4,994 m), and a negative ScaleY mirrored the image.
- **Cause.** The inverse had no range check, a datum code outranked the axes, and GDAL departs from the standard.
- **Fix.** Far positions must project back to their pixel; explicit axes win; a negative ScaleY is refused. On global rasters in 9
  projections no pixel is lost, and only the cylindrical one, which wraps on purpose, has more than PROJ.
- **Cost.** The refusal.
- **Tests.** `MapEdgeTest`, `GeoKeysTest`.
- **Case.** outputs/05 passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
