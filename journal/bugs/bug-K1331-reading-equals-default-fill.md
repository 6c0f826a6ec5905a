# K1331: A reading that equals NetCDF's default fill value is missing (open)

- **Found by.** A tester (a model), with [K1330](bug-K1330-default-fill-in-plain-hdf5.md).
- **How it shows.** xarray writes a uint16 variable without `_FillValue`, and its saturated 65535 is missing. So it is in plain HDF5 without a range.
- **Why it is open.** The NetCDF library pads unwritten elements with that value, and netCDF4-python stores masked ones as it. Such a file has the bytes of
  one with a saturated count, whatever its `valid_range`; netCDF4-python masks the value in both. A plain HDF5 file with saturated counts likewise has the bytes
  of a product with an undeclared fill value.
- **Options.** Keeping the value makes fill values readings, which distorts a mean more. A refusal would hit every ordinary NetCDF file that relies on the default.
  `--valid-range NAME=0:65535` is also how a stale range is disabled, and `--fill nan` removes saved fill values, so neither states that a NetCDF variable has no padding.
  A new option could; none exists.
- **Workaround.** In NetCDF, another `_FillValue`, or `_Unsigned = "true"` on an unsigned type. In plain HDF5, `--valid-range`.
- **Test.** `test_default_fill_values.py::test_saturated_count_in_netcdf_is_a_reading`, an expected failure.
