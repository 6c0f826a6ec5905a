"""K224: a list of one site gets the scalar position that another variable lists."""

import sys

import xarray as xr
from selections import create_series, uses_own_position

site = xr.DataArray([1], dims="site")
series = create_series("storm")
series["vmax"].attrs["coordinates"] = "storm_lat storm_lon"
sys.exit(not uses_own_position(series.isel(time=3, lat=site, lon=site)))
