import dataclasses
import shutil
import subprocess

import pytest
import xarray as xr
from clusters.local import LocalCluster
from clusters.waiting import wait_for, wait_until

import kelvin
from upgrade.release_data import DATASETS, ReleaseData, StoredResult

_TILE_FIELDS = ("tile_id", "version", "reading_count", "stored_bytes")
_REPAIR_TIMEOUT_SECONDS = 90


def assert_arrays(actual: xr.Dataset, expected: StoredResult) -> None:
    xr.testing.assert_equal(
        actual[list(expected.arrays)].reset_coords(drop=True), expected.arrays.reset_coords(drop=True)
    )
    assert all(actual[name].dtype == array.dtype for name, array in expected.arrays.items())


def assert_tiles(client: kelvin.Client, release_data: ReleaseData) -> None:
    """Assert that the listings are unchanged, and that new queries of each snapshot give the release's values."""
    for dataset, expected_tiles in release_data.tiles.items():
        actual_rows, expected_rows = (
            sorted([tile[field] for field in _TILE_FIELDS] for tile in tiles)
            for tiles in (client.list_tiles(dataset), expected_tiles)
        )
        assert actual_rows == expected_rows
    for result in filter(StoredResult.has_stable_meaning, release_data.results):
        assert_arrays(client.query(result.query), result)


def assert_stored_results(client: kelvin.Client, release_data: ReleaseData) -> None:
    for result in release_data.results:
        for is_lazy in (False, True):
            assert_arrays(client.get_query(result.query_id).get_result(is_lazy), result)


@pytest.mark.parametrize("catalog_source", ["raft_log", "raft_snapshot", "backup"])
def test_catalog_and_tiles_open(cluster: LocalCluster, release_data: ReleaseData, catalog_source: str) -> None:
    if catalog_source == "backup":
        cluster.restore_backup(release_data.backup_file)
    elif catalog_source == "raft_snapshot":
        # A restore is the only way to make the release write a snapshot of a log under 32 MiB.
        release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
        release_cluster.restore_backup(release_data.backup_file)
        with release_cluster.run_nodes():
            release_cluster.run_command("cluster", "enable-collection")
    with cluster.run_nodes() as client:
        assert_tiles(kelvin.connect(cluster.directory, token=release_data.user_token), release_data)
        assert_stored_results(client, release_data)
        cluster.run_command("generate", "swath", "--tiles", "1", "--size", "96", "--start", "2026-02-01T00:00:00Z")
    with cluster.run_nodes() as client:
        assert len(list(client.list_tiles("swath"))) == len(release_data.tiles["swath"]) + 1


def test_tiles_are_compacted(cluster: LocalCluster, release_data: ReleaseData) -> None:
    tile_files = list(cluster.directory.glob("data/storage-*/tiles/*/*"))
    with cluster.run_nodes() as client:
        wait_for(lambda: cluster.get_status()["feature_level"] >= 3, "the feature level enables segments")
        for dataset in DATASETS:
            assert cluster.run_command("dataset", "compact", dataset)[-1]["uncompacted_tile_count"] == 0
        # The deleted tile is retained in its own file.
        wait_for(lambda: sum(path.exists() for path in tile_files) <= 2, "the live tiles' files are deleted")
        assert_tiles(client, release_data)


def test_slice_packs_open(cluster: LocalCluster, release_data: ReleaseData) -> None:
    """Without tiles, a recomputation cannot hide an unreadable pack."""
    for node_id in ("storage-1", "storage-2"):
        shutil.rmtree(cluster.directory / "data" / node_id / "tiles")
    with cluster.run_nodes() as client:
        assert_stored_results(client, release_data)


def test_lost_replicas_and_packs_are_restored(cluster: LocalCluster, release_data: ReleaseData) -> None:
    packs = cluster.list_packs()
    assert packs
    for path in packs:
        path.unlink()
    tile_directory = cluster.directory / "data/storage-1/tiles"
    tile_files = list(tile_directory.glob("*/*"))
    assert tile_files
    shutil.rmtree(tile_directory)
    with cluster.run_nodes() as client:
        assert_stored_results(client, release_data)
        assert wait_until(lambda: all(path.exists() for path in tile_files), _REPAIR_TIMEOUT_SECONDS)
        assert_tiles(client, release_data)


def test_rack_labels_move_tiles(cluster: LocalCluster, release_data: ReleaseData) -> None:
    """The release's storage nodes get one label, and a node with another label then suffices to read every tile."""
    command = [cluster.command, "node", cluster.directory / "nodes.conf", "node.id=other-rack", "node.role=storage"]
    command += ["node.rack=b", f"node.data_directory={cluster.directory / 'other-rack'}"]

    def are_tiles_moved() -> bool:
        status = cluster.get_status()
        racks = {node["rack"] for node in status["nodes"] if node["role"] == "storage"}
        return racks == {"a", "b"} and status["misplaced_tile_count"] == status["under_replicated_tile_count"] == 0

    with cluster.run_nodes("--set", "node.rack=a") as client, subprocess.Popen(command) as process:
        try:
            assert wait_until(are_tiles_moved, _REPAIR_TIMEOUT_SECONDS), cluster.get_status()
            process_ids = cluster.list_process_ids()
            cluster.kill_processes([process_ids[node_id] for node_id in cluster.list_node_ids("storage")])
            assert_tiles(client, release_data)
        finally:
            process.kill()
