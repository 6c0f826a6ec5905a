"""The procedures of docs/operations.md."""

import contextlib
import os
import shutil
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.deployment import DeployedNode, Deployment
from clusters.waiting import wait_for


@contextlib.contextmanager
def run_queries(deployment: Deployment) -> Iterator[None]:
    """Fail if, during the with block, a query fails or changes, or a tile has under two live replicas."""
    client = deployment.create_client()
    expected = client.query(create_query(), progress=False)
    is_stopping = threading.Event()

    def repeat_query() -> None:
        while True:
            is_last = is_stopping.wait(0.1)
            assert client.query(create_query(), progress=False).equals(expected)
            if is_last:
                return

    def watch_replicas() -> None:
        while not is_stopping.wait(0.1):
            running_ids = {node.id for node in deployment.nodes if node.process}
            tiles = list(client.list_tiles("swath"))
            running_ids |= {node.id for node in deployment.nodes if node.process}
            assert len(tiles) == 48
            for tile in tiles:
                assert len(running_ids & {*tile["replicas"]}) >= 2, tile

    with ThreadPoolExecutor() as pool:
        checks = [pool.submit(repeat_query), pool.submit(watch_replicas)]
        try:
            yield
        finally:
            is_stopping.set()
        for check in checks:
            check.result()


def remove_node(deployment: Deployment, node: DeployedNode) -> None:
    assert deployment.run_command("cluster", "drain", node.id)[-1]["is_drained"]
    node.stop_process()
    deployment.run_command("cluster", "remove-node", node.id)
    deployment.nodes.remove(node)
    assert deployment.get_node_status(node) == {}


@pytest.mark.skipif(
    "CI" not in os.environ and not shutil.which("systemd-analyze"), reason="systemd-analyze is not installed"
)
@pytest.mark.parametrize(("unit_name", "instance"), [("kelvin", "storage"), ("kelvin-storage", "disk1")])
def test_systemd_unit_is_valid(distribution: Path, tmp_path: Path, unit_name: str, instance: str) -> None:
    (tmp_path / "kelvin").symlink_to(distribution)
    unit = (distribution / f"deploy/{unit_name}@.service").read_text()
    unit_file = tmp_path / f"{unit_name}@{instance}.service"
    unit_file.write_text(unit.replace("/opt/", f"{tmp_path}/"))
    completed = subprocess.run(["systemd-analyze", "verify", unit_file], capture_output=True, text=True)
    assert (completed.returncode, completed.stderr) == (0, "")


def test_added_nodes_take_over_from_removed_ones(deployment: Deployment) -> None:
    with run_queries(deployment):
        storage, compute = deployment.add_host("storage"), deployment.add_host("compute")
        deployment.start_nodes(storage, compute)
        # Its even share of the 96 replicas is 24.
        wait_for(lambda: deployment.get_node_status(storage)["tile_count"] >= 16, "the tiles are rebalanced")
        for role in ("storage", "compute"):
            remove_node(deployment, deployment.get_nodes(role)[0])


def test_live_node_is_not_removed(deployment: Deployment) -> None:
    node = deployment.get_nodes("storage")[0]
    assert deployment.run_command("cluster", "remove-node", node.id, status=2)[-1]["error"]["code"] == "conflict"
    assert deployment.get_node_status(node)["state"] == "live"


def test_leader_is_replaced(deployment: Deployment) -> None:
    with run_queries(deployment):
        old = deployment.get_leader()
        deployment.nodes.remove(old)
        try:
            new = deployment.add_host("coordinator")
            deployment.start_node(new)
            wait_for(lambda: f"node {new.id} started" in deployment.read_logs(), "the new coordinator listens")
            members = [f"{node.id}={node.address}:7400" for node in deployment.get_nodes("coordinator")]
            deployment.run_command("cluster", "set-coordinators", *members)
        finally:
            old.stop_process()
    coordinators = {node["id"]: node["state"] for node in deployment.get_status()["nodes"] if "pid" not in node}
    assert coordinators == {node.id: "live" for node in deployment.get_nodes("coordinator")}


def test_one_node_of_each_role_is_restarted(deployment: Deployment) -> None:
    with run_queries(deployment):
        for node in (deployment.get_leader(), deployment.get_nodes("storage")[0], deployment.get_nodes("compute")[0]):
            if node.role != "coordinator":
                deployment.run_command("cluster", "drain", node.id)
            node.stop_process()
            deployment.start_nodes(node)
            if node.role != "coordinator":
                deployment.run_command("cluster", "drain", node.id, "--undo")


def test_catalog_is_restored_from_a_backup(deployment: Deployment, tmp_path: Path) -> None:
    def count_copies(*nodes: DeployedNode) -> Counter[str]:
        trees = [os.walk(node.data_directory / "tiles") for node in nodes]
        return Counter(name for tree in trees for _, _, names in tree for name in names)

    def wait_for_deletions() -> None:
        wait_for(lambda: max(count_copies(drained, *others).values()) == 2, "the moved replicas are deleted")

    client = deployment.create_client()
    expected = client.query(create_query(), progress=False)
    token = deployment.run_command("user", "add", "before-backup")[-1]["token"]
    deployment.run_command("cluster", "backup", tmp_path / "backup")
    datasets = client.list_datasets()
    # The backup then names replicas that no longer exist, and lacks others and four tiles.
    drained, *others = deployment.get_nodes("storage")
    deployment.run_command("cluster", "drain", drained.id)
    deployment.generate_tiles("after-backup", "0:4")
    wait_for_deletions()
    file_names = {*count_copies(drained, *others)}

    coordinators = deployment.get_nodes("coordinator")
    deployment.stop_nodes(*coordinators)
    for node in coordinators:
        deployment.run_command("cluster", "restore", tmp_path / "backup", node.data_directory, status=2)
        shutil.rmtree(node.data_directory)
        deployment.run_command("cluster", "restore", tmp_path / "backup", node.data_directory)
    deployment.start_nodes(*coordinators)
    wait_for(lambda: {node["state"] for node in deployment.get_status()["nodes"]} == {"live"}, "all nodes are live")
    assert client.list_datasets() == datasets
    assert deployment.create_client(token).query(create_query(), progress=False).equals(expected)

    # Rebalancing deletes files, so the storage nodes must accept the fences of the restored leader.
    wait_for(lambda: count_copies(drained).total() >= 16, "the tiles are rebalanced")
    wait_for_deletions()
    assert {*count_copies(drained, *others)} == file_names
    assert not deployment.get_status()["is_collection_enabled"]
    refusal = deployment.run_command("cluster", "enable-collection", status=2)[-1]
    assert "--delete-tiles 4" in refusal["error"]["message"]
    deployment.run_command("cluster", "enable-collection", "--delete-tiles", "4")
    assert deployment.get_status()["is_collection_enabled"]
