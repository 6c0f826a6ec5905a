# K703: the footprints of a projected raster are not its pixels

- **Found by** an independent tester (a model); case `answers/04`.
- **How it showed.** On the cells of the global 36 km EASE-Grid 2.0, 4,649 missing pixels got a neighbour's value, and `coverage` fell to 0.89.
- **Cause.** Corners were means of neighbouring centres on the sphere, although the file's map gives them exactly.
- **Fix.** `PixelCorners` projects the lattice of pixel edges, for a GeoTIFF and for a CF grid with evenly spaced axes. A file that also states latitudes and longitudes gets these corners only if
  the two agree to 1e-4°. A pixel with a corner off the Earth keeps the estimate, so that the limb of a geostationary image stays covered.
- **Cost.** 32 more bytes of heap per reading during ingest. Such a file now gives another tile, so stored ones need `--replace`.
- **Limit.** A tile has four corners per reading and no map, so long sides stay great circles.
- **Tests.** `test_projected_geotiff`, `test_projected_netcdf`, `test_stated_positions_override_the_grid_mapping`.
