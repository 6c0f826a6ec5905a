"""A raster that is queried with footprints on its own cells must give each cell its pixel and no other."""

from pathlib import Path
from typing import Any

import numpy as np
import pyproj
import pytest
import rasterio
import xarray as xr
from rasterio.transform import Affine

import kelvin

AGGREGATES = {
    "average": {"op": "mean", "value": "band_1"},
    "largest": {"op": "max", "value": "band_1"},
    "coverage": {"op": "coverage"},
    "readings": {"op": "count"},
}
SIZE = 60
EASE_METRES = 36032.220840584
RASTERS = {
    "ease_north_rows": ("EPSG:6933", -482 * EASE_METRES, (203 - SIZE) * EASE_METRES, EASE_METRES),
    "ease_south_rows": ("EPSG:6933", (482 - SIZE) * EASE_METRES, -203 * EASE_METRES, EASE_METRES),
    "utm_1_m": ("EPSG:32654", 612_000, 5_930_000, 1),
    "utm_25_cm": ("EPSG:32654", 612_000, 5_930_000, 0.25),
    "mercator": ("EPSG:3857", 0, 19_000_000 - SIZE * 100_000, 100_000),
}
"""The system, the least x and y, and the pixel's size."""


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def create_values(row_count: int = SIZE, column_count: int = SIZE) -> Any:
    values = np.random.default_rng(1).uniform(1, 2, (row_count, column_count)).astype("float32")
    return np.where(values > 1.8, np.float32("nan"), values)


def query_file(client: kelvin.Client, path: Path, area: dict[str, Any]) -> xr.Dataset:
    dataset = path.parent.name
    client.ingest(dataset, path, footprints=True, time="2026-01-01")
    return client.query({"dataset": dataset, "footprints": True, "aggregates": AGGREGATES} | area)


def assert_pixels(result: xr.Dataset, values: Any) -> None:
    np.testing.assert_array_equal(result.readings, 1)
    np.testing.assert_array_equal(result.coverage, 1)
    np.testing.assert_array_equal(result.largest, values)
    np.testing.assert_array_equal(result.average, values)


def create_area(name: str, column_count: int = SIZE) -> dict[str, Any]:
    crs, min_x, min_y, step = RASTERS[name]
    extent = [min_x, min_y, min_x + column_count * step, min_y + SIZE * step]
    return {"grid": {"crs": crs, "extent": extent, "width": column_count, "height": SIZE}}


def create_projected_file(name: str, values: Any, lat_shift: float | None) -> xr.Dataset:
    """Return a CF file with a grid mapping. Unless lat_shift is None, it also states float32 positions."""
    crs, min_x, min_y, step = RASTERS[name]
    x, y = min_x + (np.arange(values.shape[1]) + 0.5) * step, min_y + (np.arange(SIZE) + 0.5) * step
    file = xr.Dataset(
        {"band_1": (("y", "x"), values, {"grid_mapping": "crs"}), "crs": ((), 0, pyproj.CRS(crs).to_cf())},
        {
            "x": ("x", x, {"standard_name": "projection_x_coordinate", "units": "m"}),
            "y": ("y", y, {"standard_name": "projection_y_coordinate", "units": "m"}),
        },
    )
    if lat_shift is None:
        return file
    lon, lat = np.float32(pyproj.Proj(crs)(*np.meshgrid(x, y), inverse=True))
    return file.assign_coords(lat=(("y", "x"), lat + np.float32(lat_shift)), lon=(("y", "x"), lon))


