"""A selected pixel that lists center_lat and a storm's track is stored along the track."""

import json
import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"bt": ("time", [1.0, 1, 1])}, {"center_lat": 11.0, "center_lon": 21.0})
dataset = dataset.assign_coords(
    storm_lat=("time", [0.0, 1, 2]),
    storm_lon=("time", [0.0, 1, 2]),
    time=("time", [3.0, 4, 5], {"units": "hours since 2020-01-01"}),
)
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--lat" in result.stdout + result.stderr else 2)
sys.exit(json.loads(result.stdout)["lat"] != "/center_lat")
