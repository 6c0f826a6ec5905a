"""One record is repeated at the time of each finer sample if the samples' pair has a platform's name."""

import json
import subprocess
import sys

import xarray as xr

attributes = {"units": "seconds since 2020-01-01", "standard_name": "time"}
dataset = xr.Dataset({"ssh": 1.0, "alt": ("s", [1.0] * 20)}, {"lat": 11.0, "lon": 21.0, "time": ((), 0.5, attributes)})
dataset = dataset.assign_coords(
    sc_lat=("s", [11.0] * 20),
    sc_lon=("s", [21.0] * 20),
    sc_time=("s", [index / 20 for index in range(20)], attributes),
)
dataset.to_netcdf("input.nc")

command = [sys.argv[1], "inspect", "--json", "input.nc", "--lat", "/lat", "--lon", "/lon", "--variables", "ssh"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--time" in result.stdout + result.stderr else 2)
sys.exit(json.loads(result.stdout)["reading_count"] != 1)
