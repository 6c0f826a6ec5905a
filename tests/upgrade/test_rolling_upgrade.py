"""The rolling upgrade of docs/operations.md, in which the previous release and this build form one cluster."""

import signal
import time
from pathlib import Path

import xarray as xr
from clusters.local import LocalCluster
from clusters.waiting import wait_for

from upgrade.release_data import DATASETS, ReleaseData
from upgrade.releases import LATEST_FEATURE_LEVEL, SEGMENT_COMMITS, SEGMENT_FEATURE_LEVELS
from upgrade.test_tile_formats import create_query, ingest_files, write_granule
from upgrade.test_upgrade import assert_stored_results, assert_tiles

TESTED_COMMITS = SEGMENT_COMMITS[:1]

_NODE_IDS = ("coordinator-1", "coordinator-2", "coordinator-3", "storage-1", "storage-2", "compute-1", "compute-2")


def test_mixed_cluster_ingests_compacts_and_queries(
    cluster: LocalCluster, release_cluster: LocalCluster, release_data: ReleaseData, release_commit: str, tmp_path: Path
) -> None:
    paths = [write_granule(tmp_path, "raster", day) for day in range(1, len(_NODE_IDS) + 1)]
    with release_cluster.run_nodes("--set", "max_feature_level=") as client:
        release_versions = ingest_files(release_cluster, "unmixed", *paths)
        expected = client.query(create_query("unmixed"))
        for node_id, path in zip(_NODE_IDS, paths, strict=True):
            assert cluster.get_status()["feature_level"] == SEGMENT_FEATURE_LEVELS[release_commit], node_id
            cluster.kill_processes([cluster.list_process_ids()[node_id]], signal.SIGTERM)
            cluster.start_nodes([node_id])
            ingest_files(cluster, "mixed", path)
            assert cluster.run_command("dataset", "compact", "mixed")[-1]["uncompacted_tile_count"] == 0
            for strategy in ("replicated", "partitioned"):
                actual = client.query(create_query("unmixed", strategy=strategy, cache=False))
                xr.testing.assert_equal(actual, expected)
            assert_stored_results(client, release_data)
            assert_tiles(client, release_data)
        wait_for(lambda: cluster.get_status()["feature_level"] == LATEST_FEATURE_LEVEL, "the feature level has risen")
        assert ingest_files(cluster, "unmixed", *paths) == release_versions
        for dataset in (*DATASETS, "unmixed"):
            assert cluster.run_command("dataset", "compact", dataset)[-1]["uncompacted_tile_count"] == 0
        assert_tiles(client, release_data)
        for dataset in ("mixed", "unmixed"):
            xr.testing.assert_equal(client.query(create_query(dataset, cache=False)), expected)


def test_old_nodes_that_return_late_from_an_outage_are_accepted(
    cluster: LocalCluster, release_cluster: LocalCluster, release_data: ReleaseData, release_commit: str, tmp_path: Path
) -> None:
    coordinator_ids, old_node_ids = _NODE_IDS[:3], _NODE_IDS[3:]
    with release_cluster.run_nodes("--set", "max_feature_level=") as client:
        ingest_files(release_cluster, "outage", write_granule(tmp_path, "raster", 1))
        expected = client.query(create_query("outage"))
        for node_id in coordinator_ids:
            cluster.kill_processes([cluster.list_process_ids()[node_id]], signal.SIGTERM)
            cluster.start_nodes([node_id])
        process_ids = cluster.list_process_ids()
        cluster.kill_processes([process_ids[node_id] for node_id in old_node_ids])
        # The leader declares every node dead after at most 14 s of silence.
        time.sleep(20)
        assert cluster.get_status()["feature_level"] == SEGMENT_FEATURE_LEVELS[release_commit]
        release_cluster.start_nodes(old_node_ids)
        xr.testing.assert_equal(client.query(create_query("outage", cache=False)), expected)
        assert_stored_results(client, release_data)
