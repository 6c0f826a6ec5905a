"""Copies of a file with float32 coordinates and the readings in another order."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import kelvin

Reordering = Callable[[xr.Dataset], xr.Dataset]
REVERSED = slice(None, None, -1)
TIME = np.datetime64("2026-01-01", "ns")


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def create_grid(west: float = -130, step: float = 0.01) -> xr.Dataset:
    coordinates = {"lat": 30 + (np.arange(7) + 0.5) * step, "lon": west + (np.arange(3600) + 0.5) * step, "time": TIME}
    return xr.Dataset({"rain": (("lat", "lon"), np.ones((7, 3600)))}, coordinates)


def create_swath() -> xr.Dataset:
    rows, columns = np.mgrid[:40, :30]
    lat, lon = 1 + 0.01 * rows + 0.001 * columns, -100 + 0.01 * columns + 0.0013 * rows
    dimensions = ("y", "x")
    return xr.Dataset({"rain": (dimensions, rows)}, {"lat": (dimensions, lat), "lon": (dimensions, lon), "time": TIME})


def write_copies(original: xr.Dataset, reorder: Reordering, directory: Path) -> list[Path]:
    paths = [directory / "original.nc", directory / "copy.nc"]
    original.to_netcdf(paths[0])
    reorder(original).to_netcdf(paths[1], encoding={name: {"dtype": "float32"} for name in ("lat", "lon")})
    return paths


def reverse_rows(grid: xr.Dataset) -> xr.Dataset:
    return grid.isel(lat=REVERSED)


def center_longitudes(grid: xr.Dataset) -> xr.Dataset:
    return grid.assign_coords(lon=(grid.lon + 180) % 360 - 180).sortby("lon")


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(
    ("original", "reorder"),
    [
        (create_grid(), reverse_rows),
        (create_grid(), lambda grid: grid.isel(lon=REVERSED).transpose()),
        (create_grid(0.0123, 0.09999), center_longitudes),
        (create_grid(0.0123, 0.09999).isel(lat=REVERSED, lon=REVERSED), center_longitudes),
        (create_swath(), lambda swath: swath.isel(y=REVERSED, x=REVERSED)),
        (create_swath(), lambda swath: swath.isel(y=REVERSED).transpose()),
    ],
)
def test_reordered_float32_copy_is_a_conflict(
    client: kelvin.Client, tmp_path: Path, original: xr.Dataset, reorder: Reordering, direction: int
) -> None:
    first, second = write_copies(original, reorder, tmp_path)[::direction]
    client.ingest(tmp_path.name, first)
    with pytest.raises(kelvin.IngestError, match="nearly the same positions"):
        client.ingest(tmp_path.name, second, replace=True)


def test_one_of_two_concurrent_copies_commits(client: kelvin.Client, tmp_path: Path) -> None:
    with pytest.raises(kelvin.IngestError, match="nearly the same positions") as error:
        client.ingest(tmp_path.name, write_copies(create_grid(), reverse_rows, tmp_path))
    assert len(error.value.acknowledgements) == 1


def test_kept_copy_allows_rerun_and_replacement(client: kelvin.Client, tmp_path: Path) -> None:
    paths = write_copies(create_grid(), reverse_rows, tmp_path)
    client.ingest(tmp_path.name, paths[0])
    acknowledgements = client.ingest(tmp_path.name, paths[1], keep_both=True)
    assert client.ingest(tmp_path.name, paths[1]) == acknowledgements
    client.ingest(tmp_path.name, write_copies(create_grid() * 2, reverse_rows, tmp_path), replace=True)


def test_reordered_copy_replaces_tile_with_its_id(client: kelvin.Client, tmp_path: Path) -> None:
    original, copy = write_copies(create_grid(), reverse_rows, tmp_path)
    [first] = client.ingest(tmp_path.name, original)
    [second] = client.ingest(tmp_path.name, copy.replace(original), replace=True)
    assert second.version > first.version


@pytest.mark.parametrize(
    "change",
    [
        lambda grid: grid.assign_coords(height=100.0),
        lambda grid: grid.assign_coords(time=TIME + np.timedelta64(1, "h")),
        lambda grid: grid.assign_coords(lon=grid.lon + 0.005),
    ],
)
def test_reordered_grid_of_other_readings_is_accepted(
    client: kelvin.Client, tmp_path: Path, change: Reordering
) -> None:
    original = create_grid().assign_coords(height=10.0)
    paths = write_copies(original, lambda grid: change(reverse_rows(grid)), tmp_path)
    assert len(client.ingest(tmp_path.name, paths)) == 2


def test_sorted_float32_copy_of_points_is_a_conflict(client: kelvin.Client, tmp_path: Path) -> None:
    lat, lon = np.random.default_rng(0).uniform(-80, -70, (2, 500))
    points = xr.Dataset({"rain": ("n", np.ones(500))}, {"lat": ("n", lat), "lon": ("n", lon), "time": TIME})
    original, copy = write_copies(points, lambda dataset: dataset.sortby("lat"), tmp_path)
    client.ingest(tmp_path.name, original)
    with pytest.raises(kelvin.IngestError, match="nearly the same positions"):
        client.ingest(tmp_path.name, copy)
