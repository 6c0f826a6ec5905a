# K1330: NetCDF's default fill value was dropped from plain HDF5 against a declared range

- **Found by.** A tester (a model).
- **How it showed.** h5py wrote uint16 counts with `valid_range = 0, 65535`. Every 65535 was missing, also with `--valid-range counts=0:65535`.
- **Cause.** `ColumnReader` made the default fill value missing whatever the container and the range.
- **Fix.** It is a reading if the dataset has no dimension scales, so that no NetCDF library created it; no attribute, `--fill` or fill value of the
  dataset declares it as missing; and the packed range includes it by a limit that the type can hold. That applies to integers of 16 and 32 bits.
  The packing changes only if the value occurs, so other tiles keep their content hashes.
- **Rejected.** Any range that includes the value: `none` and `-1e9:1e9` disable stale ranges, and would turn padding and 9.97e36 into readings.
  The dataset's fill value as the sign of NetCDF: no-fill mode sets none, and netCDF4-python still writes masked elements as the default.
  No default fill value in plain HDF5: products use an undeclared 65535 as a fill value.
- **Cost.** A plain HDF5 product that declares 65535 valid and uses it as an undeclared fill value needs `--fill`. [K1331](bug-K1331-reading-equals-default-fill.md) stays open.
- **Tests.** `python/tests/test_default_fill_values.py`, of which 6 cases failed without the fix.
