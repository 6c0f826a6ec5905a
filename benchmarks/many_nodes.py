#!/usr/bin/env python3
"""Start hundreds of nodes on this machine, and run a set of queries at once on them.

Prints one JSON object per measurement. Exits with status 1 if a result differs from the reference's,
or if a process outlives the cluster.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    Cluster,
    JsonObject,
    hash_result,
    print_measurement,
    read_cpu_seconds,
    read_peak_memory_mib,
    start_cluster,
)

IDLE_SECONDS = 10
DEATH_PATTERN = re.compile(r"changes from LIVE to DEAD")


def read_busiest_cpu_seconds(nodes: Sequence[JsonObject], before: dict[str, float]) -> JsonObject:
    """Return [all nodes, busiest node] of the CPU time that each role has used since before."""
    used: dict[str, list[float]] = {}
    for node in nodes:
        used.setdefault(node["role"], []).append(read_node_cpu_seconds(node) - before[node["id"]])
    return {role: [round(sum(values), 1), round(max(values), 2)] for role, values in used.items()}


def read_node_cpu_seconds(node: JsonObject) -> float:
    return read_cpu_seconds([node])[node["role"]]


def read_resource_use(nodes: Sequence[JsonObject]) -> JsonObject:
    """Return the nodes' summed proportional set size and thread count, and their most file descriptors."""
    totals: Counter[str] = Counter()
    descriptor_counts: dict[str, int] = {}
    for node in nodes:
        process = Path(f"/proc/{node['pid']}")
        totals["pss_kib"] += int((process / "smaps_rollup").read_text().partition("Pss:")[2].split()[0])
        totals["threads"] += len(list((process / "task").iterdir()))
        descriptor_count = len(list((process / "fd").iterdir()))
        totals["descriptors"] += descriptor_count
        descriptor_counts[node["role"]] = max(descriptor_counts.get(node["role"], 0), descriptor_count)
    return {
        "total_gib": round(totals["pss_kib"] / 2**20, 1),
        "peak_mib": read_peak_memory_mib(nodes),
        "threads": totals["threads"],
        "descriptors": totals["descriptors"],
        "max_descriptors": descriptor_counts,
    }


def count_deaths(cluster: Cluster) -> int:
    logs = (cluster.directory / "logs").glob("coordinator-*.log")
    return sum(len(DEATH_PATTERN.findall(log.read_text())) for log in logs)


def measure_queries(cluster: Cluster, nodes: Sequence[JsonObject], options: argparse.Namespace) -> None:
    queries = {path.stem: json.loads(path.read_text()) for path in options.queries}
    hashes: dict[str, str] = {}
    for strategy in options.strategies:
        before = {node["id"]: read_node_cpu_seconds(node) for node in nodes}
        seconds, runs = cluster.run_queries(
            {name: query | {"strategy": strategy} for name, query in queries.items()},
            options.work_directory / "output",
        )
        stats = [run.reply["stats"] for run in runs]
        print_measurement(
            strategy,
            seconds=round(seconds, 1),
            cpu_seconds=read_busiest_cpu_seconds(nodes, before),
            max_node_count=max(len(entry["nodes"]) for entry in stats),
            evictions=sum(entry["lost_node_count"] for entry in stats),
            driver_changes=sum(entry["driver_epoch"] - 1 for entry in stats),
        )
        for run in runs:
            digest = hash_result(run.output)
            if hashes.setdefault(run.name, digest) != digest:
                raise RuntimeError(f"query {run.name} gave other values than in its first run")


def measure_cluster(options: argparse.Namespace) -> list[JsonObject]:
    """Return the nodes of the cluster, which has been stopped."""
    start = time.perf_counter()
    directory = options.work_directory / "cluster"
    with start_cluster(directory, options.storage, options.compute, options.compute_memory) as cluster:
        seconds = time.perf_counter() - start
        nodes = cluster.list_nodes()
        print_measurement("start", node_count=len(nodes), seconds=round(seconds, 1), **read_resource_use(nodes))
        if "swath" not in cluster.run_command("dataset", "list"):
            start = time.perf_counter()
            cluster.run_command("ingest", "swath", options.granules)
            print_measurement("ingest", seconds=round(time.perf_counter() - start, 1))
        measure_queries(cluster, nodes, options)
        print_measurement("after_queries", **read_resource_use(nodes))
        before = {node["id"]: read_node_cpu_seconds(node) for node in nodes}
        time.sleep(IDLE_SECONDS)
        print_measurement("idle", seconds=IDLE_SECONDS, cpu_seconds=read_busiest_cpu_seconds(nodes, before))
        print_measurement("false_deaths", count=count_deaths(cluster))
        start = time.perf_counter()
    print_measurement("stop", seconds=round(time.perf_counter() - start, 1))
    return nodes


def is_running(node: JsonObject) -> bool:
    try:
        return Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def is_exact(query: Path, options: argparse.Namespace) -> bool:
    output = options.work_directory / "output" / f"{query.stem}.zarr"
    command = [sys.executable, options.reference, query, output, options.granules]
    return subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("granules", type=Path, help="NetCDF files of the dataset swath")
    parser.add_argument("work_directory", type=Path, help="receives the cluster's data and the results")
    parser.add_argument("queries", type=Path, nargs="+")
    parser.add_argument("--storage", type=int, default=166, help="number of storage nodes")
    parser.add_argument("--compute", type=int, default=831, help="number of compute nodes")
    parser.add_argument("--compute-memory", default="16MiB")
    parser.add_argument("--strategies", nargs="+", default=["auto"] * 3, help="one run of all queries for each")
    parser.add_argument("--reference", type=Path, help="a script that checks QUERY.json RESULT.zarr GRANULES")
    options = parser.parse_args()
    leftover_count = sum(map(is_running, measure_cluster(options)))
    print_measurement("leftover_processes", count=leftover_count)
    wrong_count = 0
    if options.reference:
        with ThreadPoolExecutor() as pool:
            wrong_count = list(pool.map(lambda query: is_exact(query, options), options.queries)).count(False)
        print_measurement("reference", exact=len(options.queries) - wrong_count, wrong=wrong_count)
    return 1 if leftover_count or wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())
