"""K15: a query that gets a compute node with a slow link, before the node has detected that, waits for it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.isolated import IsolatedCluster
from clusters.network import enter_namespaces
from clusters.waiting import wait_for_query, wait_until

MAX_DELAY_SECONDS = 5
SETTINGS = {"node.memory": "128MiB", "node.warmup_seconds": 0, "min_free_disk_bytes": "1MiB"}
QUERY = create_query(width=3600) | {"strategy": "partitioned", "cache": False}
COMPUTE_COUNT = 3
MIN_BYTES_PER_NODE = 4_000_000
"""A node reads the input of its slices, or receives their accumulators. The slow link needs 32 s for these bytes."""


def is_delayed_by_slow_link(directory: Path) -> bool:
    cluster = IsolatedCluster(directory, 2, COMPUTE_COUNT, SETTINGS)
    cluster.max_core_count = 1
    cluster.start_stopped_nodes()
    cluster.run_command("generate", "swath", "--tiles", "96", "--size", "512", "--layout", "uniform")
    client = cluster.create_client()
    for _ in range(3):  # The first runs compile the kernels.
        status = wait_for_query(client.submit(QUERY))
        assert status["state"] == "succeeded", status
    stats = status["stats"]
    assert len(stats["nodes"]) == COMPUTE_COUNT, stats
    assert min(stats["bytes_read"], stats["result_bytes"]) >= COMPUTE_COUNT * MIN_BYTES_PER_NODE, stats
    cluster.network.limit_bandwidth(stats["nodes"][0]["id"], "1mbit")
    query = client.submit(QUERY)
    timeout_seconds = stats["actual_seconds"] + MAX_DELAY_SECONDS
    wait_until(lambda: query.get_status()["state"] == "succeeded", timeout_seconds)
    status = query.get_status()
    assert status["state"] in ("running", "succeeded"), status
    return bool(status["state"] == "running")


def test_slow_link_does_not_delay_the_first_query(request: pytest.FixtureRequest, tmp_path: Path) -> None:
    output = subprocess.check_output([sys.executable, "-m", "known_bugs.test_slow_link", tmp_path])
    if json.loads(output):
        # The marker is conditional, because the leader's verdict takes 2 to 7 s.
        request.applymarker(pytest.mark.xfail(raises=pytest.fail.Exception, reason="K15: the verdict came late"))
        pytest.fail(f"the query took over {MAX_DELAY_SECONDS} s longer than without the fault")


if __name__ == "__main__":
    enter_namespaces()
    print(json.dumps(is_delayed_by_slow_link(Path(sys.argv[1]))))
