"""K431: a measurement that lists no pair is stored along a satellite's track with plain names."""

import json
import subprocess
import sys

import xarray as xr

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

result = subprocess.run([sys.argv[1], "inspect", "--json", "input.nc"], capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--lat" in result.stdout + result.stderr else 2)
sys.exit("/nav_lat" not in json.loads(result.stdout).values())
