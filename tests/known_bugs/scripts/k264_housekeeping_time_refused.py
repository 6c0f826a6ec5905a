"""A housekeeping time causes a refusal although calendar fields and a listed text agree on the time."""

import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"bt": ("n", [1.0, 1, 1])}, {"lat": ("n", [10.0, 11, 12]), "lon": ("n", [20.0, 21, 22])})
dataset = dataset.assign(year=2020, month=1, day=1, hour=15, minute=5).assign_coords(time_utc="2020-01-01T15:05:00Z")
dataset["att_time"] = ("a", [1.0, 2], {"units": "hours since 2020-01-01"})
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(1 if "--time" in result.stdout + result.stderr else 2)
