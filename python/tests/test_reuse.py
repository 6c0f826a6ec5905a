"""Queries that use the kept states and caches of earlier ones, compared with "cache": false."""

from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from clusters.base import select_distribution
from clusters.local import LocalCluster
from clusters.waiting import wait_for

AGGREGATES = {
    "readings": {"op": "count"},
    "sst_mean": {"op": "mean", "value": "sst"},
    "sst_std": {"op": "std", "value": "sst"},
    "sst_median": {"op": "median", "value": "sst"},
    "sst_histogram": {"op": "histogram", "value": "sst", "range": [270, 310], "bins": 4},
    "wide_sum": {"op": "sum", "value": "exp(sst)"},
    "latest": {"op": "best", "score": "time", "values": ["sst"]},
}
VALUE_AGGREGATES = {
    "readings": {"op": "count"},
    "values": {"op": "count", "value": "value"},
    "total": {"op": "sum", "value": "value"},
    "least": {"op": "min", "value": "value"},
    "middle": {"op": "median", "value": "value"},
    "top": {"op": "best", "score": "value", "values": ["time"]},
}


@pytest.fixture
def client(cluster):
    return cluster.create_client()


def generate_tiles(cluster, dataset, tile_range, *options):
    cluster.run_command("generate", dataset, "--size", "32", "--tiles", "200", "--tile-range", tile_range, *options)


def write_tile(path: Path, value, *, lon=1, day=1, name="value", units="K") -> Path:
    """Write four readings of value and its data type, in the 5° cell that contains (1, lon)."""
    coordinates = {"lat": [1.0, 2.0], "lon": [lon, lon + 1.0], "time": np.datetime64(f"2026-01-{day:02}", "ns")}
    xr.Dataset({name: (("lat", "lon"), np.full((2, 2), value), {"units": units})}, coordinates).to_netcdf(path)
    return path


def create_query(dataset, aggregates=AGGREGATES, **grid):
    return {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"resolution": 5, **grid},
        "aggregates": aggregates,
    }


def run_query(client, query):
    handle = client.submit(query)
    result = handle.get_result(release=True)
    del result.attrs["query"]
    return result, handle.get_status()["stats"]


def run_and_compare(client, query):
    """Return the share of the readings that the query scanned."""
    result, stats = run_query(client, query)
    full_result, full_stats = run_query(client, query | {"cache": False})
    for name, variable in full_result.variables.items():
        xr.testing.assert_identical(result.variables[name], variable)
        assert result[name].dtype == variable.dtype
    assert full_stats["bytes_reused"] == full_stats["bytes_kept"] == full_stats["bytes_cached"] == 0
    return stats["reading_count"] / full_stats["reading_count"]


def test_rerun_scans_only_what_has_changed(cluster, client):
    query = create_query("rerun")
    generate_tiles(cluster, "rerun", "0:100")
    first_version = max(tile["version"] for tile in client.list_tiles("rerun"))
    assert run_and_compare(client, query) > 0
    assert run_and_compare(client, query) == 0
    assert client.explain(query)["reused_reading_count"] > 0
    assert run_and_compare(client, query | {"strategy": "replicated"}) > 0

    generate_tiles(cluster, "rerun", "100:101")
    assert 0 < run_and_compare(client, query) < 0.1

    generate_tiles(cluster, "rerun", "5:6", "--seed", "2", "--replace")
    run_and_compare(client, query)
    client.delete_tile("rerun", next(client.list_tiles("rerun"))["tile_id"])
    run_and_compare(client, query)
    assert run_and_compare(client, query | {"snapshot_version": first_version}) == 0
    assert run_and_compare(client, query | {"snapshot_version": first_version - 1}) == 1


def test_removed_tile_invalidates_only_the_slices_that_it_reaches(cluster, client):
    query = create_query("sliced", resolution=0.25)
    generate_tiles(cluster, "sliced", "0:100")
    for _ in range(2):
        run_query(client, query)
    assert run_and_compare(client, query) == 0
    client.delete_tile("sliced", next(client.list_tiles("sliced"))["tile_id"])
    assert 0 < run_and_compare(client, query) < 0.5
    generate_tiles(cluster, "sliced", "50:51", "--seed", "2", "--replace")
    assert 0 < run_and_compare(client, query) < 0.5


