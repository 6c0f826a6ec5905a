import signal

import pytest
from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for_query, wait_until

from kelvin.query import RemoteQuery
from known_bugs.start_options import create_start_options

TERM_COUNT = 100
QUERY_TIMEOUT_SECONDS = 400
ALWAYS_TRUE_FILTER = " + ".join(f"sin(lat * {1 + index / 64} + lon)" for index in range(TERM_COUNT)) + " > -1000"
QUERY = create_query("large", 36) | {
    "aggregates": {"count": {"op": "count"}},
    "where": ALWAYS_TRUE_FILTER,
    "cache": False,
}


def count_scanning_nodes(query: RemoteQuery, expected_reading_count: int) -> int:
    status = wait_for_query(query, QUERY_TIMEOUT_SECONDS)
    assert query.get_result(lazy=False, progress=False)["count"].sum() == expected_reading_count
    return sum(node["reading_count"] > 0 for node in status["stats"]["nodes"])


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="a running query gets no further nodes")
def test_running_query_spreads_to_returning_nodes(cluster: LocalCluster) -> None:
    with cluster.run_nodes(*create_start_options(storage_count=2, compute_count=4)) as client:
        reading_count = sum(tile["reading_count"] for tile in cluster.run_command("generate", "large", "--tiles", "48"))
        assert count_scanning_nodes(client.submit(QUERY), reading_count) >= 2

        def count_live_compute_nodes() -> int:
            return sum(node["role"] == "compute" and node["state"] == "live" for node in cluster.get_status()["nodes"])

        stopped_node_ids, process_ids = cluster.list_node_ids("compute")[1:], cluster.list_process_ids()
        cluster.kill_processes([process_ids[node_id] for node_id in stopped_node_ids], signal.SIGTERM)
        assert wait_until(lambda: count_live_compute_nodes() == 1, 60)
        query = client.submit(QUERY)
        # A scheduler may also keep the query queued until the nodes return.
        wait_until(lambda: query.get_status()["state"] == "running", 5)
        cluster.start_nodes(stopped_node_ids)
        progress = query.get_status()["progress"] or 0
        if count_scanning_nodes(query, reading_count) < 2:
            assert progress <= 0.5, "the nodes returned too late; increase --tiles"
            pytest.fail(f"one node scanned every reading, although four were live from progress {progress:.2f}")
