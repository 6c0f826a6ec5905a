"""K431: a measurement that lists no pair is stored along a satellite's track with plain names."""

import sys

import xarray as xr
from inspection import inspect_input

xr.Dataset(
    {
        "bt": ("time", [1.0, 2, 3]),
        "latitude": ("time", [50.0, 51, 52]),
        "longitude": ("time", [50.0, 51, 52]),
        "nav_lat": ("time", [40.0, 41, 42]),
        "nav_lon": ("time", [40.0, 41, 42]),
    },
    {"time": ("time", [3.0, 4, 5], {"units": "seconds since 2020-01-01"})},
).to_netcdf("input.nc")

sys.exit("/nav_lat" not in inspect_input("--lat").values())