@pytest.mark.parametrize(("west", "cells_per_degree"), [(140, 1200), (280, 400), (350, 3600), (10, 3600)])
@pytest.mark.parametrize("storage", ["float32", "widened", "wrapped", "two_dimensional", "packed"])
def test_rounded_coordinates(
    client: kelvin.Client, tmp_path: Path, west: int, cells_per_degree: int, storage: str
) -> None:
    offsets = (np.arange(SIZE) + 0.5) / cells_per_degree
    lat, lon = np.float32(45 + offsets), np.float32(west + offsets)
    values = create_values()
    file = xr.Dataset({"band_1": (("lat", "lon"), values)}, {"lat": lat, "lon": lon})
    if storage == "widened":
        file = file.assign_coords(lat=np.float64(lat), lon=np.float64(lon))
    elif storage == "wrapped":
        file = file.assign_coords(lon=lon - np.float32(360 * (west > 180)))
    elif storage == "two_dimensional":
        coordinates = dict(zip(("lon", "lat"), ((("y", "x"), axis) for axis in np.meshgrid(lon, lat)), strict=True))
        file = xr.Dataset({"band_1": (("y", "x"), values)}, coordinates)
    elif storage == "packed":
        file = file.assign_coords(lat=45 + offsets, lon=west + offsets)
        for name in ("lat", "lon"):
            file[name].encoding = {"dtype": "int32", "scale_factor": 1e-5, "_FillValue": -(2**31)}
    file.to_netcdf(tmp_path / "grid.nc")
    span = SIZE / cells_per_degree
    area = {"bbox": [west, 45, west + span, 45 + span], "grid": {"width": SIZE, "height": SIZE}}
    assert_pixels(query_file(client, tmp_path / "grid.nc", area), values)


def test_exact_coordinates_are_not_moved_to_a_near_edge(client: kelvin.Client, tmp_path: Path) -> None:
    offsets = (np.arange(SIZE) + 0.5) / 3600
    file = xr.Dataset({"band_1": (("lat", "lon"), create_values())}, {"lat": 45 + offsets, "lon": 280 + offsets})
    file.to_netcdf(tmp_path / "grid.nc")
    west = 280 - 0.05 / 3600
    area = {"bbox": [west, 45, west + 1 / 3600, 45 + 1 / 3600], "grid": {"width": 1, "height": 1}}
    assert query_file(client, tmp_path / "grid.nc", area).coverage.item() == pytest.approx(0.95, abs=1e-3)


@pytest.mark.parametrize("scale", [1, 0.01])
def test_coarse_integer_axes_are_exact(client: kelvin.Client, tmp_path: Path, scale: float) -> None:
    axis = np.array([0, 5, 10]) * scale
    file = xr.Dataset({"band_1": (("lat", "lon"), np.float32([[0, 100, 0]] * 3))}, {"lat": axis, "lon": axis})
    for name in ("lat", "lon") if scale != 1 else ():
        file[name].encoding = {"dtype": "int16", "scale_factor": scale, "_FillValue": -(2**15)}
    file.to_netcdf(tmp_path / "grid.nc")
    area = {"bbox": [0, 4 * scale, 10 * scale, 6 * scale], "grid": {"width": 5, "height": 1}}
    result = query_file(client, tmp_path / "grid.nc", area)
    np.testing.assert_allclose(result.average, [[0, 75, 100, 75, 0]], atol=1e-3)


@pytest.mark.parametrize("name", RASTERS)
def test_projected_geotiff(client: kelvin.Client, tmp_path: Path, name: str) -> None:
    crs, min_x, min_y, step = RASTERS[name]
    values = create_values()
    transform = Affine(step, 0, min_x, 0, -step, min_y + SIZE * step)
    with rasterio.open(tmp_path / "a.tif", "w", "GTiff", SIZE, SIZE, 1, crs, transform, "float32", np.nan) as file:
        file.write(values[None, ::-1])
    assert_pixels(query_file(client, tmp_path / "a.tif", create_area(name)), values)


@pytest.mark.parametrize("lat_shift", [None, 0])
@pytest.mark.parametrize("dimensions", [("y", "x"), ("x", "y")])
def test_projected_netcdf(
    client: kelvin.Client, tmp_path: Path, lat_shift: float | None, dimensions: tuple[str, str]
) -> None:
    values = create_values(column_count=7)
    create_projected_file("ease_north_rows", values, lat_shift).transpose(*dimensions).to_netcdf(tmp_path / "a.nc")
    assert_pixels(query_file(client, tmp_path / "a.nc", create_area("ease_north_rows", 7)), values)


def test_stated_positions_override_the_grid_mapping(client: kelvin.Client, tmp_path: Path) -> None:
    file = create_projected_file("ease_north_rows", create_values(), -10)
    file.to_netcdf(tmp_path / "a.nc")
    area = {"bbox": [-180, file.lat.max().item() + 5, 180, 90], "grid": {"width": 1, "height": 1}}
    assert query_file(client, tmp_path / "a.nc", area).readings.item() == 0
