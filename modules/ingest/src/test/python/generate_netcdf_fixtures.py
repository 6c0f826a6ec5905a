"""Write the NetCDF fixtures with netCDF4. Element i of a pattern variable is i * 7 % 101."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from rasterio.warp import transform

OUTPUT_DIRECTORY = Path(__file__).parent.parent / "resources" / "fixtures"
TIME_UNITS = "seconds since 2026-01-01"
ROW_COUNT, COLUMN_COUNT = 9, 37

# By name: the grid mapping's attributes, the same as a PROJ string, and metres per axis unit.
GRID_MAPPINGS: dict[str, tuple[dict[str, Any], str, float]] = {
    "geostationary": (
        {"perspective_point_height": 35786023.0, "longitude_of_projection_origin": -137.0, "sweep_angle_axis": "x"},
        "+proj=geos +h=35786023 +lon_0=-137 +sweep=x +ellps=WGS84",
        35786023,
    ),
    "polar_stereographic": (
        {
            "straight_vertical_longitude_from_pole": -45.0,
            "latitude_of_projection_origin": 90.0,
            "standard_parallel": 70.0,
        },
        "+proj=stere +lat_0=90 +lon_0=-45 +lat_ts=70 +ellps=WGS84",
        1000,
    ),
    "lambert_conformal_conic": (
        {
            "longitude_of_central_meridian": 262.5,
            "latitude_of_projection_origin": 38.5,
            "standard_parallel": [25.0, 60.0],
            "earth_radius": 6371229.0,
            "false_easting": 100.0,
        },
        "+proj=lcc +lon_0=262.5 +lat_0=38.5 +lat_1=25 +lat_2=60 +R=6371229 +x_0=100000",
        1000,
    ),
}


def add_pattern(target: Any, name: str, dtype: str, **options: Any) -> None:
    values = np.arange(ROW_COUNT * COLUMN_COUNT) * 7 % 101
    target.createVariable(name, dtype, ("y", "x"), **options)[:] = values.reshape(ROW_COUNT, COLUMN_COUNT)


def create_swath(name: str, file_format: Any) -> Any:
    target = netCDF4.Dataset(OUTPUT_DIRECTORY / name, "w", format=file_format)
    target.createDimension("y", None)
    target.createDimension("x", COLUMN_COUNT)
    time = target.createVariable("time", "f8", ("y",))
    time.units = TIME_UNITS
    time[:] = np.arange(ROW_COUNT)
    for coordinate in ("lat", "lon"):
        add_pattern(target, coordinate, "f4")
    target.createVariable("first_row_only", "i2", ("y", "x"))[0] = 1
    return target


def write_filters() -> None:
    with create_swath("filters.nc", "NETCDF4") as target:
        chunking = {"chunksizes": (5, 20)}
        add_pattern(target, "deflate", "f4", compression="zlib", fletcher32=True, **chunking)
        add_pattern(target, "zstd", ">i4", compression="zstd", endian="big", **chunking)
        for dtype in ("u1", "i2", "f4", "f8"):
            add_pattern(target, f"szip_{dtype}", dtype, compression="szip", szip_coding="nn", **chunking)
        add_pattern(target, "szip_entropy", "i4", compression="szip", szip_coding="ec", **chunking)


def write_projected(method: str) -> None:
    """Write a grid without coordinates, whose variables north and east are PROJ's answer."""
    attributes, definition, unit_meters = GRID_MAPPINGS[method]
    axis = np.array([-3e6, 1e5, 2e6])
    with netCDF4.Dataset(OUTPUT_DIRECTORY / f"{method}.nc", "w", format="NETCDF3_CLASSIC") as target:
        target.time_coverage_start = "2026-01-01T00:00:00Z"
        target.createVariable("crs", "S1").setncatts({"grid_mapping_name": method, **attributes})
        for name in ("y", "x"):
            target.createDimension(name, len(axis))
            variable = target.createVariable(name, "f8", (name,))
            variable.units = "km" if unit_meters == 1000 else "rad"
            variable[:] = axis / unit_meters
        xs, ys = np.meshgrid(axis, axis)
        for name, values in zip(
            ("east", "north"), transform(definition, "EPSG:4326", xs.ravel(), ys.ravel()), strict=True
        ):
            variable = target.createVariable(name, "f8", ("y", "x"))
            variable.grid_mapping = "crs"
            variable[:] = np.reshape(values, xs.shape)


def write_oversized() -> None:
    with netCDF4.Dataset(OUTPUT_DIRECTORY / "oversized.nc", "w") as target:
        target.time_coverage_start = "2026-01-01T00:00:00Z"
        for name, length in (("lat", 30_000), ("lon", 30_000), ("level", 200)):
            target.createDimension(name, length)
            target.createVariable(name, "f4", (name,))
        target.createVariable("values", "f8", ("level", "lat", "lon"), chunksizes=(1, 100, 100))


def main() -> None:
    for version, file_format in ((1, "NETCDF3_CLASSIC"), (2, "NETCDF3_64BIT_OFFSET"), (5, "NETCDF3_64BIT_DATA")):
        with create_swath(f"classic_{version}.nc", file_format) as target:
            add_pattern(target, "bytes", "i1")
            add_pattern(target, "wide", "u8" if version == 5 else "i4")
    write_filters()
    write_oversized()
    for method in GRID_MAPPINGS:
        write_projected(method)


if __name__ == "__main__":
    main()
