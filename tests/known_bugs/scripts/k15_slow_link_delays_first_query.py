"""K15: a query that gets a compute node with a slow link, before the node has detected that, waits for it."""

import subprocess
import time

from local_cluster import (
    BRIDGE_ADDRESS,
    SMALL_NODE_SETTINGS,
    LocalCluster,
    enter_private_namespace,
    is_control_run,
    log_message,
    require_condition,
    run_script,
)
from queries import COUNT_QUERY

MAX_DELAY_SECONDS = 5
SLOW_QDISC = "root tbf rate 1mbit burst 16kb latency 100ms"
QUERY = COUNT_QUERY | {"grid": {"resolution": 1}, "aggregates": {"mean": {"op": "mean", "value": "sst"}}}


def find_bug(cluster: LocalCluster) -> bool:
    cluster.create_node_namespaces(cluster.compute_nodes)
    cluster.start_nodes()
    cluster.generate_tiles("swath", 16, 512)
    for _ in range(3):  # The first runs compile the kernels.
        status = cluster.wait_for_query(cluster.submit_query(QUERY), 60)
        require_condition(status["state"] == "succeeded", f"a query without a fault ended as {status}")
    timeout_seconds = status["stats"]["actual_seconds"] + MAX_DELAY_SECONDS
    node = status["stats"]["nodes"][0]["id"]
    if not is_control_run():
        cluster.run_in_namespace(node, f"tc qdisc add dev eth0 {SLOW_QDISC}")
        subprocess.run(f"tc qdisc add dev port{cluster.compute_nodes.index(node)} {SLOW_QDISC}".split(), check=True)
    start_time = time.monotonic()
    state = cluster.wait_for_query(cluster.submit_query(QUERY), timeout_seconds)["state"]
    log_message(f"after {time.monotonic() - start_time:.1f} s the query is {state}")
    return state != "succeeded"


enter_private_namespace("--net")
run_script(
    find_bug,
    compute_count=3,
    host=BRIDGE_ADDRESS,
    settings=SMALL_NODE_SETTINGS | {"http.allow_insecure": "true", "tls.between_nodes": "false"},
)
