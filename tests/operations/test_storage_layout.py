"""The procedures of docs/storage.md."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.deployment import DeployedNode, Deployment
from clusters.waiting import wait_for

TILE_COUNT = 60


@pytest.fixture
def hosts(distribution: Path, tmp_path: Path) -> Iterator[tuple[Deployment, list[list[DeployedNode]]]]:
    """A deployment, and its four storage hosts with two disks each and no rack labels."""
    deployment = Deployment(distribution, tmp_path)
    try:
        for role in ("coordinator", "compute"):
            deployment.add_host(role)
        storage_hosts = [deployment.add_storage_host(["disk1", "disk2"]) for _ in range(4)]
        deployment.start_nodes(*deployment.nodes)
        deployment.generate_tiles("swath", f"0:{TILE_COUNT}")
        yield deployment, storage_hosts
    finally:
        deployment.stop_nodes(*deployment.nodes)


def count_tiles_within(deployment: Deployment, nodes: list[DeployedNode]) -> int:
    """Count the tiles that have every replica on nodes."""
    tiles = list(deployment.create_client().list_tiles("swath"))
    assert len(tiles) == TILE_COUNT
    return sum(set(tile["replicas"]) <= {node.id for node in nodes} for tile in tiles)


def wait_for_full_redundancy(deployment: Deployment) -> None:
    def is_redundant() -> bool:
        status = deployment.run_command("cluster", "status")[-1]
        return status["under_replicated_tile_count"] == status["misplaced_tile_count"] == 0

    wait_for(is_redundant, "no tile is under-replicated or misplaced")


def test_disks_are_replaced_and_racks_are_labelled(hosts: tuple[Deployment, list[list[DeployedNode]]]) -> None:
    deployment, storage_hosts = hosts
    client = deployment.create_client()
    expected = client.query(create_query(), progress=False)
    assert [node.id for node in storage_hosts[0]] == ["storage-host3-disk1", "storage-host3-disk2"]
    for nodes in storage_hosts:
        assert count_tiles_within(deployment, nodes) == 0
        assert all(node.list_files("tiles") for node in nodes)

    replaced = storage_hosts[0][0]
    replaced.stop_process()
    shutil.rmtree(replaced.data_directory)
    deployment.start_nodes(replaced)
    wait_for(lambda: deployment.get_node_status(replaced)["tile_count"] >= 8, "the new disk is filled")
    wait_for_full_redundancy(deployment)

    racks = {"a": storage_hosts[0] + storage_hosts[1], "b": storage_hosts[2] + storage_hosts[3]}
    assert sum(count_tiles_within(deployment, nodes) for nodes in racks.values()) > 0
    for rack, nodes in racks.items():
        for node in nodes:
            node.arguments = f"node.rack={rack}"
        for host_nodes in (nodes[:2], nodes[2:]):
            deployment.stop_nodes(*host_nodes)
            deployment.start_nodes(*host_nodes)
        assert {deployment.get_node_status(node)["rack"] for node in nodes} == {rack}
    wait_for_full_redundancy(deployment)
    metrics = deployment.send_request("GET", "/metrics", deployment.token).data.decode()
    assert "kelvin_misplaced_tiles 0.0" in metrics

    for node in racks["b"]:
        node.kill_process()
        shutil.rmtree(node.data_directory)
    assert client.query(create_query(), progress=False).equals(expected)
    wait_for(lambda: deployment.get_status()["misplaced_tile_count"] == TILE_COUNT, "every tile is repaired in rack a")
    for node in racks["b"]:
        deployment.run_command("cluster", "remove-node", node.id)
    wait_for_full_redundancy(deployment)
    for nodes in storage_hosts:
        assert count_tiles_within(deployment, nodes) == 0
    assert client.query(create_query(), progress=False).equals(expected)
