"""Faults under queries on a projected grid."""

import signal

from clusters.waiting import wait_until

from faults import load
from faults.scenarios import register_scenario_with
from faults.testbed import Options, Testbed


def fail_nodes_during_query(testbed: Testbed, strategy: str, node_index: int, number: signal.Signals) -> None:
    session = testbed.session
    nodes = [testbed.cluster.get_nodes(role)[node_index] for role in ("compute", "storage")]
    submit = session.submit_query("polar", strategy)
    query = session.client.get_query(submit["query_id"])
    assert wait_until(lambda: query.get_status()["progress"], 60)
    with testbed.record_fault(number.name, is_tolerated=True):
        for node in nodes:
            node.send_signal(number)
        outcome = session.fetch_outcome(submit)
        assert outcome.get("strategy") == strategy, outcome
        session.release_query(query.id)
        for node in nodes:
            node.kill_process()


@register_scenario_with(Options(core_count=1, uses_cache=False))
def project_during_faults(testbed: Testbed) -> None:
    """Under each strategy, a node of each data role fails while a polar map is computed."""
    load.ingest_extra_tiles(testbed.target, "large")
    signals = {"replicated": signal.SIGKILL, "partitioned": signal.SIGSTOP, "hybrid": signal.SIGKILL}
    for node_index, (strategy, number) in enumerate(signals.items()):
        fail_nodes_during_query(testbed, strategy, node_index, number)
