"""K307: with --lat, a scalar record without a time of its own is repeated at each time of a track."""

import json
import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"ssh": 1.0, "gain": ("time", [1.0, 1, 1])}, {"lat": 11.0, "lon": 21.0})
dataset = dataset.assign_coords(
    sc_lat=("time", [0.0, 1, 2]),
    sc_lon=("time", [0.0, 1, 2]),
    time=("time", [3.0, 4, 5], {"units": "seconds since 2020-01-01"}),
)
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc", "--lat", "/lat", "--lon", "/lon"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--variables" in result.stdout + result.stderr else 2)
sys.exit(json.loads(result.stdout)["reading_count"] != 1)
