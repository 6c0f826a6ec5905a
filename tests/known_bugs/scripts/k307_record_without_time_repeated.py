"""K307: with --lat, a scalar record without a time of its own is repeated at each time of a track."""

import sys

import xarray as xr
from inspection import inspect_input

dataset = xr.Dataset({"ssh": 1.0, "gain": ("time", [1.0, 1, 1])}, {"lat": 11.0, "lon": 21.0})
dataset = dataset.assign_coords(
    sc_lat=("time", [0.0, 1, 2]),
    sc_lon=("time", [0.0, 1, 2]),
    time=("time", [3.0, 4, 5], {"units": "seconds since 2020-01-01"}),
)
dataset.to_netcdf("input.nc")

sys.exit(inspect_input("--variables", "--lat", "/lat", "--lon", "/lon")["reading_count"] != 1)
