"""K219: a selected pixel gets the position of a site that is not the origin of the projection."""

import json
import subprocess
import sys

import netCDF4

with netCDF4.Dataset("input.nc", "w") as dataset:
    dataset.time_coverage_start = "2020-01-01T00:00:00Z"
    mapping = dataset.createVariable("crs", "i4")
    mapping.grid_mapping_name = "azimuthal_equidistant"
    mapping.latitude_of_projection_origin = 50.0
    mapping.longitude_of_projection_origin = 10.0
    for name, value in {"x": 0, "y": 200_000, "latitude": 49, "longitude": 9, "dbz": 1}.items():
        dataset.createVariable(name, "f8")[...] = value
    dataset["x"].units = dataset["y"].units = "m"
    dataset["dbz"].grid_mapping = "crs"

result = subprocess.run([sys.argv[1], "inspect", "--json", "input.nc"], capture_output=True, text=True, check=False)
print(result.stdout, result.stderr)
if result.returncode != 0:
    sys.exit(0 if "--lat" in result.stdout + result.stderr else 2)
sys.exit(json.loads(result.stdout)["lat"] == "/latitude")
