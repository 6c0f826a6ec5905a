"""K456: a swath's time of day with a missing value is ignored beside a single time at midnight."""

import json
import math
import subprocess
import sys

import xarray as xr

DIMENSIONS = ("line", "pixel")

xr.Dataset(
    {
        "tb": (DIMENSIONS, [[1.0, 2], [3, math.nan]]),
        "hour_utc": (DIMENSIONS, [[10.0, 10], [10.5, math.nan]], {"units": "hours"}),
    },
    {
        "lat": (DIMENSIONS, [[70.0, 70.1], [71, 71.1]]),
        "lon": (DIMENSIONS, [[10.0, 11], [10.1, 11.1]]),
        "time": ((), 0, {"units": "days since 2020-01-01"}),
    },
).to_netcdf("input.nc")

result = subprocess.run([sys.argv[1], "inspect", "--json", "input.nc"], capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--time" in result.stdout + result.stderr else 2)
sys.exit("/hour_utc" not in json.loads(result.stdout)["time"])
