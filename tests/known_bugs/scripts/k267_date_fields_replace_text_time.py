"""Date fields give midnight beside a selected step's unlisted text time."""

import json
import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"bt": ("n", [1.0, 1, 1])}, {"lat": ("n", [10.0, 11, 12]), "lon": ("n", [20.0, 21, 22])})
dataset = dataset.assign(year=2020, month=1, day=1, time_utc="2020-01-01T15:05:00Z")
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--time" in result.stdout + result.stderr else 2)
sys.exit("time_utc" not in json.loads(result.stdout)["time"])
