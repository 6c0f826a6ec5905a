"""After a power cut, accepted queries wait for nodes that boot late; so does repair for a node in maintenance."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest
import xarray as xr
from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for_query
from known_bugs.start_options import create_start_options

QUERY = create_query(width=36) | {"cache": False}
QUERY_COUNT = 4


@pytest.fixture
def cluster(distribution: Path, tmp_path: Path) -> LocalCluster:
    return LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")


def restart_in_stages(cluster: LocalCluster, late_node_ids: list[str], delay_seconds: float) -> list[str]:
    """Kill all nodes under accepted queries, and start late_node_ids after the rest. Return the queries' errors."""
    client = cluster.create_client()
    expected = client.query(QUERY, progress=False).load()
    process_ids = cluster.list_process_ids()
    try:
        # Paused storage nodes keep the queries unfinished until the kill, at any speed of the engine.
        for node_id in cluster.list_node_ids("storage"):
            os.kill(process_ids[node_id], signal.SIGSTOP)
        queries = [client.submit(QUERY) for _ in range(QUERY_COUNT)]
        assert {query.get_status()["state"] for query in queries} <= {"queued", "running"}
    finally:
        cluster.kill_processes(process_ids.values())
    if late_node_ids:
        roles = ("coordinator", "compute", "storage")
        node_ids = [node_id for role in roles for node_id in cluster.list_node_ids(role)]
        cluster.start_nodes(node_id for node_id in node_ids if node_id not in late_node_ids)
        time.sleep(delay_seconds)
        for query in queries:
            assert any(node_id in query.get_status().get("reason", "") for node_id in late_node_ids), query.get_status()
    # This starts the remaining nodes together. One by one, the last would be late on a busy machine.
    cluster.run_command("cluster", "start")
    errors = []
    for query in queries:
        status = wait_for_query(query)
        if status["state"] == "succeeded":
            xr.testing.assert_equal(query.get_result(lazy=False, progress=False), expected)
        else:
            errors.append(status["error"]["message"])
    return errors


def test_queries_wait_for_late_compute_nodes(cluster: LocalCluster) -> None:
    with cluster.run_nodes(*create_start_options(storage_count=2, compute_count=2)):
        cluster.generate_tiles("swath", "0:12")
        assert restart_in_stages(cluster, [], 0) == []
        if errors := restart_in_stages(cluster, cluster.list_node_ids("compute"), 30):
            pytest.fail(f"{len(errors)} of {QUERY_COUNT} queries failed: {errors[0]}")


def test_queries_wait_for_late_storage_nodes(cluster: LocalCluster) -> None:
    with cluster.run_nodes(*create_start_options(storage_count=4, compute_count=1)) as client:
        cluster.generate_tiles("swath", "0:12")
        assert restart_in_stages(cluster, [], 0) == []
        replica_node_ids = min((tile["replicas"] for tile in client.list_tiles("swath")), key=len)
        if errors := restart_in_stages(cluster, replica_node_ids, 75):
            pytest.fail(f"{len(errors)} of {QUERY_COUNT} queries failed: {errors[0]}")


def test_storage_node_restarts_in_maintenance_without_repair(cluster: LocalCluster) -> None:
    with cluster.run_nodes(*create_start_options(storage_count=3, compute_count=1)) as client:
        cluster.generate_tiles("swath", "0:12")
        expected = client.query(QUERY, progress=False).load()
        replicas = [sorted(tile["replicas"]) for tile in client.list_tiles("swath")]
        node_id, other_node_id = replicas[0]
        (node,) = cluster.run_command("cluster", "maintenance", node_id, "--for", "30m")
        assert 1790 < node["maintenance_seconds"] <= 1800
        (refusal,) = cluster.run_command("cluster", "maintenance", other_node_id, "--for", "1h", status=3)
        assert node_id in refusal["error"]["message"]
        cluster.kill_processes([cluster.list_process_ids()[node_id]])
        time.sleep(15)  # twice the time until a repair without maintenance
        xr.testing.assert_equal(client.query(QUERY, progress=False).load(), expected)
        assert [
            sorted(tile["replicas"] + tile["unavailable_replicas"]) for tile in client.list_tiles("swath")
        ] == replicas
        cluster.start_nodes([node_id])
        assert cluster.run_command("cluster", "maintenance", node_id, "--end")[0]["maintenance_seconds"] == 0
        assert cluster.get_status()["under_replicated_tile_count"] == 0


def test_storage_node_serves_its_tiles_after_a_start_without_its_disk(cluster: LocalCluster, tmp_path: Path) -> None:
    with cluster.run_nodes(*create_start_options(storage_count=2, compute_count=1)) as client:
        cluster.run_command("generate", "swath", "--size", "16", "--tiles", "300")  # over 256, which are read whole
        expected = client.query(QUERY, progress=False).load()
        node_id, other_node_id = cluster.list_node_ids("storage")
        process_ids = cluster.list_process_ids()
        cluster.kill_processes([process_ids[node_id], process_ids[other_node_id]])
        data_directory = cluster.directory / "data" / node_id
        data_directory.rename(tmp_path / "disk")
        cluster.start_nodes([node_id])
        assert not any(node_id in tile["replicas"] for tile in client.list_tiles("swath"))

        cluster.kill_processes([cluster.list_process_ids()[node_id]])
        shutil.rmtree(data_directory)
        (tmp_path / "disk").rename(data_directory)
        cluster.start_nodes([node_id])
        assert all(node_id in tile["replicas"] for tile in client.list_tiles("swath"))
        xr.testing.assert_equal(client.query(QUERY, progress=False).load(), expected)
