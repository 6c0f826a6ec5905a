"""Write the GeoTIFF fixtures with rasterio. Pixel i of band b (from 0) is (i * 7 + b) % 101."""

from pathlib import Path
from typing import Any

import numpy as np
import rasterio
from rasterio.transform import Affine
from rasterio.warp import transform

OUTPUT_DIRECTORY = Path(__file__).parent.parent / "resources" / "fixtures"
NORTH_UP = Affine(0.5, 0, 10, 0, -0.5, 50)
TILES = {"tiled": True, "blockxsize": 16, "blockysize": 16}

ENCODINGS: dict[str, dict[str, Any]] = {
    "plain": {"dtype": "uint8", "blockysize": 7},
    "lzw": {"dtype": "float64", "compress": "lzw"},
    "lzw_predictor": {"dtype": "int16", "compress": "lzw", "predictor": 2, "endianness": "big", **TILES},
    "deflate_float_predictor": {"dtype": "float32", "compress": "deflate", "predictor": 3, **TILES},
    "zstd_bigtiff": {"dtype": "uint32", "compress": "zstd", "predictor": 2, "bigtiff": "yes", "interleave": "band"},
    "packbits": {"dtype": "uint16", "compress": "packbits"},
    "lzma": {"dtype": "int64", "compress": "lzma"},
    "twelve_bits": {"dtype": "uint16", "nbits": 12, "compress": "deflate"},
    "lerc": {"dtype": "uint8", "compress": "lerc"},
}

# By name: the coordinate system, and the longitude and latitude of the image's corner.
PROJECTIONS = {
    "utm": ("EPSG:32660", 179.5, 52),
    "web_mercator": ("EPSG:3857", -70, -40),
    "polar": ("EPSG:3031", 100, -80),
    "ease": ("EPSG:6933", 30, 60),
    "feet": ("EPSG:2263", -74, 41),
    "sinusoidal": ("+proj=sinu +R=6371007.181", 100, 50),
    "mercator": ("+proj=merc +lat_ts=20 +datum=WGS84", 30, 60),
    "albers": ("+proj=aea +lat_1=29.5 +lat_2=45.5 +lat_0=23 +lon_0=-96 +datum=WGS84", -80, 30),
    "transverse": ("+proj=tmerc +lon_0=9 +k=0.999 +x_0=5000 +datum=WGS84", 29, 40),
    "cassini": ("EPSG:3068", 13, 52),
}


def create_image(name: str, values: Any, **options: Any) -> Any:
    count, height, width = values.shape
    options = {"crs": "EPSG:4326", "transform": NORTH_UP, "dtype": values.dtype, **options}
    target = rasterio.open(OUTPUT_DIRECTORY / f"{name}.tif", "w", "GTiff", width, height, count, **options)
    target.write(values)
    return target


def write_series(name: str, item: str, band_values: list[int]) -> None:
    """Write the metadata that gdal_translate gives the time steps of a NetCDF or GRIB file."""
    with create_image(name, np.ones((len(band_values), 1, 1), "u1")) as target:
        target.update_tags(**{"NC_GLOBAL#time_coverage_start": "2020-01-01", "time#units": "days since 2020-01-01"})
        for band, value in enumerate(band_values, 1):
            target.update_tags(band, **{item: value})


def write_projected(name: str) -> None:
    """Write an image whose bands are PROJ's latitude and longitude of each pixel."""
    system, longitude, latitude = PROJECTIONS[name]
    (x,), (y,) = transform("EPSG:4326", system, [longitude], [latitude])
    affine = Affine(30_000, 1000, x, 2000, -30_000, y)
    columns, rows = np.meshgrid(np.arange(3) + 0.5, np.arange(2) + 0.5)
    longitudes, latitudes = transform(system, "EPSG:4326", *(affine * (columns.ravel(), rows.ravel())))
    create_image(f"crs_{name}", np.reshape([latitudes, longitudes], (2, 2, 3)), crs=system, transform=affine).close()


def write_masked() -> None:
    colors = np.array([[[100, 200, 0, 7]]] * 3 + [[[255, 1, 0, 0]]], "u1")
    create_image("alpha", colors, photometric="RGB", alpha="YES").close()
    create_image("alpha_float", colors[2:].astype("f4"), alpha="PREMULTIPLIED", interleave="band").close()
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False), create_image("mask_file", colors[:2]) as target:
        target.write_mask(colors[3] > 0)
    create_image(
        "baseline", colors[:1], profile="BASELINE", crs="EPSG:32633", transform=Affine(2, 0, 499_999, 0, -2, 1)
    ).close()


def main() -> None:
    pattern = ((np.arange(20 * 35) * 7 + np.arange(2)[:, None]) % 101).reshape(2, 20, 35)
    for name, options in ENCODINGS.items():
        with create_image(f"encoding_{name}", pattern, **options) as target:
            if "tiled" in options:
                target.build_overviews([2])
    for name in PROJECTIONS:
        write_projected(name)
    write_masked()

    with create_image("point", np.ones((1, 1, 1), "u1"), transform=Affine(1, 0, 19.75, 0, -1, 11.25)) as target:
        target.update_tags(AREA_OR_POINT="Point", time_coverage_start="2026-01-02T03:04:05Z")
    values = np.array([[[-1, 0], [10, 20]]], "i2")
    with create_image("south_up", values, transform=Affine(1, 0, 179, 0, 1, -5), nodata=-1) as target:
        target.scales, target.offsets, target.units = [0.5], [100], ["K"]
    with create_image("masked", values) as target:
        target.write_mask(values[0] > 0)
    halves = np.repeat(np.array([[[7], [1]]], "u1"), 16, axis=1).repeat(16, axis=2)
    create_image("sparse", halves, nodata=7, sparse_ok=True, **TILES).close()
    create_image("pole_to_pole", np.ones((1, 1801, 1), "u1"), transform=Affine(0.1, 0, 0, 0, -0.1, 90.05)).close()
    write_series("netcdf_series", "NETCDF_DIM_time", [0, 20])
    write_series("grib_series", "GRIB_VALID_TIME", [1577836800, 1579564800])
    with create_image("date_time", values) as target:
        target.update_tags(TIFFTAG_DATETIME="2026:05:06 07:08:09")
    create_image("no_crs", values, crs=None).close()


if __name__ == "__main__":
    main()
