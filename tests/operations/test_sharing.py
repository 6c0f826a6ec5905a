"""Users' shares and limits, and queries that grow, as docs/sharing.md describes them."""

import json
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for, wait_for_query, wait_until
from known_bugs.start_options import create_start_options

import kelvin
from kelvin.errors import RefusedError
from kelvin.query import RemoteQuery

TERM_COUNT = 100
QUERY_TIMEOUT_SECONDS = 400
ALWAYS_TRUE_FILTER = " + ".join(f"sin(lat * {1 + index / 64} + lon)" for index in range(TERM_COUNT)) + " > -1000"
QUERY = create_query("large", 36) | {
    "aggregates": {"count": {"op": "count"}},
    "where": ALWAYS_TRUE_FILTER,
    "cache": False,
}

LONG_QUERY_COUNT = 12
WIDE_QUERY = QUERY | {"grid": {"resolution": 0.125}, "strategy": "replicated"}
"""A few of these fill the compute nodes' memory."""


@pytest.fixture
def cluster(distribution: Path, tmp_path: Path) -> LocalCluster:
    """A cluster that has not been started."""
    return LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")


@pytest.fixture(scope="module")
def small_cluster(distribution: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A running cluster, on which QUERY takes over a minute."""
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path_factory.mktemp("sharing") / "cluster")
    with cluster.run_nodes(*create_start_options(storage_count=2, compute_count=1), "--set", "node.core_count=1"):
        cluster.run_command("generate", "large", "--tiles", "96")
        cluster.generate_tiles("small", "0:4")
        yield cluster


def add_user(cluster: LocalCluster, name: str) -> kelvin.Client:
    return cluster.create_client(cluster.run_command("user", "add", name)[0]["token"])


def test_short_query_passes_long_ones_that_a_revocation_then_cancels(small_cluster: LocalCluster) -> None:
    heavy_client, light_client = add_user(small_cluster, "heavy"), add_user(small_cluster, "light")
    long_queries = [
        heavy_client.submit(WIDE_QUERY | {"where": ALWAYS_TRUE_FILTER + str(index)})
        for index in range(LONG_QUERY_COUNT)
    ]

    def list_states() -> list[str]:
        return [query.get_status()["state"] for query in long_queries]

    wait_for(lambda: "waiting for memory:" in (long_queries[-1].get_status().get("reason") or ""), "memory is full")
    short_query = light_client.submit(WIDE_QUERY | {"dataset": "small"})
    assert wait_for_query(short_query)["state"] == "succeeded"
    assert set(list_states()) == {"queued", "running"}

    admin_client = small_cluster.create_client()
    admin_client.revoke_user("heavy")
    assert {admin_client.get_query(query.id).get_status()["state"] for query in long_queries} == {"cancelled"}


def test_limits_of_a_user(small_cluster: LocalCluster) -> None:
    client, admin_client = add_user(small_cluster, "ada"), small_cluster.create_client()
    small_cluster.run_command("user", "set-limits", "ada", "--max-queries", "2", "--max-running-queries", "1")
    expected_user = {"name": "ada", "role": "query", "limits": {"max_queries": 2, "max_running_queries": 1}}
    assert expected_user in admin_client.list_users()
    first_query = client.submit(QUERY)
    wait_for(lambda: first_query.get_status()["state"] == "running", "the first query runs")
    second_query = client.submit(create_query("small"))
    wait_for(lambda: "max_running_queries is 1" in (second_query.get_status().get("reason") or ""), "it is queued")
    with pytest.raises(RefusedError, match="max_queries is 2"):
        client.submit(QUERY)

    second_query.cancel()
    admin_client.set_user_limits("ada", max_query_seconds=1)
    with pytest.raises(RefusedError, match="max_query_seconds of 1"):
        first_query.wait(progress=False)


def test_timeout_of_a_query(small_cluster: LocalCluster, tmp_path: Path) -> None:
    with pytest.raises(RefusedError, match="timeout_seconds of 1"):
        small_cluster.create_client().query(QUERY, progress=False, timeout_seconds=1)
    arguments = ("query", "-", "--timeout-seconds", "1", "--output", tmp_path / "result.zarr")
    reply = small_cluster.run_command(*arguments, standard_input=json.dumps(QUERY), status=3)[-1]
    assert "timeout_seconds of 1" in reply["error"]["message"]


def count_scanning_nodes(query: RemoteQuery, expected_reading_count: int) -> int:
    status = wait_for_query(query, QUERY_TIMEOUT_SECONDS)
    assert query.get_result(lazy=False, progress=False)["count"].sum() == expected_reading_count
    return sum(node["reading_count"] > 0 for node in status["stats"]["nodes"])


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
