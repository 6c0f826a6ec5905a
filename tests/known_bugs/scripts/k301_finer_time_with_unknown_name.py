"""K301: a time per pixel with an unknown name is ignored beside a time per line."""

import json
import subprocess
import sys

import xarray as xr

DIMENSIONS = ("line", "pixel")
TIME_ATTRIBUTES = {"units": "hours since 2020-01-01"}

xr.Dataset(
    {"tb": (DIMENSIONS, [[1.0, 2], [3, 4]]), "tb_time": (DIMENSIONS, [[1, 1.5], [2, 2.5]], TIME_ATTRIBUTES)},
    {
        "lat": (DIMENSIONS, [[70.0, 70.1], [71, 71.1]]),
        "lon": (DIMENSIONS, [[10.0, 11], [10.1, 11.1]]),
        "time": ("line", [1.0, 2], TIME_ATTRIBUTES),
    },
).to_netcdf("input.nc")

result = subprocess.run([sys.argv[1], "inspect", "--json", "input.nc"], capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--time" in result.stdout + result.stderr else 2)
sys.exit(not json.loads(result.stdout)["time"].startswith("/tb_time"))
