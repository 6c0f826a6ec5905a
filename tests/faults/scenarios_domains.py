"""The loss of a whole failure domain: a rack, or a host with one storage node per disk."""

import time
from collections.abc import Iterable

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedNode
from clusters.waiting import wait_until

from faults import load, model
from faults.scenarios import register_scenario_with
from faults.testbed import Options, Testbed


def _destroy_nodes(nodes: list[IsolatedNode]) -> None:
    for node in nodes:
        node.kill_process()
    for node in nodes:
        node.wipe_disk()


def _wait_for_repair(testbed: Testbed, dead_nodes: Iterable[IsolatedNode], allows_misplaced: bool = False) -> None:
    """Wait until every tile has its replicas without dead_nodes."""
    cluster = testbed.cluster
    dead_ids = {node.id for node in dead_nodes}

    def is_repaired() -> bool:
        status = cluster.get_status()
        return (
            all(node["state"] == "dead" for node in status["nodes"] if node["id"] in dead_ids)
            and status["under_replicated_tile_count"] == 0
            and (allows_misplaced or status["misplaced_tile_count"] == 0)
        )

    assert wait_until(is_repaired, RECOVERY_TIMEOUT_SECONDS), cluster.get_status()


def _assert_two_domains(testbed: Testbed, domain_key: str) -> None:
    """Assert that each tile has live replicas in two values of the nodes' "host" or "rack"."""
    domains = {node["id"]: node.get(domain_key) for node in testbed.cluster.get_status()["nodes"]}
    for tile in testbed.session.client.list_tiles(testbed.target.dataset):
        live_ids = set(tile["replicas"]) - set(tile["unavailable_replicas"])
        assert len({domains[node_id] for node_id in live_ids}) >= 2, tile


@register_scenario_with(Options(storage_count=6, rack_count=3, uses_cache=False))
def lose_racks(testbed: Testbed) -> None:
    """The leader's rack loses every process and disk, twice. Each time, repair uses both other racks."""
    cluster = testbed.cluster
    with load.run_load(testbed.target, seed=1):
        for _ in range(2):
            time.sleep(5)
            _wait_for_repair(testbed, [])
            rack = cluster.get_leader().rack
            nodes = [node for node in cluster.list_nodes() if node.rack == rack]
            assert {node.role for node in nodes} == {"coordinator", "storage", "compute"}
            with testbed.record_fault("rack", is_tolerated=True):
                _destroy_nodes(nodes)
                _wait_for_repair(testbed, nodes)
                _assert_two_domains(testbed, "rack")
                assert "digests" in testbed.session.run_query()


@register_scenario_with(Options(storage_count=6, disks_per_host=3, uses_cache=False))
def lose_hosts(testbed: Testbed) -> None:
    """One of two hosts is down during ingest. After its return, the other loses all three disks."""
    cluster = testbed.cluster
    nodes = cluster.get_nodes("storage")
    first_host_nodes, second_host_nodes = nodes[:3], nodes[3:]
    _assert_two_domains(testbed, "host")
    with load.run_load(testbed.target, seed=1):
        time.sleep(3)
        with testbed.record_fault("host_outage", is_tolerated=True):
            for node in first_host_nodes:
                node.kill_process()
            _wait_for_repair(testbed, first_host_nodes, allows_misplaced=True)
            replica_ids = testbed.session.put_tile("new", model.BASE_CONTENT_COUNT)["replicas"]
            assert set(replica_ids) <= {node.id for node in second_host_nodes}
            assert cluster.get_status()["misplaced_tile_count"] > model.BASE_CONTENT_COUNT
    # No upload that was placed in the outage is still running.
    _wait_for_repair(testbed, [])
    _assert_two_domains(testbed, "host")
    with load.run_load(testbed.target, seed=2):
        time.sleep(3)
        with testbed.record_fault("host", is_tolerated=True):
            _destroy_nodes(second_host_nodes)
            _wait_for_repair(testbed, second_host_nodes, allows_misplaced=True)
            assert "digests" in testbed.session.run_query()
    _wait_for_repair(testbed, [])
    _assert_two_domains(testbed, "host")
