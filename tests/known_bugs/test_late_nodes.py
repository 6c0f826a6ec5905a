"""After a power cut, accepted queries must wait for nodes that boot late."""

import os
import signal
import time

import pytest
import xarray as xr
from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for_query

from known_bugs.start_options import create_start_options

QUERY = create_query(width=36) | {"cache": False}
QUERY_COUNT = 4

pytestmark = pytest.mark.xfail(raises=pytest.fail.Exception, reason="queries fail before late nodes have started")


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
