"""Clusters whose node processes are children of the test."""

import contextlib
import os
import shutil
import signal
import subprocess
from abc import abstractmethod
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Generic, TypeVar

from clusters.base import Cluster
from kelvin.transport import JsonObject


@dataclass
class Node:
    id: str
    role: str
    data_directory: Path
    process: subprocess.Popen[bytes] | None = field(default=None, kw_only=True)
    environment: dict[str, str] = field(default_factory=dict, kw_only=True)
    """Additional variables for the next process."""

    def has_exited(self) -> bool:
        """Return whether the process has ended although the harness did not kill it."""
        process = self.process
        return process is not None and process.poll() is not None and self.process is process

    def check_process(self) -> None:
        if self.has_exited():
            raise RuntimeError(f"{self.id} has exited by itself: {self.process}")

    def send_signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    def read_worker_seconds(self) -> float:
        """Return the CPU time of a running compute node's worker threads."""
        assert self.process, f"{self.id} is not running"
        tick_count = 0
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/stat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # the thread has exited
                name, fields = path.read_text().rsplit(")", 1)
                tick_count += sum(map(int, fields.split()[11:13])) if "(worker" in name else 0
        return tick_count / os.sysconf("SC_CLK_TCK")

    def kill_process(self) -> None:
        self._end_process(signal.SIGKILL)

    def stop_process(self) -> None:
        self._end_process(signal.SIGTERM)

    def wipe_disk(self) -> None:
        for path in self.data_directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def list_files(self, subdirectory: str) -> list[Path]:
        tree = os.walk(self.data_directory / subdirectory)
        return sorted(Path(directory, name) for directory, _, names in tree for name in names)

    def _end_process(self, number: signal.Signals) -> None:
        process, self.process = self.process, None
        if process:
            process.send_signal(number)
            process.wait()


NodeType = TypeVar("NodeType", bound=Node)


class ProcessCluster(Cluster, Generic[NodeType]):
    @abstractmethod
    def list_nodes(self) -> Iterable[NodeType]: ...

    @abstractmethod
    def get_endpoint(self, node: NodeType) -> str: ...

    def get_nodes(self, role: str) -> list[NodeType]:
        return [node for node in self.list_nodes() if node.role == role]

    def get_endpoints(self) -> list[str]:
        return [self.get_endpoint(node) for node in self.get_nodes("coordinator")]

    def get_leader(self) -> NodeType:
        return {node.id: node for node in self.list_nodes()}[self.get_status()["leader"]]

    def get_node_status(self, node: NodeType) -> JsonObject:
        return next((entry for entry in self.get_status()["nodes"] if entry["id"] == node.id), {})

    def _start_process(self, node: NodeType, command: Sequence[str | Path], is_session_leader: bool) -> None:
        with (self.log_directory / f"{node.id}.log").open("ab") as log:
            node.process = subprocess.Popen(
                command,
                env=os.environ | node.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=is_session_leader,
            )