@pytest.mark.parametrize("time_step", [None, "PT4H"])
def test_longer_time_range_scans_only_the_further_times(cluster, client, time_step):
    generate_tiles(cluster, "extended", "0:120")
    query = create_query("extended", time_step=time_step)

    # All ranges end within a tile.
    run_and_compare(client, query | {"time": ["2026-01-01", "2026-01-01T07:57:10"]})
    assert 0 < run_and_compare(client, query | {"time": ["2026-01-01", "2026-01-01T08:02:20"]}) < 0.1
    run_and_compare(client, query | {"time": ["2026-01-01", "2026-01-01T06:01:30"]})
    run_and_compare(client, query | {"time": ["2026-01-01T04:00:00", "2026-01-01T09:03:00"]})
    run_and_compare(client, query | {"time": ["2026-01-01T00:02:00", "2026-01-01T08:02:20"]})


def test_other_names_and_spellings_reuse_the_state(cluster, client):
    generate_tiles(cluster, "spelling", "0:20")
    low, high = ({"op": op, "value": "sst"} for op in ("min", "max"))
    query = create_query("spelling", {"a": low, "b": high}) | {"where": "quality > 1"}
    assert run_and_compare(client, query) == 1
    respelled = create_query("spelling", {"b": low, "a": high}, resolution=5.0) | {"where": "(quality>1.0)"}
    assert run_and_compare(client, respelled) == 0
    assert run_and_compare(client, query | {"aggregates": {"a": high, "b": low}}) == 1
    assert run_and_compare(client, query | {"where": "quality > 2"}) == 1


@pytest.mark.parametrize(
    "value", [np.float32(7), np.float32(2**-20), np.float32(-3), np.float32(2**100), np.float32("nan"), 0.1], ids=str
)
def test_tile_that_changes_the_value_class_comes_and_goes(client, tmp_path, value, request):
    dataset = f"class{request.node.callspec.indices['value']}"
    query = create_query(dataset, VALUE_AGGREGATES)
    client.ingest(dataset, [write_tile(tmp_path / f"{day}.nc", np.float32(day), day=day) for day in (1, 2)])
    run_and_compare(client, query)
    assert run_and_compare(client, query) == 0
    client.ingest(dataset, write_tile(tmp_path / "3.nc", value, day=3))
    run_and_compare(client, query)
    client.delete_tile(dataset, "3.nc")
    run_and_compare(client, query)
    assert client.query(query, progress=False)["total"].sum() == 12


def test_replacement_in_another_region_with_other_variables_or_units(client, tmp_path):
    query = create_query("moved", VALUE_AGGREGATES)
    paths = [write_tile(tmp_path / f"{day}.nc", np.float32(day), lon=50 * day, day=day) for day in (1, 2, 3)]
    client.ingest("moved", paths)
    run_and_compare(client, query)
    assert run_and_compare(client, query) == 0

    client.ingest("moved", write_tile(paths[0], np.float32(1), lon=-120), replace=True)
    run_and_compare(client, query)
    client.ingest("moved", write_tile(paths[1], np.float32(2), lon=100, day=2, name="other"), replace=True)
    run_and_compare(client, query)

    client.ingest("moved", [paths[0], paths[2]], replace=True, units={"value": "degC"})
    run_and_compare(client, query)
    assert client.query(query, progress=False)["least"].attrs["units"] == "degC"


def test_dataset_is_emptied_and_filled_with_the_same_tile_ids(client, tmp_path):
    query = create_query("refilled", VALUE_AGGREGATES)
    client.ingest("refilled", write_tile(tmp_path / "1.nc", np.float32(3)))
    run_and_compare(client, query)
    client.delete_tile("refilled", "1.nc")
    client.ingest("refilled", write_tile(tmp_path / "1.nc", np.float32(1), lon=40))
    assert run_and_compare(client, query) == 1


def test_cache_limit_of_zero_keeps_nothing(tmp_path):
    cluster = LocalCluster(select_distribution(), tmp_path / "cluster")
    with cluster.run_nodes("--compute", "1", "--set", "node.cache_bytes=0") as client:
        generate_tiles(cluster, "swath", "0:10")
        # A read that is hedged at the second replica would count twice in bytes_read.
        cluster.kill_processes([cluster.list_process_ids()["storage-2"]])
        wait_for(lambda: any(node["state"] == "dead" for node in cluster.get_status()["nodes"]), "storage-2 is dead")
        first_stats, stats = (run_query(client, create_query("swath"))[1] for _ in range(2))
        assert stats["bytes_read"] == first_stats["bytes_read"]
        assert stats["bytes_cached"] == stats["bytes_reused"] == stats["bytes_kept"] == 0
        files = [path for name in ("cache", "states") for path in cluster.directory.glob(f"data/compute-*/{name}")]
        assert sum(path.stat().st_size for path in files) == 0
