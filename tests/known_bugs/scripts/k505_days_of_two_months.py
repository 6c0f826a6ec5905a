"""K505: days of the month after a start on 1 January are read as days of the year."""

import sys

import xarray as xr
from inspection import inspect_input

xr.Dataset(
    {"o3": ("n", [1.0, 2, 3, 4]), "year": ("n", [2020] * 4), "day": ("n", [1, 31, 1, 8])},
    attrs={"time_coverage_start": "2020-01-01T00:00:00Z"},
).assign_coords(lat=("n", [70.0, 71, 72, 73]), lon=("n", [10.0, 11, 12, 14])).to_netcdf("input.nc")

inspect_input("--time")
sys.exit(1)  # The file is ambiguous, so only a refusal is correct.
