# K131: GeoTIFFs with ArcGIS's keys or recent codes were refused

- **Found by.** An independent tester (a model).
- **Symptom.** EPSG:4326 with an ESRI string, and EPSG:9473, were refused.
- **Cause.** The string was not parsed, and Proj4J's table is old.
- **Fix.** The string is parsed as WKT, and `generate_epsg_supplement.py` adds the missing codes, each checked against PROJ.
- **Cost.** A resource of 79 kB.
- **Tests.** `MapEdgeTest.knowsCodeThatProj4jLacks`, `ProjectedFilesTest`.
- **Case.** `esri_flavor_geotiff` and `recent_epsg_code` pass.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
