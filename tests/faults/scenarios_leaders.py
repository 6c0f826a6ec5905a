"""Leaders that keep their majority, and cannot reach the nodes."""

from faults import model
from faults.scenarios import register_scenario
from faults.testbed import Testbed


@register_scenario
def separate_leader_from_nodes(testbed: Testbed) -> None:
    """The leader is cut off from all compute nodes, and then the next one from all storage nodes."""
    cluster = testbed.cluster
    for index, role in enumerate(("compute", "storage")):
        leader = cluster.get_leader()
        blocks = cluster.network.create_partition([leader.id], [node.id for node in cluster.get_nodes(role)])
        with testbed.record_fault("lasting_partition", is_tolerated=True):
            cluster.network.add_blocks(blocks)
            assert "digests" in testbed.session.run_query()
            assert "version" in testbed.session.put_tile(f"new-{index}", model.BASE_CONTENT_COUNT + index)
            assert cluster.get_leader() is not leader
            cluster.network.remove_blocks(blocks)
