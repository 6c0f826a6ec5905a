"""A cluster that is installed as docs/operations.md describes, with a loopback address as each host."""

import json
import os
import secrets
import shlex
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urljoin

import urllib3
from faults.history import wait_until

import kelvin
from kelvin.transport import JsonObject, Transport

TIMEOUT_SECONDS = 120


@dataclass
class Node:
    role: str
    host_name: str
    address: str
    directory: Path
    process: subprocess.Popen[bytes] | None = None

    @property
    def id(self) -> str:
        return f"{self.role}-{self.host_name}"

    @property
    def endpoint(self) -> str:
        return f"https://{self.address}:7480"

    @property
    def data_directory(self) -> Path:
        return self.directory / "kelvin" / self.role

    def stop_process(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.wait()
            self.process = None


class Deployment:
    """Starts each node with the command of the distribution's systemd unit.

    KELVIN_TEST_SETTINGS adds keys to the configuration, such as tls.between_nodes=false.
    """

    def __init__(self, distribution: Path, directory: Path) -> None:
        self.distribution = distribution
        self.directory = directory
        self.ca_file = directory / "ca.crt"
        self.nodes: list[Node] = []
        self._host_count = 0
        # A random subnet keeps the fixed ports of concurrent runs apart.
        self._subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"

    @property
    def token(self) -> str:
        return (self.directory / "token").read_text().strip()

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def get_endpoints(self) -> list[str]:
        return [node.endpoint for node in self.get_nodes("coordinator")]

    def add_host(self, role: str) -> Node:
        self._host_count += 1
        address = f"{self._subnet}.{self._host_count}"
        subprocess.run([self.distribution / "deploy/create-credentials", self.directory, address], check=True)
        if role == "coordinator":
            shutil.copy(self.directory / "token", self.directory / address)
        self.nodes.append(Node(role, f"host{self._host_count}", address, self.directory / address))
        return self.nodes[-1]

    def start_node(self, node: Node) -> None:
        """Give the host the current configuration file, and start its process."""
        template = (self.distribution / "deploy/cluster.properties").read_text().splitlines()
        lines = [line for line in template if not line.startswith("coordinator.")]
        for member in self.get_nodes("coordinator"):
            lines.append(f"coordinator.{member.id}.address = {member.address}:7400")
            lines.append(f"coordinator.{member.id}.http_port = 7480")
        lines += os.environ.get("KELVIN_TEST_SETTINGS", "").split()
        (node.directory / "cluster.properties").write_text("\n".join(lines))

        unit = (self.distribution / "deploy/kelvin@.service").read_text()
        command = unit.split("ExecStart=")[1].splitlines()[0]
        values = {"%i": node.role, "%l": node.host_name, "%H": node.address, "%S": node.directory}
        values |= {"/opt/kelvin": self.distribution, "/etc/kelvin": node.directory}
        for name, value in values.items():
            command = command.replace(name, shlex.quote(str(value)))
        command = command.replace("$NODE_ARGUMENTS", "node.memory=64MiB node.core_count=1 node.warmup_seconds=0")
        with (self.directory / f"{node.id}.log").open("ab") as log:
            node.process = subprocess.Popen(shlex.split(command), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_nodes(self, *nodes: Node) -> None:
        """Start the nodes, and wait until their new processes serve."""
        for node in nodes:
            self.start_node(node)
        wait_for(lambda: all(self._is_serving(node) for node in nodes), f"{[node.id for node in nodes]} serve")

    def stop_nodes(self, *nodes: Node) -> None:
        for node in nodes:
            node.stop_process()

    def create_transport(self, token: str | None = None, retry_timeout_seconds: float = 60) -> Transport:
        return Transport(self.get_endpoints(), token or self.token, self.ca_file, False, retry_timeout_seconds)

    def create_client(self, token: str | None = None) -> kelvin.Client:
        return kelvin.Client(self.create_transport(token))

    def get_status(self) -> JsonObject:
        return self.create_client().get_cluster_status()

    def get_leader(self) -> Node:
        leader_id = self.get_status()["leader"]
        return next(node for node in self.nodes if node.id == leader_id)

    def get_node_status(self, node: Node) -> JsonObject:
        return next((entry for entry in self.get_status()["nodes"] if entry["id"] == node.id), {})

    def send_request(
        self, method: str, url: str, token: str | None, body: bytes | None = None
    ) -> urllib3.BaseHTTPResponse:
        """Return the first response that is not a 503. A url that is a path goes to the first coordinator."""
        retries = urllib3.Retry(20, allowed_methods=None, status_forcelist=[503], backoff_factor=0.1, backoff_max=2)
        with urllib3.PoolManager(ca_certs=str(self.ca_file), retries=retries, timeout=TIMEOUT_SECONDS) as pool:
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            return pool.request(method, urljoin(self.get_endpoints()[0], url), body=body, headers=headers)

    def run_command(self, *arguments: str | Path, token: str | None = None, status: int = 0) -> JsonObject:
        """Run the command line, check its exit status, and return its last line of output."""
        variables = {
            "KELVIN_ENDPOINT": ",".join(self.get_endpoints()),
            "KELVIN_TOKEN": token or self.token,
            "KELVIN_CA_FILE": str(self.ca_file),
        }
        completed = subprocess.run(
            [self.distribution / "bin/kelvin", *arguments, "--json"],
            env=os.environ | variables,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        assert completed.returncode == status, completed.stdout + completed.stderr
        result: JsonObject = json.loads(completed.stdout.splitlines()[-1])
        return result

    def generate_tiles(self, dataset: str, tile_range: str) -> None:
        self.run_command("generate", dataset, "--size", "64", "--tiles", "64", "--tile-range", tile_range)

    def read_logs(self) -> str:
        return "".join(path.read_text() for path in self.directory.glob("*.log"))

    def _is_serving(self, node: Node) -> bool:
        assert node.process
        assert node.process.poll() is None, (self.directory / f"{node.id}.log").read_text()
        if node.role == "coordinator":
            return self.create_transport().send_once("GET", f"{node.endpoint}/health", 10).status == 200
        status = self.get_node_status(node)
        return status.get("pid") == node.process.pid and status["state"] in ("live", "draining")


def wait_for(condition: Callable[[], object], description: str) -> None:
    assert wait_until(condition, TIMEOUT_SECONDS), f"timed out waiting until {description}"


def create_query(dataset: str = "swath", width: int = 720) -> JsonObject:
    return {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"width": width, "height": width // 2},
        "aggregates": {"sst_mean": {"op": "mean", "value": "sst"}, "readings": {"op": "count"}},
    }
