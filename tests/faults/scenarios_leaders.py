"""Leaders that keep their majority, and cannot reach the nodes."""

from faults import model
from faults.cluster import RECOVERY_TIMEOUT_SECONDS
from faults.history import wait_until
from faults.scenarios import register_scenario
from faults.testbed import Testbed


def _separate_leader(testbed: Testbed, role: str, content: int) -> None:
    cluster = testbed.cluster
    leader = cluster.get_leader()
    blocks = cluster.network.create_partition([leader.id], [node.id for node in cluster.get_nodes(role)])
    with testbed.record_fault("lasting_partition", is_tolerated=True):
        cluster.network.add_blocks(blocks)
        assert "digests" in testbed.session.run_query()
        assert wait_until(lambda: cluster.get_leader() is not leader, RECOVERY_TIMEOUT_SECONDS)
        assert "version" in testbed.session.put_tile(f"new-{role}", content)
        cluster.network.remove_blocks(blocks)


@register_scenario
def separate_leader_from_nodes(testbed: Testbed) -> None:
    """The leader is cut off from all compute nodes, and then the next one from all storage nodes."""
    _separate_leader(testbed, "compute", model.BASE_CONTENT_COUNT)
    _separate_leader(testbed, "storage", model.BASE_CONTENT_COUNT + 1)
