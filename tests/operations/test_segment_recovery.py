"""Compacted tiles after a restore of an older backup, and after the loss of a segment."""

import re
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for

import kelvin
from kelvin.errors import KelvinError

TILE_COUNT = 32
START_OPTIONS = ["--coordinators", "1", "--storage", "2", "--compute", "1"]
FEATURE_LEVELS = (3, 6)
"""The first with segments, and the first at which a tile can leave them."""
QUERY = create_query() | {"cache": False}


@pytest.fixture
def cluster(distribution: Path, tmp_path: Path) -> LocalCluster:
    return LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")


def list_stored_files(cluster: LocalCluster) -> set[Path]:
    return {path for path in cluster.directory.glob("data/storage-*/tiles/**/*") if path.is_file()}


def compact_dataset(cluster: LocalCluster) -> None:
    """Return once no file from before the compaction is left."""
    input_paths = list_stored_files(cluster)
    assert input_paths
    cluster.run_command("dataset", "compact", "swath")
    wait_for(lambda: input_paths.isdisjoint(list_stored_files(cluster)), "the inputs are deleted")


def count_retired_files(cluster: LocalCluster) -> float:
    metrics = cluster.send_request("GET", f"{cluster.get_endpoints()[0]}/metrics", cluster.token).data.decode()
    return float(re.findall(r"^kelvin_retired_files (\S+)$", metrics, re.MULTILINE)[0])


def get_versions(client: kelvin.Client) -> dict[str, int]:
    return {tile["tile_id"]: tile["version"] for tile in client.list_tiles("swath")}


@pytest.mark.parametrize("level", FEATURE_LEVELS)
def test_backup_from_before_a_compaction_is_restored(cluster: LocalCluster, tmp_path: Path, level: int) -> None:
    backup_file = tmp_path / "catalog.backup"
    with cluster.run_nodes(*START_OPTIONS, "--set", f"max_feature_level={level}") as client:
        cluster.generate_tiles("swath", f"0:{TILE_COUNT}")
        expected_result = client.query(QUERY, lazy=False, progress=False)
        expected_versions = get_versions(client)
        cluster.run_command("cluster", "backup", backup_file)
        cluster.generate_tiles("swath", f"{TILE_COUNT}:{TILE_COUNT + 3}")
        compact_dataset(cluster)
    cluster.restore_backup(backup_file)

    with cluster.run_nodes() as client:
        refusal = cluster.run_command("cluster", "enable-collection", status=2)[-1]
        assert "--delete-tiles 3 " in refusal["error"]["message"]
        assert client.query(QUERY, progress=False).equals(expected_result)
        cluster.run_command("cluster", "enable-collection", "--delete-tiles", "3")
        confirmed_paths = list_stored_files(cluster)
        cluster.run_command("dataset", "compact", "swath")
        wait_for(lambda: not count_retired_files(cluster), "the inputs are released")
        assert confirmed_paths < list_stored_files(cluster)
        cluster.generate_tiles("swath", f"0:{TILE_COUNT}")
        assert get_versions(client) == expected_versions
        assert client.query(QUERY, progress=False).equals(expected_result)


@pytest.mark.parametrize("level", FEATURE_LEVELS)
def test_tiles_of_a_lost_segment_are_named_and_ingested_again(cluster: LocalCluster, level: int) -> None:
    with cluster.run_nodes(*START_OPTIONS, "--set", f"max_feature_level={level}") as client:
        cluster.generate_tiles("swath", f"0:{TILE_COUNT}")
        expected_result = client.query(QUERY, lazy=False, progress=False)
        expected_versions = get_versions(client)
        compact_dataset(cluster)
    for path in list_stored_files(cluster):
        path.unlink()

    with cluster.run_nodes() as client:
        tiles = list(client.list_tiles("swath"))
        assert [tile["replicas"] for tile in tiles] == [[]] * TILE_COUNT
        with pytest.raises(KelvinError, match="in segment") as failure:
            client.query(QUERY, progress=False)
        assert tiles[0]["tile_id"] in str(failure.value)
        cluster.generate_tiles("swath", f"0:{TILE_COUNT}")
        assert client.query(QUERY, progress=False).equals(expected_result)
        assert cluster.get_status()["unavailable_tile_count"] == 0
        if level == FEATURE_LEVELS[-1]:
            assert get_versions(client) == expected_versions
            earlier_query = QUERY | {"snapshot_version": max(expected_versions.values())}
            assert client.query(earlier_query, progress=False).equals(expected_result)
