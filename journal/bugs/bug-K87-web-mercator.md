# K87: Web Mercator was computed on the ellipsoid

- **Found by.** An independent tester (a model).
- **Symptom.** 21 km north at 47 N.
- **Cause.** The attributes and keys equal those of ellipsoidal Mercator; the WKT and citations were not read.
- **Fix.** They are read, and a name of Web Mercator selects the sphere.
- **Cost.** None.
- **Tests.** `GeoKeysTest`, `ProjectedFilesTest`.
- **Case.** `web_mercator_netcdf` passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
