"""The cancellation of a query whose tasks are running."""

import json
import time

from clusters.waiting import wait_until

from faults import model
from faults.scenarios import register_scenario
from faults.testbed import Testbed


@register_scenario
def cancel_running_tasks(testbed: Testbed) -> None:
    """A cancelled query's tasks, each of which would run for many seconds, stop using the compute nodes."""

    def measure_busy_cores() -> float:
        nodes = testbed.cluster.get_nodes("compute")
        start_seconds = sum(node.read_worker_seconds() for node in nodes)
        time.sleep(1)
        return sum(node.read_worker_seconds() for node in nodes) - start_seconds

    # 200 operations without a vector form cost about 20 microseconds per reading.
    aggregates = {
        f"sum_{group}": {"op": "sum", "value": " + ".join(f"tan(lat * lon * 1{group}{term}e20)" for term in range(20))}
        for group in range(10)
    }
    body = model.create_query(testbed.target.dataset, "small", "auto") | {"bbox": [-180, -90, 180, 90]}
    body |= {"grid": {"resolution": 30}, "aggregates": aggregates}
    reply = testbed.session.transport.request_json("POST", "/v1/queries", json.dumps(body).encode())
    query = testbed.session.client.get_query(reply["query_id"])
    assert wait_until(lambda: measure_busy_cores() > 0.5, 30)
    assert query.get_status()["state"] == "running"
    query.cancel()
    assert wait_until(lambda: measure_busy_cores() < 0.05, 3), "the workers still run 3 s after the cancellation"
    assert "digests" in testbed.session.run_query("small")
