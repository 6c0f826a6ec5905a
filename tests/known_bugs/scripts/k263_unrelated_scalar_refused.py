"""A scalar time zone, utc_offset, causes the refusal of a file with a start attribute."""

import subprocess
import sys

import xarray as xr

dataset = xr.Dataset({"bt": ("n", [1.0, 1, 1])}, {"lat": ("n", [10.0, 11, 12]), "lon": ("n", [20.0, 21, 22])})
dataset.attrs["time_coverage_start"] = "2020-01-01T00:00:00Z"
dataset["utc_offset"] = ((), -5, {"units": "hours", "long_name": "local time zone"})
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(1 if "--time" in result.stdout + result.stderr else 2)
