"""The processes of a running job."""

import contextlib
import functools
import os
import shutil
import subprocess
import tempfile
import time
import uuid
from collections.abc import Sequence
from pathlib import Path

import psutil

from runner.jobs import REPOSITORY, Job, get_output_directory

_PRIVATE_NETWORK_COMMAND = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")
_KILL_TIMEOUT_SECONDS = 30


@functools.cache
def _can_create_network() -> bool:
    command = [*_PRIVATE_NETWORK_COMMAND, "true"]
    return bool(shutil.which("unshare")) and subprocess.run(command, capture_output=True).returncode == 0


def list_environments() -> dict[psutil.Process, dict[str, str]]:
    """Return the environment variables of each readable process."""
    return {process: process.info["environ"] or {} for process in psutil.process_iter(["environ"])}


class JobProcess:
    """Runs a job on its cores, with its own temporary directory and, if permitted, its own loopback ports."""

    def __init__(self, job: Job, cores: Sequence[int], timeout_seconds: float) -> None:
        self.job = job
        self.cores = cores
        self.timeout_seconds = timeout_seconds
        self.output_directory = get_output_directory(job.name)
        self.log_file = self.output_directory / "output.log"
        self.temporary_directory = Path(tempfile.mkdtemp(prefix="kelvin-"))
        self.peak_memory_bytes = 0
        # Nodes leave their parent and its session, but they keep its environment.
        self._marker_variable = f"TEST_JOB_{uuid.uuid4().hex}"
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._start_time = time.monotonic()
        command = list(job.command)
        if not job.needs_network and _can_create_network():
            command = [*_PRIVATE_NETWORK_COMMAND, *command]
        if shutil.which("taskset"):
            command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        variables = {
            self._marker_variable: "1",
            "JOB_OUTPUT": str(self.output_directory),
            "TMPDIR": str(self.temporary_directory),
        }
        shutil.rmtree(self.output_directory, ignore_errors=True)
        self.output_directory.mkdir(parents=True)
        with self.log_file.open("wb") as log:
            self._process = subprocess.Popen(
                command,
                cwd=REPOSITORY,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    @property
    def elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    @property
    def cpu_seconds(self) -> float:
        """A lower bound, which lacks what each process used after its last sample."""
        return sum(self._cpu_seconds.values())

    def get_exit_status(self) -> int | None:
        return self._process.poll()

    def sample_usage(self, environments: dict[psutil.Process, dict[str, str]]) -> None:
        memory_bytes = 0
        for process in self._select_processes(environments):
            with contextlib.suppress(psutil.NoSuchProcess):
                self._cpu_seconds[process] = sum(process.cpu_times()[:2])
                memory_bytes += process.memory_info().rss
        self.peak_memory_bytes = max(self.peak_memory_bytes, memory_bytes)

    def kill_processes(self) -> None:
        """Kill every process that the job has started."""
        deadline = time.monotonic() + _KILL_TIMEOUT_SECONDS
        while (processes := self._select_processes(list_environments())) and time.monotonic() < deadline:
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            time.sleep(0.05)
        self._process.kill()
        self._process.wait()

    def _select_processes(self, environments: dict[psutil.Process, dict[str, str]]) -> list[psutil.Process]:
        return [process for process, variables in environments.items() if self._marker_variable in variables]
