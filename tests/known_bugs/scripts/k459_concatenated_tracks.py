"""K459: concatenated tracks keep their first date after midnight."""

import sys

import xarray as xr
from inspection import inspect_input

xr.Dataset(
    {
        "o3": ("n", [1.0, 2, 3, 4]),
        "date": ("n", [20200714, 20200714, 20200715, 20200715]),
        "hour_utc": ("n", [23.75, 0.25, 23.75, 0.25], {"units": "hours"}),
    },
    attrs={"time_coverage_start": "2020-07-14T23:45:00Z"},
).assign_coords(lat=("n", [70.0, 71, 72, 73]), lon=("n", [10.0, 11, 12, 14])).to_netcdf("input.nc")

inspect_input("--time", "--time", "hour_utc")
sys.exit(1)  # The file is ambiguous, so only a refusal is correct.
