"""K301: a time per pixel with an unknown name is ignored beside a time per line."""

import sys

import xarray as xr
from inspection import inspect_input

DIMENSIONS = ("line", "pixel")
TIME_ATTRIBUTES = {"units": "hours since 2020-01-01"}

xr.Dataset(
    {"tb": (DIMENSIONS, [[1.0, 2], [3, 4]]), "tb_time": (DIMENSIONS, [[1, 1.5], [2, 2.5]], TIME_ATTRIBUTES)},
    {
        "lat": (DIMENSIONS, [[70.0, 70.1], [71, 71.1]]),
        "lon": (DIMENSIONS, [[10.0, 11], [10.1, 11.1]]),
        "time": ("line", [1.0, 2], TIME_ATTRIBUTES),
    },
).to_netcdf("input.nc")

sys.exit(not inspect_input("--time")["time"].startswith("/tb_time"))
