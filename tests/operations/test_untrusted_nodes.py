import shutil
import subprocess
from pathlib import Path

from clusters.base import create_query
from clusters.deployment import Deployment
from clusters.waiting import wait_for


def test_nodes_with_untrusted_certificates_fail_no_request(distribution: Path, tmp_path: Path) -> None:
    deployment = Deployment(distribution, tmp_path)
    try:
        for role in ["coordinator", "storage", "storage", "compute", "compute"]:
            deployment.add_host(role)
        other_authority = tmp_path / "other_authority"
        for node in map(deployment.add_host, ["storage", "compute"]):
            subprocess.run([distribution / "deploy/create-credentials", other_authority, node.address], check=True)
            for name in ["host.crt", "host.key"]:
                shutil.copy(other_authority / node.address / name, node.directory)
        # The leader cannot list this node's files, so it never becomes live.
        storage_node, compute_node = deployment.nodes[-2:]
        deployment.start_node(storage_node)
        deployment.start_node(compute_node)
        deployment.start_nodes(*deployment.nodes[:-2])
        wait_for(
            lambda: deployment.get_node_status(compute_node).get("state") in ("live", "certificate_fault"),
            "the compute node has started",
        )
        wait_for(lambda: deployment.get_node_status(storage_node).get("state") == "starting", "the node is starting")

        deployment.generate_tiles("swath", "0:16")
        client = deployment.create_client()
        for strategy in ["auto", "replicated", "partitioned"]:
            assert int(client.query(create_query() | {"strategy": strategy}).readings.sum()) == 16 * 64 * 64
        assert deployment.get_node_status(compute_node)["state"] == "certificate_fault"
        metrics = deployment.send_request("GET", "/metrics", deployment.token).data.decode()
        assert f'kelvin_node_live{{node="{compute_node.id}",role="compute"}} 0' in metrics
    finally:
        deployment.stop_nodes(*deployment.nodes)
