"""sst_dtime is not added to a reference time that is a text."""

import json
import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"bt": ("n", [1.0, 1, 1])}, {"lat": ("n", [10.0, 11, 12]), "lon": ("n", [20.0, 21, 22])})
dataset = dataset.assign_coords(time="2020-01-01T00:00:00Z")
dataset["sst_dtime"] = ("n", [54000.0, 54060, 54120], {"units": "s"})
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--time" in result.stdout + result.stderr else 2)
sys.exit("sst_dtime" not in json.loads(result.stdout)["time"])
