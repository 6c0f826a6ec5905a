# K86: Spherical transverse Mercator chose the wrong hemisphere

- **Found by.** An independent tester (a model).
- **Symptom.** 48.1 N became 48.1 S.
- **Cause.** Proj4J takes the latitude's sign from the northing, which counts from the origin.
- **Fix.** The sign comes from the footpoint latitude. The ellipsoidal series with a tiny flattening also worked, but changed the last bits
  of correct positions.
- **Cost.** None.
- **Tests.** `MapEdgeTest`, `ProjectedFilesTest`.
- **Case.** `spherical_transverse_mercator` passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
