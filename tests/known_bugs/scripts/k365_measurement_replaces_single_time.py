"""K365: a measurement that is declared as a time, and spans less than two days, replaces a single time."""

import sys

import numpy as np
import xarray as xr
from inspection import inspect_input

DIMENSIONS = ("y", "x")
TIME_ATTRIBUTES = {"units": "hours since 2020-01-01", "standard_name": "time"}

xr.Dataset(
    {"ice": (DIMENSIONS, np.ones((2, 2))), "thaw": (DIMENSIONS, [[1, 2], [3, 4]], TIME_ATTRIBUTES)},
    {
        "lat": (DIMENSIONS, [[70.0, 70.1], [71, 71.1]]),
        "lon": (DIMENSIONS, [[10.0, 11], [10.1, 11.1]]),
        "time": ((), 0.0, TIME_ATTRIBUTES),
    },
).to_netcdf("input.nc")

sys.exit(not inspect_input("--time")["time"].startswith("/time"))
