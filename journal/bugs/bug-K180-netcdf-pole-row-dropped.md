# K180: A NetCDF row just beyond the pole is not selected (no bug)

- **Found by.** An independent tester (a model).
- **How it showed.** A row at the latitude -90.00000000000003 had no positions.
- **Cause.** The contract states that a reading whose latitude is outside [-90, 90] is never selected, and that ingest reports how many
  there were; it did. A GeoTIFF's latitudes are Kelvin's own arithmetic, and are clamped; a NetCDF file's are stored values.
- **Rerun.** The tester's script, which expects the row, still exits 1.
