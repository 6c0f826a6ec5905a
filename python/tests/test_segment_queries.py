"""Results, snapshots and kept states from before a compaction, on the segments that replace their tiles."""

import pytest
import xarray as xr
from clusters.base import select_distribution
from clusters.local import LocalCluster
from clusters.waiting import wait_for

SETTINGS = ("--set", "max_feature_level=3", "--set", "segment_bytes=1MiB")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(select_distribution(), tmp_path_factory.mktemp("segments"))
    with cluster.run_nodes(*SETTINGS):
        wait_for(lambda: cluster.get_status()["feature_level"] == 3, "the feature level is 3")
        yield cluster


def create_query(dataset, resolution):
    aggregates = {"readings": {"op": "count"}, "sst_mean": {"op": "mean", "value": "sst"}}
    return {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"resolution": resolution},
        "aggregates": aggregates,
    }


def run_query(client, query):
    """Return the result and the number of readings that were scanned."""
    handle = client.submit(query)
    return handle.get_result(release=True), handle.get_status()["stats"]["reading_count"]


def test_kept_state_and_snapshots_outlive_a_compaction(cluster):
    client, query = cluster.create_client(), create_query("rerun", 2)
    cluster.generate_tiles("rerun", "0:60")
    first, first_count = run_query(client, query)
    cluster.generate_tiles("rerun", "60:61")
    expected, _ = run_query(client, query | {"cache": False})
    cluster.run_command("dataset", "compact", "rerun")

    result, scanned_count = run_query(client, query)
    xr.testing.assert_equal(result, expected)
    assert 0 < scanned_count < first_count / 10

    tile = max(client.list_tiles("rerun"), key=lambda tile: tile["version"])
    client.delete_tile("rerun", tile["tile_id"])
    for cache in (True, False):
        xr.testing.assert_equal(run_query(client, query | {"cache": cache})[0], first)
        for snapshot in (first, expected):
            earlier_query = query | {"cache": cache, "snapshot_version": snapshot.attrs["snapshot_version"]}
            xr.testing.assert_equal(run_query(client, earlier_query)[0], snapshot)


def test_lost_packs_are_recomputed_from_segments_with_the_same_bytes(cluster):
    client = cluster.create_client()
    cluster.generate_tiles("retained", "0:60")
    earlier_packs = set(cluster.list_packs())
    handle = client.submit(create_query("retained", 0.1) | {"cache": False})
    expected = handle.get_result(lazy=False)
    cluster.generate_tiles("retained", "60:64")
    cluster.run_command("dataset", "compact", "retained")

    cluster.run_command("cluster", "stop")
    packs = set(cluster.list_packs()) - earlier_packs
    bytes_by_name = {path.name: path.read_bytes() for path in packs}
    assert len(bytes_by_name) > 2
    # Neighbouring slices are lost too, whose boundary no remaining pack shows.
    lost_names = sorted(bytes_by_name)[1:]
    for path in packs:
        if path.name in lost_names:
            path.unlink()
    cluster.run_command("cluster", "start", *SETTINGS)

    xr.testing.assert_equal(cluster.create_client().get_query(handle.id).get_result(lazy=False), expected)
    new_packs = set(cluster.list_packs()) - earlier_packs
    assert {path.name: path.read_bytes() for path in new_packs} == bytes_by_name
