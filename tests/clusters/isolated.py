"""A cluster of `kelvin node` processes, each with its own network namespace and tmpfs disk."""

import contextlib
import os
import secrets
import shutil
import signal
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from clusters.base import select_distribution
from clusters.network import HTTP_PORT, NODE_PORT, Network, run_tool
from clusters.nodes import Node, ProcessCluster
from clusters.waiting import IS_POLLING, wait_until
from kelvin.errors import RefusedError
from kelvin.transport import JsonObject, Retry, Transport

RECOVERY_TIMEOUT_SECONDS = 90

_DISK_BYTES = 8 << 30
_RETRY_TIMEOUT_SECONDS = 60


@dataclass
class IsolatedNode(Node):
    cores: Sequence[int] = field(default_factory=lambda: sorted(os.sched_getaffinity(0)))
    rack: str = ""
    host_id: str = ""
    """The id of the node whose network namespace this one shares, if it has none of its own."""
    port: int = NODE_PORT

    def save_disk(self) -> None:
        """Copy the disk as of one instant, like a volume snapshot."""
        copy = self.data_directory.with_suffix(".saved")
        shutil.rmtree(copy, ignore_errors=True)
        self.send_signal(signal.SIGSTOP)
        if self.process:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.data_directory, copy)
        self.send_signal(signal.SIGCONT)

    def restore_disk(self) -> None:
        self.wipe_disk()
        shutil.copytree(self.data_directory.with_suffix(".saved"), self.data_directory, dirs_exist_ok=True)

    def set_disk_full(self, is_full: bool) -> None:
        """Shrink the file system to its present contents, or restore its size."""
        while True:
            size = shutil.disk_usage(self.data_directory).used if is_full else _DISK_BYTES
            command = ["mount", "--options-mode=ignore", "-o", f"remount,size={size}", str(self.data_directory)]
            # It fails if the node has written more in the meantime.
            if subprocess.run(command, capture_output=is_full, check=not is_full).returncode == 0:
                return


class _AdministratorTransport(Transport):
    """Retries as a client does, except in a poll, whose timeout a retry would extend."""

    def create_retry(self) -> Retry:
        return Retry(0) if IS_POLLING.get() else super().create_retry()


