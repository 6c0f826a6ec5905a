"""A series of images beside a track, from which several scripts select pixels."""

import json
import subprocess
import sys

import numpy as np
import xarray as xr


def create_series(track_prefix: str) -> xr.Dataset:
    north, east = {"units": "degrees_north"}, {"units": "degrees_east"}
    return xr.Dataset(
        {
            "bt": (("time", "lat", "lon"), np.full((5, 3, 4), 280.0)),
            f"{track_prefix}_lat": ("time", np.arange(5.0), north),
            f"{track_prefix}_lon": ("time", np.arange(5.0), east),
            "vmax": ("time", np.full(5, 50.0)),
        },
        {
            "lat": ("lat", [10.0, 11, 12], north),
            "lon": ("lon", [20.0, 21, 22, 23], east),
            "time": ("time", 3600.0 * np.arange(5), {"units": "seconds since 2020-01-01", "standard_name": "time"}),
        },
        {"time_coverage_start": "2020-01-01T00:00:00Z"},
    )


def uses_own_position(selection: xr.Dataset) -> bool:
    selection.to_netcdf("input.nc")
    command = [sys.argv[1], "inspect", "--json", "input.nc"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    print(result.stdout, result.stderr)
    return result.returncode == 0 and json.loads(result.stdout)["lat"] == "/lat"
