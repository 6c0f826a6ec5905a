"""K502: one row of a daily projected grid with a time of day per cell is refused."""

import xarray as xr
from inspection import inspect_input

xr.Dataset(
    {
        "tb": ("n", [1.0, 2, 3, 4], {"grid_mapping": "crs"}),
        "crs": ((), 0, {"grid_mapping_name": "polar_stereographic"}),
        "hour_utc": ("n", [3, float("nan"), 4, 15], {"units": "hours"}),
    },
    {"time": ((), 0, {"units": "days since 2020-07-14"})},
).assign_coords(lat=("n", [70.0, 71, 72, 73]), lon=("n", [10.0, 11, 12, 14])).to_netcdf("input.nc")

inspect_input("--time /time to ignore", refusal_status=1)
