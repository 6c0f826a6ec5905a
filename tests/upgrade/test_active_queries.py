"""This release plans a query differently, so it cannot add to the slices that an earlier one has finished."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import xarray as xr
from clusters.local import LocalCluster

import kelvin
from kelvin.transport import JsonObject

TESTED_COMMITS = ("d27fe60c", "4cb9b28")

_RETRY_TIMEOUT_SECONDS = 600
_QUERY = {
    "dataset": "large",
    "bbox": [-180, -90, 180, 90],
    "grid": {"width": 4096, "height": 2048},
    "strategy": "partitioned",
    "aggregates": {"count": {"op": "count"}, "variance": {"op": "variance", "value": "sst"}},
}


def generate_dataset(cluster: LocalCluster) -> None:
    cluster.run_command("generate", "large", "--tiles", "288", "--size", "256")


def list_slices(cluster: LocalCluster, query_id: str) -> JsonObject:
    return cluster.transport.request_json("GET", f"/v1/queries/{query_id}/slices")


def assert_values(actual: xr.Dataset, expected: xr.Dataset) -> None:
    xr.testing.assert_equal(actual.reset_coords(drop=True), expected.reset_coords(drop=True))


def test_running_and_queued_queries_end_with_the_exact_grid(
    cluster: LocalCluster, release_cluster: LocalCluster
) -> None:
    """One client downloads throughout the upgrade, and others start after it."""
    with ThreadPoolExecutor() as pool:
        with release_cluster.run_nodes():
            generate_dataset(release_cluster)
            client = kelvin.Client(release_cluster.create_transport(retry_timeout_seconds=_RETRY_TIMEOUT_SECONDS))
            process_ids = release_cluster.list_process_ids()
            running_query = client.submit(_QUERY)
            download = pool.submit(running_query.get_result, False)
            while not list_slices(release_cluster, running_query.id)["slices"]:
                assert running_query.get_status()["state"] in ("queued", "running")
            for node_id in release_cluster.list_node_ids("compute"):
                os.kill(process_ids[node_id], signal.SIGSTOP)
            queued_query = client.submit(_QUERY)
            states = [query.get_status()["state"] for query in (running_query, queued_query)]
            release_cluster.kill_processes(process_ids.values())
        assert states[0] == "running"
        assert states[1] in ("queued", "running")
        with cluster.run_nodes():
            results = [download.result(), running_query.get_result(True).load(), queued_query.get_result()]
            expected = client.query(_QUERY)
    assert expected["count"].sum() > 0
    for result in results:
        assert_values(result, expected)


def test_result_that_loses_some_slices_is_recomputed(cluster: LocalCluster, release_cluster: LocalCluster) -> None:
    earlier_packs = set(cluster.list_packs())
    with release_cluster.run_nodes() as client:
        generate_dataset(release_cluster)
        queries = [client.submit(_QUERY) for _ in range(2)]
        expected = queries[0].get_result(False)
        queries[1].wait()
    packs = set(cluster.list_packs()) - earlier_packs
    slice_names = sorted({path.name for path in packs})
    assert len(slice_names) > 1
    for path in packs:
        if path.name in slice_names[::2]:
            path.unlink()
    with cluster.run_nodes() as client:
        for query, is_lazy in zip(queries, (False, True), strict=True):
            assert_values(client.get_query(query.id).get_result(is_lazy), expected)
