"""The rolling upgrade of docs/operations.md. A node's max_feature_level stands for its release."""

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedNode
from clusters.waiting import wait_until

from faults import load
from faults.scenarios import register_scenario_with
from faults.testbed import Options, Testbed

_OLD_LEVEL = 3
_NEW_LEVEL = 4


def _upgrade_node(testbed: Testbed, node: IsolatedNode) -> None:
    with testbed.record_fault("upgrade", is_tolerated=True):
        node.stop_process()
        testbed.cluster.start_node(node, f"max_feature_level={_NEW_LEVEL}")


def _restart_announced_node(testbed: Testbed, role: str, command: str, options: list[str], end_option: str) -> None:
    """Follow the steps of a rolling restart for the role's first node. Maintenance needs _NEW_LEVEL."""
    node = testbed.cluster.get_nodes(role)[0]
    testbed.cluster.run_command("cluster", command, node.id, *options)
    with testbed.record_fault("restart", is_tolerated=True):
        node.stop_process()
        testbed.cluster.start_node(node, f"max_feature_level={_NEW_LEVEL}")
        testbed.cluster.run_command("cluster", command, node.id, end_option)


@register_scenario_with(Options(storage_count=3, is_compacted=True, max_feature_level=_OLD_LEVEL))
def upgrade_nodes_under_load(testbed: Testbed) -> None:
    """No query, write or compaction fails, and the level rises only with the last node."""
    cluster = testbed.cluster
    *earlier_nodes, last_node = (
        node for role in ("coordinator", "storage", "compute") for node in cluster.get_nodes(role)
    )
    with load.run_load(testbed.target, 1):
        for node in earlier_nodes:
            _upgrade_node(testbed, node)
            assert cluster.get_status()["feature_level"] == _OLD_LEVEL, node.id
        assert "error" not in testbed.session.compact_dataset()
        assert cluster.get_status()["feature_level"] == _OLD_LEVEL
        assert cluster.get_node_status(last_node)["max_feature_level"] == _OLD_LEVEL

        _upgrade_node(testbed, last_node)
        assert wait_until(lambda: cluster.get_status()["feature_level"] == _NEW_LEVEL, RECOVERY_TIMEOUT_SECONDS)
        assert "error" not in testbed.session.compact_dataset()
        assert "digests" in testbed.session.run_query()
        _restart_announced_node(testbed, "storage", "maintenance", ["--for", "30m"], "--end")
        _restart_announced_node(testbed, "compute", "drain", [], "--undo")
    entry = cluster.get_node_status(last_node)
    assert 7 <= entry["min_wire_version"] <= entry["max_wire_version"], entry
