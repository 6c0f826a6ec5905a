"""K456: a swath's time of day with a missing value is ignored beside a single time at midnight."""

import math
import sys

import xarray as xr
from inspection import inspect_input

DIMENSIONS = ("line", "pixel")

xr.Dataset(
    {
        "tb": (DIMENSIONS, [[1.0, 2], [3, math.nan]]),
        "hour_utc": (DIMENSIONS, [[10.0, 10], [10.5, math.nan]], {"units": "hours"}),
    },
    {
        "lat": (DIMENSIONS, [[70.0, 70.1], [71, 71.1]]),
        "lon": (DIMENSIONS, [[10.0, 11], [10.1, 11.1]]),
        "time": ((), 0, {"units": "days since 2020-01-01"}),
    },
).to_netcdf("input.nc")

sys.exit("/hour_utc" not in inspect_input("--time")["time"])
