"""Queries leave a compute node whose link becomes slow, and use it again once the link is repaired."""

import subprocess
import sys
from pathlib import Path

from clusters.base import create_query
from clusters.isolated import IsolatedCluster
from clusters.network import enter_namespaces
from clusters.waiting import wait_for, wait_for_query

from kelvin.transport import JsonObject

SETTINGS = {"node.memory": "128MiB", "node.warmup_seconds": 0, "min_free_disk_bytes": "1MiB"}
QUERY = create_query(width=3600) | {"strategy": "partitioned", "cache": False}
COMPUTE_COUNT = 3
MIN_BYTES_PER_NODE = 4_000_000
"""A node reads the input of its slices, or receives their accumulators. The slow link needs 32 s for these bytes."""
MIN_TRANSFER_SECONDS = 32


def run_query(cluster: IsolatedCluster) -> JsonObject:
    """Return the statistics of one run of QUERY."""
    status = wait_for_query(cluster.create_client().submit(QUERY))
    assert status["state"] == "succeeded", status
    return dict(status["stats"])


def list_node_ids(stats: JsonObject) -> list[str]:
    return [node["id"] for node in stats["nodes"]]


def check_slow_link(directory: Path) -> None:
    cluster = IsolatedCluster(directory, 2, COMPUTE_COUNT, SETTINGS)
    cluster.max_core_count = 1
    cluster.start_stopped_nodes()
    cluster.run_command("generate", "swath", "--tiles", "96", "--size", "512", "--layout", "uniform")
    for _ in range(3):  # The first runs compile the kernels.
        healthy = run_query(cluster)
    assert min(healthy["bytes_read"], healthy["result_bytes"]) >= COMPUTE_COUNT * MIN_BYTES_PER_NODE, healthy
    assert len(list_node_ids(healthy)) == COMPUTE_COUNT, healthy
    slow_node_id = list_node_ids(healthy)[0]

    cluster.network.limit_bandwidth(slow_node_id, "1mbit")
    first = run_query(cluster)
    wait_for(lambda: f"node {slow_node_id} is slow" in cluster.read_logs(), "the leader has found the node slow")
    assert first["actual_seconds"] < MIN_TRANSFER_SECONDS, "the query has waited for the slow link"
    assert first["result_bytes"] == healthy["result_bytes"]
    assert slow_node_id not in list_node_ids(run_query(cluster))

    cluster.network.restore_bandwidth(slow_node_id)
    wait_for(lambda: f"node {slow_node_id} is no longer slow" in cluster.read_logs(), "the node has recovered")
    wait_for(lambda: slow_node_id in list_node_ids(run_query(cluster)), "a query uses the node again")


def test_queries_leave_a_slow_link_until_it_is_repaired(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-m", "operations.test_slow_link", tmp_path], check=True)


if __name__ == "__main__":
    enter_namespaces()
    check_slow_link(Path(sys.argv[1]))
