"""K458: without a start attribute, readings after a gap at midnight are a day early."""

import sys

import xarray as xr
from inspection import inspect_input

xr.Dataset(
    {"o3": ("n", [1.0, 2, 3, 4]), "hour_utc": ("n", [22.0, 23, 1, 2], {"units": "hours"})},
    {"time": ((), 0, {"units": "days since 2020-07-14"})},
).assign_coords(lat=("n", [70.0, 71, 72, 73]), lon=("n", [10.0, 11, 12, 14])).to_netcdf("input.nc")

inspect_input("--time")
sys.exit(1)  # The file is ambiguous, so only a refusal is correct.
