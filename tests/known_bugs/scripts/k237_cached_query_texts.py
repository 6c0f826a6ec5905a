"""Sequential explanations with distinct masks exhaust the leader's heap, through TileSelector's cache."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from local_cluster import log_message, run_script, send_http_request
from queries import create_circle

POLYGON = create_circle(45000)


def create_body(index):
    mask = {"type": "Feature", "properties": {"name": f"region {index}"}, "geometry": POLYGON}
    return json.dumps(
        {
            "dataset": "d",
            "bbox": [-180, -90, 180, 90],
            "grid": {"resolution": 10},
            "aggregates": {"n": {"op": "count"}},
            "mask": mask,
        },
        separators=(",", ":"),
    ).encode()


def find_bug(cluster):
    for node in cluster.coordinators:
        cluster.node_arguments[node] = {"--coordinator-memory": "128MiB"}
    cluster.start_nodes()
    cluster.generate_tiles("d", 2100, 4)
    url, headers = cluster.get_url(cluster.get_leader()), {"Authorization": f"Bearer {cluster.token}"}

    def post_query(path, index):
        return send_http_request("POST", url + path, headers, create_body(index), 30)

    def has_exited_node(label):
        nodes = [node for node, process in cluster.processes.items() if process.poll() is not None]
        log_message(f"{label}: exited={[(node, 'OutOfMemoryError' in cluster.read_log(node)) for node in nodes]}")
        return bool(nodes)

    for index in range(30):
        status, _, reply = post_query("/v1/queries", index)
        if status != 202:
            break
        cluster.wait_for_query(json.loads(reply)["query_id"], 30)
    if has_exited_node(f"{index + 1} queries of {len(create_body(0))} bytes, last status {status}"):
        return True
    for index in range(70):
        if (status := post_query("/v1/explain", 100 + index)[0]) != 200:
            time.sleep(3)
            break
    if has_exited_node(f"{index + 1} sequential explanations, last status {status}"):
        return True
    with ThreadPoolExecutor(12) as pool:
        statuses = Counter(pool.map(lambda index: post_query("/v1/explain", 200 + index)[0], range(48)))
    time.sleep(3)
    return has_exited_node(f"12 explanations at a time, {statuses}")


run_script(find_bug, settings={"node.core_count": 1, "node.warmup_seconds": 0})
