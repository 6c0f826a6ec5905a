"""An accepted query is refused while only a compute node that is too small for its plan is live."""

from local_cluster import require_condition, run_script, wait_until
from queries import COUNT_QUERY

QUERY = COUNT_QUERY | {"grid": {"resolution": 0.005}, "aggregates": {"mean": {"op": "mean", "value": "sst"}}}
OUTAGE_SECONDS = 10


def find_bug(cluster):
    small_node = cluster.compute_nodes[-1]
    cluster.node_arguments[small_node] = {"node.memory": "8MiB"}
    cluster.start_nodes(cluster.get_nodes()[:-1])
    cluster.generate_tiles("swath", 1, 48, "--layout", "points")
    query_id = cluster.submit_query(QUERY)
    wait_until(lambda: cluster.get_query_status(query_id).get("state") == "running", 30)
    cluster.start_nodes([small_node])
    require_condition(cluster.get_query_status(query_id)["state"] == "running", "the query is not running")
    cluster.kill_nodes(cluster.compute_nodes[:2])
    return cluster.wait_for_query(query_id, OUTAGE_SECONDS)["state"] == "failed"


run_script(find_bug, compute_count=3, settings={"node.core_count": 1, "node.warmup_seconds": 0})
