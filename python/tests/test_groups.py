"""Group axes and calendar functions, against pandas."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import rasterio
import scipy.stats
import xarray as xr

import kelvin

MONTH = {"name": "month", "value": "month(time)", "values": [12, 1, 2]}
DEPTH = {"name": "depth", "value": "depth", "edges": [0.1, 0.3, 0.7]}
COVER = {"name": "cover", "value": "cover", "values": [7, 1, 2, 3, 5, -1]}
QUERY = {
    "dataset": "points",
    "bbox": [0, 0, 40, 20],
    "grid": {"resolution": 10},
    "aggregates": {"total": {"op": "sum", "value": "value"}, "readings": {"op": "count"}},
}


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.create_client()


@pytest.fixture(scope="module")
def table(client, tmp_path_factory):
    """Ingest tiles of 20 days each, from November 2023 to March 2025, and return their readings."""
    directory, random, tables = tmp_path_factory.mktemp("points"), np.random.default_rng(1), []
    for start in pd.date_range("2023-11-01", periods=25, freq="20D"):
        count = 3000
        tile = pd.DataFrame(
            {
                "lat": random.uniform(0, 20, count),
                "lon": random.uniform(0, 40, count),
                "time": start + pd.to_timedelta(random.integers(0, 20 * 24, count), "h"),
                "value": random.integers(0, 1000, count).astype(float),
                "depth": random.choice([0, 0.1, 0.2, 0.3, 0.7, 0.8, np.nan], count).astype("float32"),
                "cover": random.integers(-1, 8, count, "int16"),
            }
        )
        dataset = xr.Dataset({name: ("point", column) for name, column in tile.items()})
        dataset.set_coords(["lat", "lon", "time"]).to_netcdf(directory / f"{start:%Y%m%d}.nc")
        tables.append(tile)
    client.ingest("points", directory)
    return pd.concat(tables, ignore_index=True)


def check_totals(result, table, **keys):
    """Compare result with the sums by `keys`, whose values are the labels of its leading dimensions."""
    labels = pd.DataFrame(keys | {name: table[name] // 10 * 10 + 5 for name in ("lat", "lon")})
    sums = table.value.groupby([labels[name] for name in labels]).sum().to_xarray()
    assert result.total.dims == tuple(labels)
    assert result.total.sum() > 0
    np.testing.assert_array_equal(result.total, sums.reindex_like(result.total).fillna(0))


def label_depths(table):
    low, middle, high = np.float32(DEPTH["edges"])
    depth = table.depth
    return np.select([(low <= depth) & (depth < middle), (middle <= depth) & (depth <= high)], [0.2, 0.5], np.nan)


@pytest.mark.parametrize("field", ["year", "month", "day", "dayofyear", "hour"])
def test_calendar_axes(client, table, field):
    keys = getattr(table.time.dt, field)
    axis = {"name": field, "value": f"{field}(time)", "values": range(keys.min(), keys.max() + 1)}
    result = client.query(QUERY | {"group_by": [axis]})
    assert result[field].dtype == np.int64
    check_totals(result, table, **{field: keys})


@pytest.mark.parametrize("strategy", ["auto", "replicated", "partitioned", "hybrid"])
def test_three_axes_follow_time_steps(client, table, strategy):
    steps = {"time": ["2023-01-01", "2026-01-01"], "grid": {"resolution": 10, "time_step": "P1Y"}}
    result = client.query(QUERY | steps | {"group_by": [MONTH, DEPTH, COVER], "strategy": strategy})
    assert result.month.values.tolist() == MONTH["values"]
    assert result.depth.edges == DEPTH["edges"]
    years = table.time.dt.to_period("Y").dt.start_time
    result = result.assign_coords(depth=result.depth.round(6))
    check_totals(result, table, time=years, month=table.time.dt.month, depth=label_depths(table), cover=table.cover)


def test_tiles_outside_the_groups_are_not_read(client, table):
    handle = client.submit(QUERY | {"group_by": [MONTH | {"values": [6]}], "cache": False})
    check_totals(handle.get_result(), table, month=table.time.dt.month)
    assert handle.get_status()["stats"]["reading_count"] <= 3 * 3000


@pytest.mark.parametrize("grid", [{"resolution": 10}, {"resolution": 0.1}, {"resolution": 0.1, "time_step": "P6M"}])
def test_extended_query_starts_from_the_kept_state(client, table, grid):
    query = QUERY | {"grid": grid, "group_by": [MONTH, COVER], "where": "value > 1"}
    for end in ("2025-01-01", "2025-01-01", "2025-02-15"):
        handle = client.submit(query | {"time": ["2024-01-01", end]})
        result = handle.get_result(release=True)
    assert handle.get_status()["stats"]["bytes_reused"] > 0
    xr.testing.assert_equal(result, client.query(query | {"time": ["2024-01-01", end], "cache": False}))
    other_groups = client.query(
        query | {"time": ["2024-01-01", end], "group_by": [MONTH | {"values": [2, 1, 12]}, COVER]}
    )
    xr.testing.assert_equal(other_groups.sel(month=MONTH["values"]), result)


@pytest.mark.parametrize("size", ["4x2", "700x300"])
def test_every_output_has_the_same_values(cluster, client, table, tmp_path, size):
    flags = ["--dataset", "points", "--bbox", "0,0,40,20", "--size", size, "--aggregate", "total=sum:value"]
    flags += ["--time", "2024-01-01,2026-01-01", "--time-step", "P1Y"]
    flags += ["--group-by", "month=month(time):12,1..2", "--group-by", "depth=depth:edges=0.1,0.3,0.7"]
    for extension in ("zarr", "nc", "tif", "png"):
        cluster.run_command("query", *flags, "--output", tmp_path / f"out.{extension}")
    stored = xr.open_zarr(tmp_path / "out.zarr", chunks=None)
    width, height = map(int, size.split("x"))
    query = QUERY | {"grid": {"width": width, "height": height, "time_step": "P1Y"}, "group_by": [MONTH, DEPTH]}
    for is_lazy in (False, True):
        result = client.query(query | {"time": ["2024-01-01", "2026-01-01"]}, lazy=is_lazy)
        xr.testing.assert_equal(result.total, stored.total)
    assert stored.total.sum() > 0
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc").total, stored.total)
    with rasterio.open(tmp_path / "out.tif") as raster:
        assert raster.descriptions[7] == "total time=2025-01-01 month=12 depth=0.5"
        np.testing.assert_array_equal(raster.read()[:, ::-1], stored.total.values.reshape(-1, height, width))


def test_regression_and_mode_per_group(cluster, client, table, tmp_path):
    aggregates = {
        "trend": {"op": "regression", "x": "time", "y": "value", "where": "depth > 0"},
        "usual": {"op": "mode", "value": "depth"},
    }
    result = client.query(QUERY | {"grid": {"width": 1, "height": 1}, "group_by": [COVER], "aggregates": aggregates})
    for cover in COVER["values"]:
        cell, readings = result.sel(cover=cover).squeeze(), table[table.cover == cover]
        assert cell.usual == readings.depth.mode()[0]
        readings = readings[readings.depth > 0]
        line = scipy.stats.linregress((readings.time - pd.Timestamp(0)).dt.total_seconds(), readings.value)
        actual = [cell.trend_slope, cell.trend_intercept, cell.trend_r2, cell.trend_count]
        np.testing.assert_allclose(actual, [line.slope, line.intercept, line.rvalue**2, len(readings)], rtol=1e-9)
    flags = ["--dataset", "points", "--size", "1x1", "--group-by", "cover=cover:7", "--where", "depth > 0"]
    cluster.run_command("query", *flags, "--aggregate", "trend=regression:time:value", "--output", tmp_path / "a.nc")
    assert xr.load_dataset(tmp_path / "a.nc").trend_slope.item() == result.trend_slope.sel(cover=7).item()


@pytest.mark.parametrize(
    ("axes", "code", "message"),
    [
        ([MONTH, MONTH], "invalid_query", '"month" is both'),
        ([MONTH | {"name": "total"}], "invalid_query", '"total" is both'),
        ([MONTH | {"name": "lat"}], "invalid_query", '"lat" is both'),
        ([MONTH | {"name": "../a"}], "invalid_query", "characters"),
        ([MONTH | {"edges": [1, 2]}], "invalid_query", "either values or edges"),
        ([MONTH | {"values": [1, 2, 1.0]}], "invalid_query", "twice"),
        ([MONTH | {"values": []}], "invalid_query", "at least 1 number"),
        ([MONTH | {"values": ["DJF"]}], "invalid_query", r"values\[0\] must be a number"),
        ([MONTH | {"value": "month"}], "invalid_query", "month"),
        ([DEPTH | {"edges": [1, 1]}], "invalid_query", "must ascend"),
        ([MONTH | {"name": f"m{index}"} for index in range(5)], "invalid_query", "the limit is 4"),
        ([MONTH | {"values": range(65537)}], "refused", "the limit is 65536"),
        ([MONTH | {"name": name, "values": range(5000)} for name in "ab"], "refused", "the limit is 16777216"),
    ],
)
def test_invalid_axes(client, table, axes, code, message):
    with pytest.raises(kelvin.KelvinError, match=message) as failure:
        client.query(QUERY | {"group_by": axes})
    assert failure.value.code == code


def test_climatology_example(cluster_directory, tmp_path):
    project = Path(__file__).parents[1]
    command = [sys.executable, project / "examples" / "climatology.py", cluster_directory, tmp_path / "seasons.png"]
    output = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": str(project / "src")}, text=True)
    # The mean of the example's cosine over a season, whose middle is on day 197 or 15.
    amplitude = 4.5 * np.sinc(0.25)
    expected = amplitude * (np.cos(2 * np.pi * (197 - 228) / 365) - np.cos(2 * np.pi * (15 - 228) / 365))
    assert float(output.split(": ")[1].split()[0]) == pytest.approx(expected, abs=0.2)
    assert (tmp_path / "seasons.png").read_bytes().startswith(b"\x89PNG")
