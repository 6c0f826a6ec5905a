"""Deleting tiles and datasets, through each interface."""

import json
import subprocess
from collections.abc import Callable
from datetime import date
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import urllib3
import xarray as xr
from clusters.local import LocalCluster

import kelvin
from kelvin.command import find_command

CommandRunner = Callable[..., tuple[int, list[Any]]]


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


@pytest.fixture(scope="module")
def tile_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Tile N has two readings of value N on day N, at longitudes 10 N and 10 N + 1."""
    directory = tmp_path_factory.mktemp("days")
    for day in range(1, 6):
        times = np.array([f"2026-01-0{day}T06", f"2026-01-0{day}T18"], "datetime64[ns]")
        columns = {"lat": [1.0, 2.0], "lon": [10.0 * day, 10.0 * day + 1], "time": times, "value": [day, day]}
        xr.Dataset({name: ("point", values) for name, values in columns.items()}).to_netcdf(directory / f"{day}.nc")
    return directory


@pytest.fixture
def dataset(client: kelvin.Client, tile_directory: Path, request: pytest.FixtureRequest) -> str:
    client.ingest(request.node.name, tile_directory)
    return request.node.name


@pytest.fixture
def run_command(cluster_directory: Path) -> CommandRunner:
    def run_dataset_command(*arguments: str) -> tuple[int, list[Any]]:
        command = [find_command(), "dataset", *arguments, "--json", "--cluster", cluster_directory]
        process = subprocess.run(command, stdout=subprocess.PIPE)
        return process.returncode, [json.loads(line) for line in process.stdout.splitlines()]

    return run_dataset_command


def sum_values(client: kelvin.Client, dataset: str, **keys: Any) -> float:
    query = {"dataset": dataset, "bbox": [0, 0, 90, 90], "grid": {"resolution": 90}}
    return client.query(query | {"aggregates": {"total": {"op": "sum", "value": "value"}}} | keys).total.item()


def test_box_across_both_0_and_180_is_a_valid_filter(client: kelvin.Client, tmp_path: Path) -> None:
    columns = {"lat": [1.0, 1.0, 2.0, 2.0], "lon": [150.0, 230.0, 310.0, 30.0], "value": [1, 2, 3, 4]}
    coordinates = {"time": np.datetime64("2026-01-01", "ns")}
    xr.Dataset({name: ("point", values) for name, values in columns.items()}, coordinates).to_netcdf(tmp_path / "a.nc")
    client.ingest("wide", tmp_path)
    bbox = client.describe_dataset("wide")["extent"]["bbox"]
    assert bbox == pytest.approx([150, 1, 30, 2], abs=1 / 64)
    assert client.delete_tiles("wide", bbox=bbox).tile_ids == ["a.nc"]


def test_only_tiles_that_meet_every_condition_are_deleted(client: kelvin.Client, dataset: str) -> None:
    assert len(client.delete_tiles(dataset, id_pattern="*.nc", dry_run=True).tile_ids) == 5
    assert client.delete_tiles(dataset, []).tile_ids == []
    with pytest.raises(kelvin.InvalidInputError, match="at least one of"):
        client.delete_tiles(dataset)
    deletion = client.delete_tiles(dataset, time=[date(2026, 1, 1), "2026-01-03T12:00Z"], bbox=[10.5, 0, 90, 90])
    assert (deletion.tile_ids, deletion.reading_count, deletion.remaining_tile_count) == (["2.nc"], 2, 4)
    assert client.delete_tiles(dataset, ["5.nc", "2.nc"]).tile_ids == ["5.nc"]
    assert sum_values(client, dataset) == 2 * (1 + 3 + 4)
    assert sum_values(client, dataset, snapshot_version=deletion.base_version) == 30


def test_deleted_dataset_is_hidden_until_it_is_undeleted(
    client: kelvin.Client, cluster: LocalCluster, dataset: str, tile_directory: Path
) -> None:
    client.ingest(dataset, tile_directory, skip_unchanged=True)
    assert sum_values(client, dataset) == 30
    deleted_version = client.delete_dataset(dataset)["deleted_version"]
    assert f"user admin deleted dataset {dataset}, with 5 tiles" in cluster.read_logs()
    assert dataset not in [entry["name"] for entry in client.list_datasets()]
    with pytest.raises(kelvin.InvalidQueryError, match="was deleted"):
        sum_values(client, dataset)
    for skip_unchanged in (False, True):
        with pytest.raises(kelvin.KelvinError, match="was deleted"):
            client.ingest(dataset, tile_directory, skip_unchanged=skip_unchanged)
    assert sum_values(client, dataset, snapshot_version=deleted_version - 1) == 30
    assert client.undelete_dataset(dataset)["tile_count"] == 5
    assert sum_values(client, dataset) == 30


def test_ingest_role_cannot_delete_in_bulk(client: kelvin.Client, cluster: LocalCluster, dataset: str) -> None:
    user = cluster.transport.request_json("PUT", "/v1/users/uploader", b'{"role": "ingest"}')
    uploader = cluster.create_client(user["token"])
    with pytest.raises(kelvin.AuthenticationError):
        uploader.delete_dataset(dataset)
    with pytest.raises(kelvin.AuthenticationError):
        uploader.delete_tiles(dataset, id_pattern="*")
    assert sum_values(client, dataset) == 30


def test_commands_delete_only_with_yes(client: kelvin.Client, run_command: CommandRunner, dataset: str) -> None:
    status, [reply] = run_command("delete-tiles", dataset, "--id-pattern=*")
    assert status == 2
    assert "would delete 5 of the 5 tiles" in reply["error"]["message"]
    assert run_command("delete-tiles", dataset, "--yes")[0] == 2
    assert run_command("delete-tiles", dataset, "--id-pattern", "", "--yes")[0] == 2
    assert run_command("delete-tiles", dataset, "--bbox", "-5,0,15,5", "--dry-run", "--yes") == (
        0,
        [{"tile_id": "1.nc"}],
    )
    assert sum_values(client, dataset) == 30
    assert run_command("delete-tiles", dataset, "--time", "2026-01-02,2026-01-04", "--yes")[1][0]["tile_count"] == 2
    assert run_command("delete-tiles", dataset, "1.nc", "5.nc", "--yes")[1][0]["tile_count"] == 2
    assert sum_values(client, dataset) == 8
    assert run_command("delete", dataset)[1][0]["tile_count"] == 1
    assert run_command("describe", dataset)[0] == 2
    assert run_command("undelete", dataset)[0] == 0
    assert sum_values(client, dataset) == 8


def test_delayed_http_retry_keeps_later_ingest(
    client: kelvin.Client, cluster_directory: Path, dataset: str, tile_directory: Path
) -> None:
    status = client.get_cluster_status()
    headers = {"Authorization": f"Bearer {(cluster_directory / 'token').read_text().strip()}", "Idempotency-Key": "k"}

    def send_deletion(**body: Any) -> urllib3.BaseHTTPResponse:
        url = f"{status['endpoints'][0]}/v1/datasets/{dataset}/deletions"
        return urllib3.request("POST", url, json=body, headers=headers, timeout=60)

    request = {"filter": {"id_pattern": "*"}, "base_version": status["version"]}
    assert send_deletion(filter=request["filter"]).status == 400
    assert send_deletion(filter=request["filter"], base_version=10**9).status == 400
    assert send_deletion(**request, dryrun=True).status == 400
    tile_ids = send_deletion(**request).json()["tile_ids"]
    assert len(tile_ids) == 5
    client.ingest(dataset, tile_directory)
    assert send_deletion(**request).json()["tile_ids"] == tile_ids
    assert sum_values(client, dataset) == 30


@pytest.mark.filterwarnings("ignore:the query selected no readings")
def test_query_sees_all_or_none_of_a_deletion_of_several_steps(cluster: LocalCluster, client: kelvin.Client) -> None:
    tile_count = 1100
    cluster.run_command("generate", "many", f"--tiles={tile_count}", "--size=2")
    query = {"dataset": "many", "bbox": [-180, -90, 180, 90], "grid": {"resolution": 180}}
    query |= {"aggregates": {"count": {"op": "count"}}}
    deletion = client.delete_tiles("many", id_pattern="*")
    assert len(set(deletion.tile_ids)) == len(deletion.tile_ids) == tile_count
    counts = [
        client.query(query | {"snapshot_version": version})["count"].sum().item()
        for version in range(deletion.base_version, deletion.version + 1)
    ]
    assert counts[0] > 0
    assert set(counts) == {counts[0], 0}
