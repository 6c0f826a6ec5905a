"""Local clusters, timed queries and result checks, shared by the benchmarks."""

import contextlib
import hashlib
import json
import math
import os
import resource
import shutil
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import zarr

JsonObject = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parent.parent
KELVIN = Path(os.environ.get("KELVIN_EXECUTABLE", REPOSITORY / "kelvin"))


@dataclass(frozen=True)
class QueryRun:
    """One query through the command line; reply is what it printed."""

    name: str
    output: Path
    reply: JsonObject


class Cluster:
    """A local cluster, or the one at endpoint on a trusted network, driven through the command line."""

    def __init__(self, directory: Path, endpoint: str | None = None, kelvin: Path = KELVIN) -> None:
        self.directory = directory
        self.kelvin = kelvin
        self.flags = ["--endpoint", endpoint, "--allow-plaintext"] if endpoint else ["--cluster", str(directory)]

    def create_command(self, *arguments: str | Path | int) -> list[str]:
        return [str(self.kelvin), *map(str, arguments), *self.flags, "--json"]

    def run_command(self, *arguments: str | Path | int) -> str:
        """Return the command's standard output, or raise RuntimeError with it."""
        process = subprocess.run(self.create_command(*arguments), stdout=subprocess.PIPE, text=True)
        if process.returncode != 0:
            raise RuntimeError(f"kelvin {arguments} exited with {process.returncode}: {process.stdout[-2000:]}")
        return process.stdout

    def list_nodes(self) -> list[JsonObject]:
        return list(json.loads(self.run_command("cluster", "status"))["nodes"])

    def run_queries(self, queries: dict[str, JsonObject], output_directory: Path) -> tuple[float, list[QueryRun]]:
        """Run all queries at once, one process each; return the seconds until the last has exited."""
        shutil.rmtree(output_directory, ignore_errors=True)
        output_directory.mkdir(parents=True)
        for name, query in queries.items():
            (output_directory / f"{name}.json").write_text(json.dumps({"cache": False} | query))
        outputs = {name: output_directory / f"{name}.zarr" for name in queries}
        start = time.perf_counter()
        processes = {
            name: subprocess.Popen(
                self.create_command("query", output.with_suffix(".json"), "--output", output),
                stdout=subprocess.PIPE,
            )
            for name, output in outputs.items()
        }
        replies = {name: json.loads(process.communicate()[0]) for name, process in processes.items()}
        seconds = time.perf_counter() - start
        if errors := {name: reply["error"] for name, reply in replies.items() if "error" in reply}:
            raise RuntimeError(f"queries failed: {errors}")
        return seconds, [QueryRun(name, outputs[name], reply) for name, reply in replies.items()]


@contextlib.contextmanager
def start_cluster(
    directory: Path, storage_count: int, compute_count: int, memory: str, kelvin: Path = KELVIN
) -> Iterator[Cluster]:
    """Run a cluster on whatever data the directory holds."""
    cluster = Cluster(directory, kelvin=kelvin)
    try:
        sizes = ("--storage", storage_count, "--compute", compute_count, "--compute-memory", memory)
        cluster.run_command("cluster", "start", *sizes)
        yield cluster
    finally:
        cluster.run_command("cluster", "stop")


def limit_cores(core_count: int) -> None:
    """Restrict this process, and all that it starts, to core_count cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:core_count])


def read_cpu_seconds(nodes: Sequence[JsonObject]) -> Counter[str]:
    """Return the CPU time so far of each role, and of this process's finished children as "client"."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds: Any = Counter({"client": usage.ru_utime + usage.ru_stime})
    for node in nodes:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        seconds[node["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return Counter(seconds)


def read_compute_thread_seconds(nodes: Sequence[JsonObject]) -> Counter[str]:
    """Return the CPU time so far of the compute nodes' worker, JIT compiler and collector threads."""
    kinds = {"worker": "workers", "C1 Compiler": "jit", "C2 Compiler": "jit", "VM Thread": "gc", "GC Thread": "gc"}
    seconds: Any = Counter()
    for node in nodes:
        for path in Path(f"/proc/{node['pid']}/task").glob("*/stat") if node["role"] == "compute" else ():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name, _, rest = path.read_text().partition("(")[2].rpartition(")")
                for kind in (kind for prefix, kind in kinds.items() if name.startswith(prefix)):
                    seconds[kind] += sum(map(int, rest.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return Counter(seconds)


def read_peak_memory_mib(nodes: Sequence[JsonObject]) -> dict[str, int]:
    """Return the greatest peak resident memory of a node of each role."""
    peaks: dict[str, int] = {}
    for node in nodes:
        kib = int(Path(f"/proc/{node['pid']}/status").read_text().partition("VmHWM:")[2].split()[0])
        peaks[node["role"]] = max(peaks.get(node["role"], 0), kib // 1024)
    return peaks


def hash_result(path: Path) -> str:
    """Return a hash of a result's values, which does not depend on its chunking or dtypes."""
    digest = hashlib.sha256()
    for name, array in sorted(zarr.open_group(path, mode="r").arrays()):
        digest.update(name.encode())
        digest.update(np.ascontiguousarray(array[...], np.float64).data)
    return digest.hexdigest()


def compute_percentile(values: Iterable[float], percent: float) -> float:
    """Return the nearest-rank percentile."""
    ordered = sorted(values)
    return round(ordered[math.ceil(len(ordered) * percent / 100) - 1], 3)


def summarize_seconds(seconds: Sequence[float]) -> JsonObject:
    return {"median": round(statistics.median(seconds), 3), "runs": [round(value, 3) for value in seconds]}


def print_measurement(name: str, **fields: Any) -> None:
    print(json.dumps({"measurement": name} | fields), flush=True)
