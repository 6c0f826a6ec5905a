"""K222: a leader that cannot open new connections to the compute nodes keeps leading, and relays no chunk."""

from local_cluster import (
    BRIDGE_ADDRESS,
    SMALL_NODE_SETTINGS,
    LocalCluster,
    enter_private_namespace,
    is_control_run,
    require_condition,
    run_script,
    wait_until,
)
from queries import COUNT_QUERY

TIMEOUT_SECONDS = 30


def isolate_coordinators(cluster: LocalCluster) -> None:
    cluster.create_node_namespaces(cluster.coordinators)
    path = cluster.directory / "nodes.conf"
    for node in cluster.coordinators:
        key = f"coordinator.{node}.address="
        path.write_text(path.read_text().replace(key + BRIDGE_ADDRESS, key + cluster.hosts[node]))


def find_bug(cluster: LocalCluster) -> bool:
    isolate_coordinators(cluster)
    cluster.start_nodes()
    cluster.generate_tiles("swath", 2, 64, "--allow-plaintext")
    query_id = cluster.submit_query(COUNT_QUERY)
    require_condition(cluster.wait_for_query(query_id, 60)["state"] == "succeeded", "a query without a fault failed")
    if not is_control_run():
        ports = ", ".join(str(cluster.ports[node][0]) for node in cluster.compute_nodes)
        cluster.run_in_namespace(
            cluster.get_leader(),
            "nft add table ip faults; nft 'add chain ip faults output { type filter hook output priority 0; }';"
            f"nft 'add rule ip faults output tcp dport {{ {ports} }} tcp flags & (syn | ack) == syn drop'",
        )
    chunk_path = f"/v1/queries/{query_id}/result.zarr/count/c.0.0"
    return not wait_until(lambda: cluster.call_api("GET", chunk_path)[0] == 200, TIMEOUT_SECONDS)


enter_private_namespace("--net")
run_script(find_bug, host=BRIDGE_ADDRESS, settings=SMALL_NODE_SETTINGS | {"http.allow_insecure": "true"})