class IsolatedCluster(ProcessCluster[IsolatedNode]):
    """Needs enter_namespaces. The nodes' logs stay in directory/logs."""

    allows_plaintext = True

    def __init__(
        self,
        directory: Path,
        storage_count: int,
        compute_count: int,
        settings: JsonObject,
        uses_tls: bool = False,
        disks_per_host: int = 1,
    ) -> None:
        self.command = select_distribution()
        self.directory = directory
        self.disk_directory = directory / "disks"
        self.nodes = {
            f"{role}-{number}": IsolatedNode(f"{role}-{number}", role, self.disk_directory / f"{role}-{number}")
            for role, count in (("coordinator", 3), ("storage", storage_count), ("compute", compute_count))
            for number in range(1, count + 1)
        }
        self.max_core_count = 2
        storage_nodes = self.get_nodes("storage")
        for index, node in enumerate(storage_nodes):
            if disk_index := index % disks_per_host:
                node.host_id, node.port = storage_nodes[index - disk_index].id, HTTP_PORT + disk_index
        self.network = Network([node.id for node in self.nodes.values() if not node.host_id])
        self.network.addresses |= {
            node.id: self.network.addresses[node.host_id] for node in storage_nodes if node.host_id
        }
        self.log_directory.mkdir(parents=True)
        for path in (self.disk_directory, *(node.data_directory for node in self.nodes.values())):
            path.mkdir()
            run_tool("mount", "-t", "tmpfs", "-o", f"size={_DISK_BYTES}", "disk", str(path))
        self.ca_file = self._create_certificates() if uses_tls else None
        self._token = secrets.token_hex(16)
        self._write_configuration(settings)

    @property
    def token(self) -> str:
        return self._token

    @cached_property
    def transport(self) -> Transport:
        """The administrator's."""
        return _AdministratorTransport(self.get_endpoints(), self.token, self.ca_file, True, _RETRY_TIMEOUT_SECONDS)

    def list_nodes(self) -> Iterable[IsolatedNode]:
        return self.nodes.values()

    def get_endpoint(self, node: IsolatedNode) -> str:
        return f"{'https' if self.ca_file else 'http'}://{self.network.addresses[node.id]}:{HTTP_PORT}"

    def start_node(self, node: IsolatedNode, *overrides: str) -> None:
        values = {
            "id": node.id,
            "role": node.role,
            "data_directory": node.data_directory,
            "host": self.network.addresses[node.id],
            "rack": node.rack,
            "port": node.port,
            "http_port": HTTP_PORT,
            "core_count": min(self.max_core_count, len(node.cores)),
        }
        command = [
            *self.network.get_command_prefix(node.host_id or node.id),
            "taskset",
            "-c",
            ",".join(map(str, node.cores)),
        ]
        command += [str(self.command), "node", str(self.disk_directory / "nodes.conf")]
        command += [f"node.{name}={value}" for name, value in values.items()]
        if self.ca_file:
            host_directory = self.ca_file.parent / self.network.addresses[node.id]
            command += [f"tls.certificate_file={host_directory}/host.crt", f"tls.key_file={host_directory}/host.key"]
            command += [f"tls.trust_file={self.ca_file}", "tls.between_nodes=true"]
        self._start_process(node, [*command, *overrides], is_session_leader=True)

    def start_stopped_nodes(self) -> None:
        """Start every node that is not running, and wait until the whole cluster has recovered."""
        for node in self.nodes.values():
            if node.process is None:
                self.start_node(node)
        if not wait_until(lambda: self.has_recovered(list(self.nodes.values())), RECOVERY_TIMEOUT_SECONDS):
            raise TimeoutError(f"the cluster has not recovered in {RECOVERY_TIMEOUT_SECONDS} s: {self.get_status()}")

    def set_draining(self, node: IsolatedNode, is_draining: bool) -> None:
        path = f"/v1/cluster/nodes/{node.id}/drain"
        self.transport.request("PUT" if is_draining else "DELETE", path, retry=Retry(RECOVERY_TIMEOUT_SECONDS))

    @contextlib.contextmanager
    def announce_maintenance(self, node: IsolatedNode) -> Iterator[None]:
        """The node is in maintenance during the with block, unless that is refused for a tile without another copy."""
        path = f"/v1/cluster/nodes/{node.id}/maintenance"
        with contextlib.suppress(RefusedError):
            self.transport.request("PUT", f"{path}?seconds=600", retry=Retry(RECOVERY_TIMEOUT_SECONDS))
        yield
        self.transport.request("DELETE", path, retry=Retry(RECOVERY_TIMEOUT_SECONDS))

    def list_packs(self) -> list[Path]:
        return [path for node in self.nodes.values() for path in node.list_files("results")]

    def destroy_packs(self) -> None:
        """Truncate or zero every copy of every slice pack, as a power loss can."""
        for index, path in enumerate(self.list_packs()):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if index % 2:
                    file.write(bytes(os.fstat(file.fileno()).st_size))
                else:
                    file.truncate()

    def has_recovered(self, nodes: Sequence[IsolatedNode]) -> bool:
        """Return whether the present processes of nodes serve, and storage nodes' tiles have all replicas."""
        for node in nodes:
            node.check_process()
        status = self.get_status()
        entries = {entry["id"]: entry for entry in status["nodes"] if entry["state"] == "live"}
        for node in nodes:
            if node.process is None or node.id not in entries:
                return False
            if node.role == "coordinator":
                self.transport.send_once("GET", f"{self.get_endpoint(node)}/health", 2)
            elif entries[node.id]["pid"] != node.process.pid:
                return False
        return not (status["under_replicated_tile_count"] and any(node.role == "storage" for node in nodes))

    def _create_certificates(self) -> Path:
        """Return the authority's certificate."""
        directory = self.disk_directory / "credentials"
        script = self.command.resolve().parents[1] / "deploy/create-credentials"
        run_tool(str(script), str(directory), *self.network.addresses.values())
        return directory / "ca.crt"

    def _write_configuration(self, settings: JsonObject) -> None:
        (self.disk_directory / "token").write_text(self.token)
        (self.disk_directory / "secret").write_text(secrets.token_hex(32))
        values = {"admin_token_file": "token", "secret_file": "secret"}
        values |= {"http.allow_insecure": "true", "tls.between_nodes": "false"} | settings
        for node in self.get_nodes("coordinator"):
            values[f"coordinator.{node.id}.address"] = f"{self.network.addresses[node.id]}:{NODE_PORT}"
            values[f"coordinator.{node.id}.http_port"] = str(HTTP_PORT)
        (self.disk_directory / "nodes.conf").write_text("".join(f"{key}={value}\n" for key, value in values.items()))
