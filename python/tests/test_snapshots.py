"""Pinned snapshots and provenance, through each interface."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from clusters.base import select_distribution
from clusters.local import LocalCluster
from clusters.waiting import wait_until

import kelvin

QUERY: dict[str, Any] = {
    "bbox": [15, 0, 45, 30],
    "time": ["2026-01-01T00:00:00Z", "2026-01-04T00:00:00Z"],
    "grid": {"resolution": 10},
    "aggregates": {"total": {"op": "sum", "value": "value"}},
}


def write_tile(directory: Path, day: int, value: float) -> Path:
    """Write two readings of value on the day, at the longitudes 10 day and 10 day + 1."""
    times = np.array([f"2026-01-0{day}T06", f"2026-01-0{day}T18"], "datetime64[ns]")
    columns = {"lat": [1.0, 2.0], "lon": [10.0 * day, 10.0 * day + 1], "time": times, "value": [value, value]}
    path = directory / f"{day}.nc"
    xr.Dataset({name: ("point", values) for name, values in columns.items()}).to_netcdf(path)
    return path


def ingest_days(client: kelvin.Client, dataset: str, directory: Path) -> None:
    client.ingest(dataset, [write_tile(directory, day, day) for day in range(1, 6)])


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


@pytest.fixture
def dataset(client: kelvin.Client, tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> str:
    ingest_days(client, request.node.name, tmp_path_factory.mktemp("days"))
    return str(request.node.name)


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    cluster = LocalCluster(select_distribution(), tmp_path / "cluster")
    with cluster.run_nodes("--storage", "2", "--compute", "1"):
        yield cluster


def test_pins_through_the_command_line(
    cluster: LocalCluster, client: kelvin.Client, dataset: str, tmp_path: Path
) -> None:
    (pin,) = cluster.run_command("snapshot", "pin", dataset, "figure 3")
    client.delete_tile(dataset, "2.nc")
    (alias,) = cluster.run_command("snapshot", "pin", dataset, "alias", "--version", str(pin["version"]))
    assert cluster.run_command("snapshot", "list", dataset) == [{"snapshots": [alias, pin]}]
    assert pin in cluster.run_command("snapshot", "list")[0]["snapshots"]
    assert (alias["version"], alias["user"]) == (pin["version"], "admin")

    query_file = tmp_path / "query.json"
    query_file.write_text(json.dumps(QUERY | {"dataset": dataset, "snapshot_version": pin["version"] + 2}))
    (reply,) = cluster.run_command("query", query_file, "--snapshot", "figure 3", "--output", tmp_path / "a.zarr")
    assert reply["snapshot_version"] == pin["version"]
    assert xr.open_zarr(tmp_path / "a.zarr").total.sum().compute() == 10

    assert cluster.run_command("snapshot", "pin", dataset, "alias", status=2)[0]["error"]["code"] == "conflict"
    assert "unpin" in cluster.run_command("dataset", "delete", dataset, status=2)[0]["error"]["message"]
    cluster.run_command("snapshot", "unpin", dataset, "alias")
    assert cluster.run_command("snapshot", "unpin", dataset, "alias", status=2)[0]["error"]["code"] == "not_found"


def test_invalid_pins_and_queries_are_rejected(cluster: LocalCluster, client: kelvin.Client, dataset: str) -> None:
    query = QUERY | {"dataset": dataset}
    client.pin_snapshot(dataset, "paper", np.int64(client.query(query).snapshot_version))
    for keys, message in [
        ({"snapshot": "papre"}, r"include \[paper\]"),
        ({"snapshot": 5}, "belongs in snapshot_version"),
        ({"snapshot": "paper", "snapshot_version": 1}, "not both"),
    ]:
        with pytest.raises(kelvin.InvalidQueryError, match=message):
            client.query(query | keys)
    for name, version in [("-a", None), ("a/b", None), ("a", 10**9), ("a", -1), ("a", 0), ("a", 1.5)]:
        with pytest.raises(kelvin.InvalidInputError):
            client.pin_snapshot(dataset, name, version)
    with pytest.raises(kelvin.NotFoundError):
        client.pin_snapshot("absent", "a")
    path = f"/v1/datasets/{dataset}/snapshots/a"
    assert cluster.send_request("PUT", path, cluster.token, b'{"snapshot_version": 1}').status == 400
    assert [pin["name"] for pin in client.list_snapshots(dataset)] == ["paper"]


def test_only_the_owner_or_an_admin_unpins(cluster: LocalCluster, dataset: str) -> None:
    owner, other, reader = (
        cluster.run_command("user", "add", name, "--role", role)[0]["token"]
        for name, role in [("ada", "ingest"), ("bob", "ingest"), ("eve", "query")]
    )
    path = f"/v1/datasets/{dataset}/snapshots/paper"
    assert cluster.send_request("PUT", path, reader).status == 403
    for remover in (owner, cluster.token):
        assert cluster.send_request("PUT", path, owner).json()["user"] == "ada"
        assert cluster.send_request("DELETE", path, other).status == 403
        assert cluster.send_request("DELETE", path, remover).status == 200
        assert cluster.create_client(reader).list_snapshots(dataset) == []


def test_every_output_has_the_same_provenance(
    cluster: LocalCluster, client: kelvin.Client, dataset: str, tmp_path: Path
) -> None:
    query = QUERY | {"dataset": dataset, "where": "value < 9 and value > 0 and value & 8 == 0"}
    remote = client.submit(query)
    result = remote.get_result()
    expected = [
        {key: tile[key] for key in ("tile_id", "version", "source", "content_hash")}
        for tile in (client._transport.request_json("GET", f"/v1/datasets/{dataset}/tiles/{day}.nc") for day in (2, 3))
    ]
    expected.sort(key=lambda tile: tile["version"])
    client.ingest(dataset, write_tile(tmp_path, 2, 7), replace=True)
    cluster.run_command("dataset", "compact", dataset)

    assert list(client.list_provenance(result)) == expected
    result.to_netcdf(tmp_path / "xarray.nc")
    result.to_zarr(tmp_path / "xarray.zarr", consolidated=False)
    for suffix in ("zarr", "nc", "tif", "png"):
        remote.save_result(tmp_path / f"output.{suffix}")
    for path in [*tmp_path.glob("output.*"), *tmp_path.glob("xarray.*")]:
        assert cluster.run_command("provenance", path) == expected, path
    assert list(client.list_provenance(tmp_path / "output.png")) == expected

    query_file = tmp_path / "query.json"
    query_file.write_text(json.dumps(query))
    assert cluster.run_command("provenance", query_file, "--snapshot-version", str(result.snapshot_version)) == expected
    page = cluster.send_request("POST", "/v1/provenance?limit=1", cluster.token, query_file.read_bytes()).json()
    assert [tile["tile_id"] for tile in page["tiles"]] == ["3.nc"]
    assert "next_after" in page

    triangle = {"type": "Polygon", "coordinates": [[[25, 0], [40, 0], [30, 10], [25, 0]]]}
    assert [tile["tile_id"] for tile in client.list_provenance(client.query(query | {"mask": triangle}))] == ["3.nc"]


def test_provenance_of_other_files_is_an_error(client: kelvin.Client, dataset: str, tmp_path: Path) -> None:
    result = client.query(QUERY | {"dataset": dataset})
    with pytest.raises(kelvin.ConflictError, match="this cluster is"):
        list(client.list_provenance(result.assign_attrs(cluster_id="0123456789abcdef")))
    for name in ("empty.png", "empty.nc", "empty.csv"):
        (tmp_path / name).touch()
    for other in [
        result.drop_attrs(),
        write_tile(tmp_path, 1, 1),
        tmp_path,
        tmp_path / "absent",
        *tmp_path.glob("empty.*"),
    ]:
        with pytest.raises(kelvin.InvalidInputError):
            list(client.list_provenance(other))


def test_pin_outlives_retention_compaction_elections_and_a_restore(own_cluster: LocalCluster, tmp_path: Path) -> None:
    client, query = own_cluster.create_client(), QUERY | {"dataset": "days", "cache": False}
    ingest_days(client, "days", tmp_path)
    expected = client.query(query)
    expected_tiles = list(client.list_provenance(expected))
    client.pin_snapshot("days", "paper", expected.snapshot_version)
    backup_file = tmp_path / "backup"
    own_cluster.run_command("cluster", "backup", backup_file)

    def check_pin() -> None:
        result = client.query(query | {"snapshot": "paper"})
        xr.testing.assert_identical(result.total, expected.total)
        assert result.total.dtype == expected.total.dtype
        assert list(client.list_provenance(result)) == expected_tiles

    def is_purged(version: int) -> bool:
        try:
            list(client.list_provenance(expected.assign_attrs(snapshot_version=version)))
        except kelvin.InvalidInputError as error:
            return "past the retention" in str(error)
        return False

    (unpinned,) = client.ingest("days", write_tile(tmp_path, 2, 0.1), replace=True)
    own_cluster.run_command("dataset", "compact", "days")
    client.delete_tiles("days", ["2.nc", "3.nc"])
    own_cluster.run_command("cluster", "retention", "--snapshot-seconds", "1")
    own_cluster.kill_processes([own_cluster.list_process_ids()[own_cluster.get_status()["leader"]]])
    assert wait_until(lambda: is_purged(unpinned.version), 60)
    own_cluster.run_command("dataset", "compact", "days")
    check_pin()

    # The backup names the tiles' own files, which the compactions have deleted.
    own_cluster.run_command("cluster", "stop")
    own_cluster.restore_backup(backup_file)
    own_cluster.run_command("cluster", "start")
    client = own_cluster.create_client()
    assert wait_until(lambda: own_cluster.get_status()["segment_count"] > 0, 60)
    check_pin()
