"""A cluster that is installed as docs/operations.md describes, with a loopback address as each host."""

import os
import secrets
import shlex
import shutil
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

from clusters.nodes import Node, ProcessCluster
from clusters.waiting import TIMEOUT_SECONDS, wait_for


@dataclass
class DeployedNode(Node):
    host_name: str
    address: str
    directory: Path
    disk_name: str = ""
    """The instance of kelvin-storage@.service, if that unit starts the node."""
    arguments: str = ""
    """Further NODE_ARGUMENTS."""

    @property
    def endpoint(self) -> str:
        return f"https://{self.address}:7480"


class Deployment(ProcessCluster[DeployedNode]):
    """Starts each node with the command of the distribution's systemd unit.

    KELVIN_TEST_SETTINGS adds keys to the configuration, such as tls.between_nodes=false.
    """

    command_timeout_seconds = TIMEOUT_SECONDS

    def __init__(self, distribution: Path, directory: Path) -> None:
        self.distribution = distribution
        self.command = distribution / "bin/kelvin"
        self.directory = directory
        self.ca_file = directory / "ca.crt"
        self.nodes: list[DeployedNode] = []
        self._host_count = 0
        # A random subnet keeps the fixed ports of concurrent runs apart.
        self._subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"

    @property
    def log_directory(self) -> Path:
        return self.directory

    def list_nodes(self) -> list[DeployedNode]:
        return self.nodes

    def get_endpoint(self, node: DeployedNode) -> str:
        return node.endpoint

    def add_host(self, role: str) -> DeployedNode:
        self._host_count += 1
        address = f"{self._subnet}.{self._host_count}"
        subprocess.run([self.distribution / "deploy/create-credentials", self.directory, address], check=True)
        if role == "coordinator":
            shutil.copy(self.directory / "token", self.directory / address)
        host_name, directory = f"host{self._host_count}", self.directory / address
        self.nodes.append(
            DeployedNode(f"{role}-{host_name}", role, directory / "kelvin" / role, host_name, address, directory)
        )
        return self.nodes[-1]

    def add_storage_host(self, disk_names: list[str]) -> list[DeployedNode]:
        """Add a host with one storage node per disk."""
        self.add_host("storage")
        host = self.nodes.pop()
        nodes = [
            replace(host, id=f"{host.id}-{name}", data_directory=host.directory / name / "data", disk_name=name)
            for name in disk_names
        ]
        self.nodes += nodes
        return nodes

    def start_node(self, node: DeployedNode) -> None:
        """Give the host the current configuration file, and start its process."""
        template = (self.distribution / "deploy/cluster.properties").read_text().splitlines()
        lines = [line for line in template if not line.startswith("coordinator.")]
        for member in self.get_nodes("coordinator"):
            lines.append(f"coordinator.{member.id}.address = {member.address}:7400")
            lines.append(f"coordinator.{member.id}.http_port = 7480")
        lines += os.environ.get("KELVIN_TEST_SETTINGS", "").split()
        (node.directory / "cluster.properties").write_text("\n".join(lines))

        unit_name = "kelvin-storage@.service" if node.disk_name else "kelvin@.service"
        unit = (self.distribution / "deploy" / unit_name).read_text()
        command = unit.split("ExecStart=")[1].splitlines()[0]
        values = {"%i": node.disk_name or node.role, "%l": node.host_name, "%H": node.address, "%S": node.directory}
        values |= {"/opt/kelvin": self.distribution, "/etc/kelvin": node.directory, "/srv/kelvin": node.directory}
        for name, value in values.items():
            command = command.replace(name, shlex.quote(str(value)))
        arguments = f"node.memory=64MiB node.core_count=1 node.warmup_seconds=0 {node.arguments}"
        command = command.replace("$NODE_ARGUMENTS", arguments)
        self._start_process(node, shlex.split(command), is_session_leader=False)

    def start_nodes(self, *nodes: DeployedNode) -> None:
        """Start the nodes, and wait until their new processes serve."""
        for node in nodes:
            self.start_node(node)
        wait_for(lambda: all(self._is_serving(node) for node in nodes), f"{[node.id for node in nodes]} serve")

    def stop_nodes(self, *nodes: DeployedNode) -> None:
        for node in nodes:
            node.stop_process()

    def _is_serving(self, node: DeployedNode) -> bool:
        assert node.process
        assert node.process.poll() is None, (self.directory / f"{node.id}.log").read_text()
        if node.role == "coordinator":
            return self.create_transport().send_once("GET", f"{node.endpoint}/health", 10).status == 200
        status = self.get_node_status(node)
        return status.get("pid") == node.process.pid and status["state"] in ("live", "draining")
