"""A local cluster directory, operated with the command of one release."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import kelvin
from clusters.base import Cluster
from clusters.waiting import wait_for
from kelvin.transport import JsonObject


@dataclass(frozen=True)
class LocalCluster(Cluster):
    command: Path
    directory: Path

    @property
    def ca_file(self) -> Path | None:
        name = self._read_layout().get("ca_file")
        return self.directory / name if name else None

    def get_endpoints(self) -> list[str]:
        return list(self._read_layout()["endpoints"])

    def list_process_ids(self) -> dict[str, int | None]:
        return {node["id"]: node["pid"] for node in self.run_command("cluster", "status")[-1]["nodes"]}

    def list_node_ids(self, role: str) -> list[str]:
        return [node["id"] for node in self._read_layout()["nodes"] if node["role"] == role]

    def start_nodes(self, node_ids: Iterable[str]) -> None:
        for node_id in node_ids:
            self.run_command("cluster", "start-node", node_id)

    def kill_processes(self, process_ids: Collection[int], number: signal.Signals = signal.SIGKILL) -> None:
        """Send the signal to the processes of nodes, and wait until they have ended."""
        for process_id in process_ids:
            os.kill(process_id, number)
        wait_for(lambda: set(process_ids).isdisjoint(self.list_process_ids().values()), f"{process_ids} have ended")

    @contextlib.contextmanager
    def run_nodes(self, *start_options: str) -> Iterator[kelvin.Client]:
        try:
            self.run_command("cluster", "start", *start_options)
            yield kelvin.connect(self.directory)
        finally:
            self.run_command("cluster", "stop")

    def restore_backup(self, backup_file: Path) -> None:
        """Replace the data of every coordinator. The cluster must be stopped."""
        data_directories = sorted(self.directory.glob("data/coordinator-*"))
        for path in data_directories:
            shutil.rmtree(path)
        subprocess.run([self.command, "cluster", "restore", backup_file, *data_directories], check=True)

    def list_packs(self) -> list[Path]:
        return [path for path in self.directory.glob("data/*/results/**/*") if path.is_file()]

    def _read_layout(self) -> JsonObject:
        return dict(json.loads((self.directory / "cluster.json").read_text()))

    def _get_connection_settings(self, token: str | None) -> tuple[list[str | Path], dict[str, str]]:
        return ["--cluster", self.directory], {"KELVIN_TOKEN": token} if token else {}
