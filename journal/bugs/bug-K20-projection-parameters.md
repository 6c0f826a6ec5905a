# K20: Projection parameters were ignored or defaulted

- **Found by.** Earlier checks of public and synthetic files (by models).
- **Symptom.** Polar stereographic with a scale factor was up to 3,000 km off, one-parallel Lambert 2,800 km; WKT-only mappings were
  refused.
- **Cause.** Each format built its own PROJ string, with 0 or 1 for a missing parameter, and no WKT was read.
- **Fix.** Formats only collect stated parameters; `ProjectionMethod` says which are required. map-projections.md has the design. The first
  version rounded differently from d6359ce, which would have made each repeated ingest of a projected file a conflict; Proj4J now gets each
  parameter in the form that the file states.
- **Cost.** A missing or conflicting parameter is refused. 11 EPSG systems, written as CF, move by less than 2 m and so change their hash.
- **Tests.** `GridMappingTest`, `WktTest`, `GeoKeysTest`, `ProjectedFilesTest`, `compare_projections.py`.
- **Case.** All 30 cases and 6 files of failing-inputs pass.

## Retest

An independent tester (a model): On 6ef95f9 and 984accf, reran 25 EPSG systems as GeoTIFF, and the projected ones as CF attributes and WKT, over tiles of d6359ce. None was newly refused, and only the CF forms of EPSG 27700 and 31467 were read differently; positions were not compared with PROJ.
