"""Requests below, at and above each documented limit get an exact result or a stated refusal, and end no process."""

import json
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import netCDF4
import pytest
from clusters.local import LocalCluster

import kelvin
from kelvin.errors import KelvinError
from kelvin.transport import JsonObject
from operations.limit_queries import DATASET, LIMITS, REGIONAL_DATASET, create_grid_query, create_sum_query
from operations.limit_readings import SEED, assert_exact_result, write_points

MAX_QUEUE_LENGTH = 1000
OFFSETS = (-1, 0, 1)
STRATEGIES = ("auto", "replicated", "partitioned", "hybrid")
START_OPTIONS = {"default": (), "small": ("--compute-memory", "8MiB", "--coordinator-memory", "128MiB")}


@pytest.fixture(scope="module", params=START_OPTIONS)
def node_size(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture(scope="module")
def cluster(node_size: str, distribution: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp(node_size)
    cluster = LocalCluster(distribution / "bin/kelvin", directory / "cluster")
    with cluster.run_nodes("--set", "node.warmup_seconds=0", *START_OPTIONS[node_size]) as client:
        for dataset in (DATASET, REGIONAL_DATASET):
            client.ingest(dataset, write_points(directory / f"{dataset}.nc", dataset))
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[kelvin.Client]:
    """A client. Its teardown fails if a node's process has ended."""
    expected_process_ids = cluster.list_process_ids()
    assert all(expected_process_ids.values())
    yield kelvin.connect(cluster.directory)
    assert cluster.list_process_ids() == expected_process_ids
    assert not [path for path in cluster.directory.glob("logs/*.log") if "OutOfMemoryError" in path.read_text()]


def check_query(client: kelvin.Client, limit_name: str, offset: int, strategy: str, is_refusable: bool) -> None:
    """Run the query of size maximum + offset.

    A refusal that states an amount of memory passes if is_refusable, and for a forced strategy near 2^36 cells.
    """
    limit = LIMITS[limit_name]
    query = limit.create_query(limit.maximum + offset)
    if limit_name != "query_bytes":
        query["strategy"] = strategy
    case = f"{limit_name}{offset:+} under {strategy}"
    try:
        result = client.query(query, progress=False)
    except KelvinError as error:
        code, message = error.code, str(error)
    else:
        assert offset <= 0, f"{case} was accepted"
        assert_exact_result(query, result)
        return
    if offset > 0:
        assert code == limit.error_code, f"{case}: {message}"
        assert str(limit.maximum) in message.replace(",", ""), f"{case}: {message}"
    else:
        assert is_refusable or (limit_name == "cells" and strategy != "auto"), f"{case}: {message}"
        assert code == "refused", f"{case}: {message}"
        assert re.search(r"\d ?([kKMGT]i?B|bytes)", message), f"{case}: {message}"


def test_single_queries(client: kelvin.Client, node_size: str) -> None:
    for limit_name in LIMITS:
        for offset in OFFSETS:
            check_query(client, limit_name, offset, "auto", is_refusable=node_size == "small")


def test_burst_of_queries(client: kelvin.Client, node_size: str) -> None:
    random = Random(SEED)
    cases = [(name, offset, random.choice(STRATEGIES)) for name in LIMITS for offset in (*OFFSETS, 0, 0, 0)]
    random.shuffle(cases)
    with ThreadPoolExecutor(len(cases)) as executor:
        for future in [executor.submit(check_query, client, *case, node_size == "small") for case in cases]:
            future.result()


def test_coordinates_at_the_heap_share(client: kelvin.Client, cluster: LocalCluster, node_size: str) -> None:
    max_width = (128 << 20) // 64 // 8 - 1  # of a small coordinator
    query = create_grid_query(max_width, 1)
    with ThreadPoolExecutor(16) as executor:
        # A new client does not know the leader, so followers forward some of the requests.
        for result in executor.map(lambda _: kelvin.connect(cluster.directory).query(query, progress=False), range(16)):
            assert_exact_result(query, result)
    query = create_grid_query(max_width + 1, 1)
    if node_size == "small":
        with pytest.raises(kelvin.RefusedError, match="--coordinator-memory"):
            client.submit(query)
    else:
        assert_exact_result(query, client.query(query, progress=False))


def test_name_lengths(client: kelvin.Client, cluster: LocalCluster, tmp_path: Path) -> None:
    path, transport, query = write_points(tmp_path / "points.nc"), client._transport, create_sum_query()

    def check_dataset_name(name: str) -> None:
        client.ingest(name, path)
        assert_exact_result(query, client.query(query | {"dataset": name}))

    def check_tile_id(tile_id: str) -> None:
        dataset = f"tile-id-{len(tile_id)}"
        cluster.run_command("ingest", dataset, path, "--tile-id", tile_id)
        assert [tile["tile_id"] for tile in client.list_tiles(dataset)] == [tile_id]

    def check_user_name(name: str) -> None:
        assert transport.request_json("PUT", f"/v1/users/{name}", b'{"role": "query"}')["name"] == name

    def check_idempotency_key(key: str) -> None:
        body = json.dumps(query).encode()
        first, second = (transport.request_json("POST", "/v1/queries", body, idempotency_key=key) for _ in range(2))
        assert first == second
        assert_exact_result(query, client.get_query(first["query_id"]).get_result())

    max_lengths = {check_dataset_name: 128, check_tile_id: 1024, check_user_name: 128, check_idempotency_key: 256}
    with ThreadPoolExecutor(len(max_lengths) * len(OFFSETS)) as executor:
        cases = [
            (max_length, offset, executor.submit(check, "x" * (max_length + offset)))
            for check, max_length in max_lengths.items()
            for offset in OFFSETS
        ]
    for max_length, offset, future in cases:
        if offset <= 0:
            future.result()
        else:
            with pytest.raises((KelvinError, RuntimeError), match=rf"\b{max_length}\b"):
                future.result()


def write_wide_point(path: Path, variable_count: int) -> Path:
    """Write one reading whose variable v<i> has the value i."""
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("point", 1)
        values = {"lat": 0, "lon": 0} | {f"v{index}": index for index in range(variable_count)}
        for variable in [file.createVariable(name, "f4", "point") for name in values]:
            variable[:] = values[variable.name]
    return path


def test_variables_in_a_tile(client: kelvin.Client, tmp_path: Path) -> None:
    with pytest.raises(KelvinError, match=r"4,?096"):
        client.ingest("wide", write_wide_point(tmp_path / "above.nc", 4097), time="2026-01-01")
    client.ingest("wide", write_wide_point(tmp_path / "at.nc", 4096), time="2026-01-01")
    assert client.query(create_sum_query(["v4095"]) | {"dataset": "wide"})["a0"].sum() == 4095


def submit_burst(client: kelvin.Client, query: JsonObject, executor: ThreadPoolExecutor) -> list[kelvin.RemoteQuery]:
    """Submit query MAX_QUEUE_LENGTH + 1 times, and return the accepted ones. Only a full queue may refuse it."""

    def submit_query(_: int) -> kelvin.RemoteQuery | None:
        try:
            return client.submit(query)
        except kelvin.RefusedError as error:
            if f"max_queue_length is {MAX_QUEUE_LENGTH}" not in str(error):
                raise
            return None

    accepted_queries = [accepted for accepted in executor.map(submit_query, range(MAX_QUEUE_LENGTH + 1)) if accepted]
    assert len(accepted_queries) >= MAX_QUEUE_LENGTH * 0.9  # the last tenth is reserved for other users
    return accepted_queries


def test_burst_of_short_queries(client: kelvin.Client) -> None:
    query = create_sum_query()
    with ThreadPoolExecutor(16) as executor:
        queries = submit_burst(client, query, executor)
        for result in executor.map(lambda accepted: accepted.get_result(progress=False), queries):
            assert_exact_result(query, result)


def test_burst_of_long_queries_fills_the_queue(client: kelvin.Client, node_size: str) -> None:
    grid_size = 16_384 if node_size == "small" else 65_536  # the plan fits a node, and the state needs many passes
    with ThreadPoolExecutor(16) as executor:
        queries = submit_burst(client, create_grid_query(grid_size, grid_size), executor)
        list(executor.map(kelvin.RemoteQuery.cancel, queries))
    assert len(queries) <= MAX_QUEUE_LENGTH
    failed_statuses = client._transport.request_json("GET", "/v1/queries?state=failed")["queries"]
    query_ids = {accepted.id for accepted in queries}
    assert not [status["error"] for status in failed_statuses if status["query_id"] in query_ids]
    query = create_sum_query()
    assert_exact_result(query, client.query(query, progress=False))
