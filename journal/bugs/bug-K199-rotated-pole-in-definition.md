# K199: A rotated pole that only WKT or a PROJ string states was ignored

- **Found by.** An independent tester (a model).
- **How it showed.** Readings at 51.7 N were stored at 1 N.
- **Cause.** The check of K175 read only `grid_mapping_name`, and only for two one-dimensional axes. The check of the prime meridian also
  read only CF's attribute.
- **Fix.** Both checks read WKT and PROJ strings too. A rotated pole is also recognized by its parameters and in global attributes, and its
  axes also if they are scalars or share a dimension, unless the file has rotated axes beside them.
- **Failed attempts.** None.
- **Cost.** A file with true positions that lack the standard name `latitude`, beside a stale rotated mapping, needs `--lat`.
- **Tests.** `CoordinateChoiceTest.refusesRotatedAxesInAnyNotation`, `readsTruePositionOfPixelFromRotatedPoleGrid`,
  `refusesPrimeMeridianOfDefinition`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On ea037afc, the fix held in 14 cases.
