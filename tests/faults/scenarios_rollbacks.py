"""Catalogs that go back in time without a restore."""

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS
from clusters.waiting import wait_until

from faults import model
from faults.scenarios import register_scenario
from faults.scenarios_restores import _swap_disk
from faults.testbed import Testbed
from kelvin.errors import KelvinError


def roll_back_coordinators(testbed: Testbed) -> None:
    """Kill the storage nodes and coordinators, restart those on their saved disks, and wait until the leader halts."""
    cluster = testbed.cluster
    for node in cluster.get_nodes("storage") + cluster.get_nodes("coordinator"):
        node.kill_process()
    for node in cluster.get_nodes("coordinator"):
        _swap_disk(node)
    for node in cluster.get_nodes("storage") + cluster.get_nodes("coordinator"):
        cluster.start_node(node)

    def is_halted() -> bool:
        try:
            cluster.transport.request_json("GET", "/v1/datasets")
        except KelvinError as error:
            return error.code == "corrupt_data" and "has gone back in time" in str(error)
        return False

    assert wait_until(is_halted, RECOVERY_TIMEOUT_SECONDS)


@register_scenario
def roll_back_all_coordinators(testbed: Testbed) -> None:
    """Every process is killed directly after an acknowledgement, and the coordinators return with earlier copies."""
    cluster = testbed.cluster
    for node in cluster.get_nodes("coordinator"):
        node.save_disk()
    assert "version" in testbed.session.put_tile("new", model.BASE_CONTENT_COUNT)
    with testbed.record_fault("older_disks", is_tolerated=False):
        roll_back_coordinators(testbed)
        assert cluster.transport.request("GET", "/v1/cluster/backup").data.startswith(b"KCAT")
        for node in cluster.get_nodes("coordinator"):
            _swap_disk(node)
    assert "digests" in testbed.session.run_query()
