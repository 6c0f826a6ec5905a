"""A numeric scalar processing_time replaces the readings' text variable named time."""

import json
import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"bt": ("n", [1.0, 1, 1])}, {"lat": ("n", [10.0, 11, 12]), "lon": ("n", [20.0, 21, 22])})
dataset = dataset.assign_coords(time=("n", [f"2020-01-01T15:0{minute}:00Z" for minute in range(3)]))
dataset["processing_time"] = ((), 9000.0, {"units": "hours since 2020-01-01"})
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--time" in result.stdout + result.stderr else 2)
sys.exit("processing_time" in json.loads(result.stdout)["time"])
