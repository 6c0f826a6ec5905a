"""K221: T2, the temperature at 2 m, is skipped beside an unrelated lat2."""

import json
import subprocess
import sys

import netCDF4

with netCDF4.Dataset("input.nc", "w") as dataset:
    dataset.time_coverage_start = "2020-01-01T00:00:00Z"
    dataset.createDimension("n", 2)
    for name in ("lat", "lon", "lat2", "lon2", "T2", "pressure"):
        dataset.createVariable(name, "f8", ("n",))[:] = [1, 2]

result = subprocess.run([sys.argv[1], "inspect", "--json", "input.nc"], capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--lat" in result.stdout + result.stderr else 2)
sys.exit(all(variable["name"] != "T2" for variable in json.loads(result.stdout)["variables"]))
