"""K244: an image with an unlisted nav_lat is skipped beside a track that another variable lists."""

import json
import subprocess
import sys

import netCDF4

with netCDF4.Dataset("input.nc", "w") as dataset:
    dataset.time_coverage_start = "2020-01-01T00:00:00Z"
    for name in "tyx":
        dataset.createDimension(name, 2)
    for name in ("nav_lat", "nav_lon", "bt"):
        dataset.createVariable(name, "f8", ("y", "x"))[:] = 1
    for name in ("storm_lat", "storm_lon", "vmax"):
        dataset.createVariable(name, "f8", ("t",))[:] = 2
    dataset["vmax"].coordinates = "storm_lat storm_lon"

result = subprocess.run([sys.argv[1], "inspect", "--json", "input.nc"], capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--lat" in result.stdout + result.stderr else 2)
sys.exit(all(variable["name"] != "bt" for variable in json.loads(result.stdout)["variables"]))
