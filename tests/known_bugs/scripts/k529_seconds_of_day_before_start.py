"""K529: seconds of the day that precede the start's by under 12 hours stay on its date."""

import sys

import xarray as xr
from inspection import inspect_input

clock = ("n", [43_200.0, 82_800, 3_600, 39_600], {"units": "seconds of day", "long_name": "UTC time of day"})
positions = {"lat": ("n", [70.0, 71, 72, 73]), "lon": ("n", [10.0, 11, 12, 14])}
track = xr.Dataset({"o3": ("n", [1.0, 2, 3, 4]), "time_of_day": clock, "date": 20200714}, positions)
track.assign_attrs(time_coverage_start="2020-07-14T12:00:00Z").to_netcdf("input.nc")

inspect_input("--time")
sys.exit(1)  # The file is ambiguous, so only a refusal is correct.
