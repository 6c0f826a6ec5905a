"""Values that float64 rounding would put in another cell, bin or bit."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import kelvin


def ingest_points(client: kelvin.Client, directory: Path, lat: Any, lon: Any, values: Any) -> dict[str, Any]:
    """Ingest the readings as a new dataset, and return the start of a query on it."""
    path = directory / "points.nc"
    coordinates = {"lat": ("point", lat), "lon": ("point", lon), "time": np.datetime64("2026-01-01", "ns")}
    xr.Dataset({"level": ("point", values)}, coordinates).to_netcdf(path)
    client.ingest(directory.name, path)
    return {"dataset": directory.name, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}


@pytest.mark.parametrize("bbox", [[5, 45, 6, 46], [5, 45, 5.8, 45.8], [-180, -90, 180, 90]])
def test_decimal_coordinates_fill_each_cell_once(cluster_directory: Path, tmp_path: Path, bbox: list[float]) -> None:
    client = kelvin.connect(cluster_directory)
    lon, lat = np.meshgrid(np.arange(50, 60) / 10, np.arange(450, 460) / 10)
    query = ingest_points(client, tmp_path, lat.ravel(), lon.ravel(), np.ones(100))
    result = client.query(query | {"bbox": bbox, "grid": {"resolution": 0.1}, "aggregates": {"total": {"op": "count"}}})
    np.testing.assert_array_equal(result.total.sel(lat=slice(45, 45.8), lon=slice(5, 5.8)), np.ones((8, 8)))


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_value_on_a_bin_edge_is_in_the_upper_bin(cluster_directory: Path, tmp_path: Path, dtype: str) -> None:
    client = kelvin.connect(cluster_directory)
    values = np.array([0, 0, 0, 0.125], dtype)
    query = ingest_points(client, tmp_path, np.full(4, 10.5), [20.2, 20.4, 20.6, 20.8], values)
    histogram = {"op": "histogram", "value": "level", "range": [-0.2, 0.65], "bins": 17}
    result = client.query(query | {"aggregates": {"counts": histogram}})
    np.testing.assert_array_equal(result.counts[0, 0], np.histogram(values.astype("f8"), 17, (-0.2, 0.65))[0])


def test_bit_test_of_rounded_flags_is_invalid(cluster_directory: Path, tmp_path: Path) -> None:
    client = kelvin.connect(cluster_directory)
    flags = np.arange(4, dtype="u8") | np.uint64(1 << 60)
    query = ingest_points(client, tmp_path, np.full(4, 10.5), [20.2, 20.4, 20.6, 20.8], flags)
    query |= {"aggregates": {"total": {"op": "count"}}}
    assert client.query(query | {"where": "level > 1"}).total.item() == 4
    with pytest.raises(kelvin.KelvinError, match=r'variable "level".*2\^53') as failure:
        client.query(query | {"where": "level & 1 == 1"})
    assert failure.value.code == "invalid_query"
