"""Outputs with shards, and with the merged chunks of a mostly empty result, as other programs read them."""

import os
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
import xarray as xr
import zarr

import kelvin

# The readings lie in the first of two steps, and in the window of rows 300 to 700 and columns 4000 to 4400.
QUERY: dict[str, Any] = {
    "dataset": "large_outputs",
    "bbox": [-20, 2, 43, 50],
    "time": ["2026-01-01", "2026-01-03"],
    "grid": {"resolution": 0.01, "time_step": "P1D"},
    "aggregates": {
        "count": {"op": "count"},
        "total": {"op": "sum", "value": "rain"},
        "mean": {"op": "mean", "value": "rain"},
        "spread": {"op": "histogram", "value": "rain", "range": [0, 9], "bins": 3},
    },
}
WINDOW = {"lat": slice(0, 1100), "lon": slice(3500, 4700)}
READING_COUNT = 500
TOOL_DIRECTORY = Path(__file__).parents[2] / "build/readers/bin"


def run_tool(name: str, *arguments: str | Path, input_text: str = "") -> list[float]:
    """Return the numbers that a program of .ci/readers.yml prints. Its GDAL is older than that of rasterio."""
    if "CI" not in os.environ and not (TOOL_DIRECTORY / name).exists():
        pytest.skip(f"{name} is not installed")
    text = subprocess.check_output([TOOL_DIRECTORY / name, *arguments], input=input_text, text=True)
    return [float(word) for word in text.split()]


@pytest.fixture(scope="module")
def query(cluster_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> kelvin.RemoteQuery:
    random = np.random.default_rng(1)
    path = tmp_path_factory.mktemp("tiles") / "rain.nc"
    xr.Dataset(
        {"rain": ("point", random.uniform(0, 9, READING_COUNT))},
        coords={
            "lat": ("point", random.uniform(5, 9, READING_COUNT), {"units": "degrees_north"}),
            "lon": ("point", random.uniform(20, 24, READING_COUNT), {"units": "degrees_east"}),
            "time": ("point", np.full(READING_COUNT, "2026-01-01T01", "datetime64[ns]")),
        },
    ).to_netcdf(path)
    client = kelvin.connect(cluster_directory)
    client.ingest(QUERY["dataset"], path)
    return client.submit(QUERY)


@pytest.fixture(scope="module", params=[False, True], ids=["chunks", "shards"])
def output(request: pytest.FixtureRequest, query: kelvin.RemoteQuery, tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("output") / "a.zarr"
    for _ in range(2):  # the second call replaces the output only if its checksum is valid
        query.save_result(path, shards=request.param)
    assert (zarr.open_array(path / "count", mode="r").shards is not None) == request.param
    return path


@pytest.fixture(scope="module")
def expected(query: kelvin.RemoteQuery) -> xr.Dataset:
    return query.get_result(lazy=True).isel(WINDOW).load()


def test_empty_chunks_have_no_files_of_their_own(output: Path, expected: xr.Dataset) -> None:
    count = zarr.open_array(output / "count", mode="r")
    block_count = count.size // np.prod(expected["count"].encoding["chunks"])
    assert block_count > 1000
    assert len(list(output.glob("count/c.*"))) < block_count / 30


def test_xarray_reads_the_values(output: Path, expected: xr.Dataset) -> None:
    actual = xr.open_zarr(output)
    xr.testing.assert_identical(actual.isel(WINDOW).load(), expected)
    assert actual.chunks  # raises if the arrays differ in their chunks
    assert actual["count"].sum().compute() == READING_COUNT


def test_gdal_reads_the_values_and_masks_only_missing_ones(output: Path, expected: xr.Dataset) -> None:
    window = rasterio.windows.Window.from_slices(*WINDOW.values())
    for name in ("count", "total", "mean"):
        with rasterio.open(f'ZARR:"{output}":/{name}') as raster:
            actual = raster.read(window=window, masked=True).astype(float).filled(np.nan)
            np.testing.assert_array_equal(actual, expected[name])


def test_gdal_and_zarr_read_unshuffled_chunks(
    query: kelvin.RemoteQuery, cluster_directory: Path, tmp_path: Path
) -> None:
    small_query = kelvin.connect(cluster_directory).submit(QUERY | {"bbox": [20, 5, 24, 9]})
    small_query.save_result(path := tmp_path / "a.zarr")
    shuffle_flag = 1
    assert not (path / "mean/c.0.0.0").read_bytes()[2] & shuffle_flag
    with rasterio.open(f'ZARR:"{path}":/mean') as raster:
        np.testing.assert_array_equal(raster.read(), xr.open_zarr(path)["mean"])
        assert np.isfinite(raster.read()).sum() > 0.9 * READING_COUNT


def test_installed_gdal_reads_merged_chunks(query: kelvin.RemoteQuery, expected: xr.Dataset, tmp_path: Path) -> None:
    query.save_result(path := tmp_path / "a.zarr")
    counts = expected["count"][0].values
    rows, columns = np.concatenate([np.argwhere(counts), [[0, 0], [1099, 1199]]]).T
    pixels = "".join(f"{WINDOW['lon'].start + column} {row}\n" for row, column in zip(rows, columns, strict=True))
    for step, values in enumerate((counts[rows, columns], np.zeros(len(rows)))):
        actual = run_tool("gdallocationinfo", "-valonly", f'ZARR:"{path}":/count:{step}', input_text=pixels)
        np.testing.assert_array_equal(actual, values)


def test_cdo_counts_an_empty_region_as_zeros(
    query: kelvin.RemoteQuery, cluster_directory: Path, tmp_path: Path
) -> None:
    coarse_query = kelvin.connect(cluster_directory).submit(QUERY | {"grid": {"resolution": 0.05, "time_step": "P1D"}})
    coarse_query.save_result(path := tmp_path / "a.nc", array="count")
    assert run_tool("cdo", "-s", "outputf,%.0f", "-fldsum", path) == [READING_COUNT, 0]
    assert run_tool("cdo", "-s", "outputf,%.0f", "-fldcount", path) == [1260 * 960] * 2


def test_shards_need_a_zarr_output(query: kelvin.RemoteQuery, tmp_path: Path) -> None:
    with pytest.raises(kelvin.KelvinError, match=r"must end in \.zarr for --shards"):
        query.save_result(tmp_path / "a.nc", shards=True)
