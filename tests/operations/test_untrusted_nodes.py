import shutil
import subprocess
from pathlib import Path

import pytest

from operations.deployment import Deployment, create_query, wait_for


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
        storage_node = deployment.get_nodes("storage")[-1]
        deployment.start_node(storage_node)
        deployment.start_nodes(*(node for node in deployment.nodes if node is not storage_node))
        wait_for(lambda: deployment.get_node_status(storage_node).get("state") == "starting", "the node is starting")

        deployment.generate_tiles("swath", "0:16")
        client = deployment.create_client()
        for strategy in ["auto", "replicated", "partitioned"]:
            assert int(client.query(create_query() | {"strategy": strategy}).readings.sum()) == 16 * 64 * 64
        if deployment.get_node_status(deployment.get_nodes("compute")[-1]).get("state") == "live":
            pytest.xfail("K143: a compute node with an untrusted certificate is shown as live")
    finally:
        deployment.stop_nodes(*deployment.nodes)
