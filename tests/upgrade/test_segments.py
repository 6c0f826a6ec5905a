"""The segments of format 3 and 4 that releases 0.5.0 and 0.6.0 wrote. Their other formats are those of test_upgrade."""

import shutil

import pytest
from clusters.local import LocalCluster
from clusters.tile_files import get_format_version
from clusters.waiting import wait_for

from upgrade.release_data import DATASETS, ReleaseData
from upgrade.releases import LATEST_FEATURE_LEVEL, SEGMENT_COMMITS
from upgrade.test_upgrade import assert_stored_results, assert_tiles

TESTED_COMMITS = SEGMENT_COMMITS

_FORMAT_VERSIONS = {"4f9e2dde": 4, "311653c5": 3}


@pytest.mark.parametrize("catalog_source", ["raft_log", "backup"])
def test_segments_are_read_repaired_and_rewritten(
    cluster: LocalCluster, release_data: ReleaseData, release_commit: str, catalog_source: str
) -> None:
    tile_directory = cluster.directory / "data/storage-1/tiles"
    contents = {path: path.read_bytes() for path in tile_directory.glob("*/*")}
    format_version = _FORMAT_VERSIONS[release_commit]
    segment_paths = [path for path, content in contents.items() if get_format_version(content) == format_version]
    assert segment_paths
    shutil.rmtree(tile_directory)
    options = ["--set", f"max_feature_level={LATEST_FEATURE_LEVEL}"]
    if catalog_source == "backup":
        cluster.restore_backup(release_data.backup_file)
        # The files of a restored catalog stay for this long after enable-collection.
        options += ["--set", "upload_timeout_seconds=30"]
    with cluster.run_nodes(*options) as client:
        wait_for(lambda: cluster.get_status()["feature_level"] == LATEST_FEATURE_LEVEL, "the feature level has risen")
        assert_stored_results(client, release_data)
        assert_tiles(client, release_data)
        if catalog_source == "backup":
            cluster.run_command("cluster", "enable-collection")
        wait_for(lambda: all(path.exists() for path in contents), "the lost replicas are restored")

        # Larger tiles of the same period absorb the segments of swath. They are deleted, and stay as members.
        old_ids = {tile["tile_id"] for tile in release_data.tiles["swath"]}
        cluster.run_command("generate", "swath", "--tiles", "3", "--size", "256", "--start", "2026-01-02T00:00:00Z")
        for dataset in DATASETS:
            assert cluster.run_command("dataset", "compact", dataset)[-1]["uncompacted_tile_count"] == 0
        for tile in list(client.list_tiles("swath")):
            if tile["tile_id"] not in old_ids:
                client.delete_tile("swath", tile["tile_id"])
        wait_for(lambda: not all(path.exists() for path in segment_paths), "a segment of the release is rewritten")
        assert_tiles(client, release_data)
