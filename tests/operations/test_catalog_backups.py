"""Loses every coordinator's disk, and restores the catalog from the storage nodes as docs/operations.md describes."""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.deployment import Deployment
from clusters.local import LocalCluster
from clusters.waiting import wait_for

TILE_SIZE = 8
GENERATE_ARGUMENTS = ["generate", "load", "--size", str(TILE_SIZE), "--tiles", "100000"]


@pytest.fixture
def deployment(distribution: Path, tmp_path: Path) -> Iterator[Deployment]:
    deployment = Deployment(distribution, tmp_path)
    try:
        deployment.start_nodes(*map(deployment.add_host, ["coordinator"] * 3 + ["storage"] * 4 + ["compute"]))
        yield deployment
    finally:
        for node in deployment.nodes:
            node.kill_process()


def list_backup_files(data_directory: Path, kind: str) -> list[Path]:
    """Return the files in the order of their command counts."""
    paths = (data_directory / "catalog-backups").glob(f"{kind}-*")
    return sorted(paths, key=lambda path: int(path.name.split("-")[2]))


def flip_middle_byte(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 0xFF
    path.write_bytes(content)


def test_installed_cluster_keeps_every_acknowledgement(deployment: Deployment, tmp_path: Path) -> None:
    client = deployment.create_client()
    deployment.generate_tiles("changed", "0:4")
    revoked_token = deployment.run_command("user", "add", "revoked")[-1]["token"]
    coordinators = deployment.get_nodes("coordinator")
    variables = {"KELVIN_ENDPOINT": ",".join(deployment.get_endpoints()), "KELVIN_TOKEN": deployment.token}
    command = [deployment.command, *GENERATE_ARGUMENTS, "--json", "--ca-file", deployment.ca_file]
    lines: list[str] = []
    with (
        subprocess.Popen(command, env=os.environ | variables, stdout=subprocess.PIPE, text=True) as load,
        ThreadPoolExecutor() as threads,
    ):
        try:
            threads.submit(lambda: [lines.append(line) for line in load.stdout])
            wait_for(lambda: len(lines) >= 50, "tiles are acknowledged")
            leader = deployment.get_leader()
            leader.kill_process()
            deployment.start_nodes(leader)
            wait_for(lambda: len(deployment.get_status()["catalog_backup_node_ids"]) == 3, "the new leader backs up")
            line_count = len(lines)
            wait_for(lambda: len(lines) >= line_count + 100, "tiles are acknowledged after the latest snapshot")
            metrics = deployment.send_request("GET", f"{deployment.get_leader().endpoint}/metrics", deployment.token)
            assert b"kelvin_catalog_backup_age_seconds " in metrics.data
            replace_options = ["--size", "32", "--tiles", "64", "--tile-range", "1:2", "--replace"]
            deployment.run_command("generate", "changed", *replace_options)
            deployment.run_command("user", "revoke", "revoked")
            client.delete_tile("changed", next(client.list_tiles("changed"))["tile_id"])
            expected_versions = {tile["tile_id"]: tile["version"] for tile in client.list_tiles("changed")}
            expected_result = client.query(create_query("changed"), lazy=False, progress=False)
            holder_ids = deployment.get_status()["catalog_backup_node_ids"]
            for node in coordinators:
                node.kill_process()
        finally:
            load.kill()
    records = [json.loads(line) for line in lines if line.endswith("\n")]
    acknowledged_versions = {record["tile_id"]: record["version"] for record in records if "error" not in record}
    for node in coordinators:
        node.wipe_disk()
    damaged_node, *_, stopped_node = [node for node in deployment.get_nodes("storage") if node.id in holder_ids]
    stopped_node.kill_process()
    for kind in ["snapshot", "commands"]:
        flip_middle_byte(list_backup_files(damaged_node.data_directory, kind)[-1])

    backup_file, host = tmp_path / "catalog.backup", coordinators[0]
    options = ["--config", host.directory / "cluster.properties", "--coordinator", host.id]
    report = deployment.run_command("cluster", "fetch-backup", backup_file, *options)[-1]
    assert report["is_complete"]
    assert report["absent_node_ids"] == [stopped_node.id]
    assert [entry.split("/")[0] for entry in report["damaged_files"]] == [damaged_node.id] * 2
    for node in coordinators:
        deployment.run_command("cluster", "restore", backup_file, node.data_directory)
    deployment.start_nodes(*coordinators)

    restored_versions = {tile["tile_id"]: tile["version"] for tile in client.list_tiles("load")}
    assert acknowledged_versions.items() <= restored_versions.items()
    assert {tile["tile_id"]: tile["version"] for tile in client.list_tiles("changed")} == expected_versions
    assert deployment.send_request("GET", "/v1/datasets", revoked_token).status == 401
    assert client.query(create_query("changed"), progress=False).equals(expected_result)
    reading_count = int(client.query(create_query("load"), progress=False).readings.sum())
    assert reading_count == len(restored_versions) * TILE_SIZE**2


def test_local_cluster_is_restored_twice_and_reports_missing_versions(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")
    start_options = ["--coordinators", "1", "--compute", "1", "--compute-memory", "32MiB"]
    for round_index in range(2):
        with cluster.run_nodes(*start_options) as client:
            cluster.generate_tiles("swath", f"{4 * round_index}:{4 * round_index + 4}")
            assert len(list(client.list_tiles("swath"))) == 4 * round_index + 4
            version = cluster.get_status()["version"]
        shutil.rmtree(cluster.directory / "data/coordinator-1/raft")
        backup_file = tmp_path / f"backup-{round_index}"
        report = cluster.run_command("cluster", "fetch-backup", backup_file)[-1]
        assert (report["version"], report["is_complete"]) == (version, True)
        assert backup_file.stat().st_mode & 0o777 == 0o600
        cluster.restore_backup(backup_file)

    with cluster.run_nodes() as client:
        assert int(client.query(create_query(), progress=False).readings.sum()) == 8 * 64 * 64
        wait_for(lambda: len(cluster.get_status()["catalog_backup_node_ids"]) == 2, "both nodes have a snapshot")
        cluster.generate_tiles("swath", "8:9")
        version = cluster.get_status()["version"]

    # The leader writes another snapshot if one storage node stops before it does.
    for pattern in ("commands-*", f"snapshot-*-*-{version}-*"):
        for path in cluster.directory.glob(f"data/storage-*/catalog-backups/{pattern}"):
            path.unlink()
    incomplete_file = tmp_path / "incomplete"
    refusal = cluster.run_command("cluster", "fetch-backup", incomplete_file, status=1)[-1]
    assert f"up to version {version}" in refusal["error"]["message"]
    assert not incomplete_file.exists()
    report = cluster.run_command("cluster", "fetch-backup", incomplete_file, "--allow-incomplete")[-1]
    assert (report["is_complete"], report["latest_known_version"]) == (False, version)
