"""K504: a scalar step of stations with a date of installation is refused."""

import xarray as xr
from inspection import inspect_input

xr.Dataset(
    {
        "o3": ("n", [1.0, 2, 3, 4]),
        "date": ("n", [19900101, 19910101, 19920101, 19930101], {"long_name": "date of installation"}),
    },
    {"time": ((), 0, {"units": "days since 2020-07-14"})},
).assign_coords(lat=("n", [70.0, 71, 72, 73]), lon=("n", [10.0, 11, 12, 14])).to_netcdf("input.nc")

inspect_input("--time /time to ignore", refusal_status=1)
