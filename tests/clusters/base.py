"""What tests do with any cluster, however its nodes were started."""

import json
import os
import subprocess
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

import urllib3

import kelvin
from clusters.waiting import TIMEOUT_SECONDS
from kelvin.ingest import find_command
from kelvin.transport import JsonObject, Transport


class CommandError(RuntimeError):
    """A command ended with an unexpected exit status."""


def select_distribution() -> Path:
    """Return KELVIN_COMMAND. If it is unset, set it to the present build, so that later edits do not affect a run."""
    if "KELVIN_COMMAND" not in os.environ:
        repository = Path(__file__).resolve().parents[2]
        subprocess.run([repository / "kelvin", "build"], check=True)
        os.environ["KELVIN_COMMAND"] = str((repository / "build/current/bin/kelvin").resolve())
    return Path(find_command())


def create_query(dataset: str = "swath", width: int = 720) -> JsonObject:
    """Return a global query for the tiles of Cluster.generate_tiles."""
    return {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"width": width, "height": width // 2},
        "aggregates": {"sst_mean": {"op": "mean", "value": "sst"}, "readings": {"op": "count"}},
    }


class Cluster(ABC):
    """A cluster's command line, HTTP API and Python client."""

    command: Path
    directory: Path
    ca_file: Path | None = None
    allows_plaintext = False
    command_timeout_seconds: float | None = None

    @property
    def token(self) -> str:
        return (self.directory / "token").read_text().strip()

    @property
    def log_directory(self) -> Path:
        return self.directory / "logs"

    @property
    def transport(self) -> Transport:
        """The administrator's."""
        return self.create_transport()

    @abstractmethod
    def get_endpoints(self) -> list[str]: ...

    def create_transport(self, token: str | None = None, retry_timeout_seconds: float = 60) -> Transport:
        return Transport(
            self.get_endpoints(), token or self.token, self.ca_file, self.allows_plaintext, retry_timeout_seconds
        )

    def create_client(self, token: str | None = None) -> kelvin.Client:
        return kelvin.Client(self.create_transport(token))

    def get_status(self) -> JsonObject:
        return self.transport.request_json("GET", "/v1/cluster")

    def send_request(
        self, method: str, url: str, token: str | None, body: bytes | None = None
    ) -> urllib3.BaseHTTPResponse:
        """Return the first response that is not a 503. A url that is a path goes to the first coordinator."""
        retries = urllib3.Retry(20, allowed_methods=None, status_forcelist=[503], backoff_factor=0.1, backoff_max=2)
        with urllib3.PoolManager(ca_certs=self.ca_file, retries=retries, timeout=TIMEOUT_SECONDS) as pool:
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            return pool.request(method, urljoin(self.get_endpoints()[0], url), body=body, headers=headers)

    def run_command(
        self, *arguments: str | Path, standard_input: str = "", token: str | None = None, status: int = 0
    ) -> list[Any]:
        """Run the command line, and return its JSON lines. Raise CommandError unless its exit status is status."""
        options, variables = self._get_connection_settings(token)
        process = subprocess.run(
            [self.command, *arguments, "--json", *options],
            env=os.environ | variables,
            input=standard_input,
            capture_output=True,
            text=True,
            timeout=self.command_timeout_seconds,
        )
        if process.returncode != status:
            output = process.stdout[-2000:] + process.stderr[-2000:]
            raise CommandError(f"kelvin {arguments} ended with status {process.returncode}, not {status}: {output}")
        return [json.loads(line) for line in process.stdout.splitlines()]

    def generate_tiles(self, dataset: str, tile_range: str) -> None:
        self.run_command("generate", dataset, "--size", "64", "--tiles", "64", "--tile-range", tile_range)

    def read_logs(self) -> str:
        return "".join(path.read_text() for path in self.log_directory.glob("*.log"))

    def _get_connection_settings(self, token: str | None) -> tuple[list[str | Path], dict[str, str]]:
        """Return the options and the environment variables that direct a command to this cluster."""
        variables = {"KELVIN_ENDPOINT": ",".join(self.get_endpoints()), "KELVIN_TOKEN": token or self.token}
        if self.ca_file:
            variables["KELVIN_CA_FILE"] = str(self.ca_file)
        return ["--allow-plaintext"] if self.allows_plaintext else [], variables
