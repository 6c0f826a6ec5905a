"""Leaders that keep their majority, and cannot reach the nodes."""

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS
from clusters.waiting import wait_until

from faults import model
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


@register_scenario
def drop_large_packets_of_leader(testbed: Testbed) -> None:
    """An MTU black hole lies between the leader and the storage and compute nodes."""
    cluster = testbed.cluster
    node_ids = [node.id for node in cluster.get_nodes("storage") + cluster.get_nodes("compute")]
    with testbed.record_fault("lasting_partition", is_tolerated=True):
        cluster.network.set_mtu_black_hole(cluster.network.create_partition([cluster.get_leader().id], node_ids))
        submit = testbed.session.submit_query("coarse", "auto")
        path = f"/v1/queries/{submit['query_id']}"
        assert wait_until(lambda: cluster.transport.request_json("GET", path)["ended_at"], RECOVERY_TIMEOUT_SECONDS)
        assert "digests" in testbed.session.fetch_outcome(submit)
        testbed.session.release_query(submit["query_id"])
        assert "version" in testbed.session.put_tile("new", model.BASE_CONTENT_COUNT)
        cluster.network.set_mtu_black_hole([])
