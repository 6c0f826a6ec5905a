#!/usr/bin/env python3
"""Replay the archive day while some compute nodes are alive but slow, and compare it with the healthy day.

Each node has its own network namespace, so a cap also applies to the connections that it opens. A fault starts with
its pass, and ends with it. Prints one JSON object per pass, and fails if a result differs from the first pass's.
KELVIN_COMMAND selects the build.
"""

import argparse
import json
import random
import re
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import harness
from cold_day import compute_digest, list_scheduled_queries, summarize_records, time_query
from harness import JsonObject
from recovery import EndpointClient, throttle_process

sys.path.extend([str(harness.REPOSITORY / "tests"), str(harness.REPOSITORY / "python/src")])

from clusters.isolated import IsolatedCluster, IsolatedNode
from clusters.network import enter_namespaces, run_tool

LINK_RATE = "10mbit"
CPU_SHARE = 0.05
RECOVERY_SECONDS = 15
EVICTION_PATTERN = re.compile(r"evicting (\S+): (.*)")
# Each pass has other slow nodes, because a node that relapses takes longer to recover.
RANDOM = random.Random(1)


@contextmanager
def limit_link(cluster: IsolatedCluster, node: IsolatedNode) -> Iterator[None]:
    cluster.network.limit_bandwidth(node.id, LINK_RATE)
    yield
    cluster.network.restore_bandwidth(node.id)


@contextmanager
def limit_cpu(_: IsolatedCluster, node: IsolatedNode) -> Iterator[None]:
    assert node.process, f"{node.id} is not running"
    set_cores = partial(run_tool, "sh", "-c", f'taskset -acp "$0" {node.process.pid} >/dev/null')
    set_cores(str(node.cores[node.process.pid % len(node.cores)]))
    has_ended = threading.Event()
    throttler = threading.Thread(target=throttle_process, args=(node, has_ended, CPU_SHARE))
    throttler.start()
    yield
    has_ended.set()
    throttler.join()
    set_cores(",".join(map(str, node.cores)))


def count_evictions(cluster: IsolatedCluster, slow_node_ids: list[str]) -> Counter[str]:
    """Count the logged evictions by reason, with those of slow_node_ids as one reason."""
    return Counter(
        "slow node" if node_id in slow_node_ids else re.sub(r"\d+", "N", reason)
        for node_id, reason in EVICTION_PATTERN.findall(cluster.read_logs())
    )


def replay_pass(cluster: IsolatedCluster, query_paths: list[Path], case: str, in_flight_count: int) -> JsonObject:
    """case is "healthy", or "link" or "cpu" with a colon and the number of slow nodes."""
    kind, _, slow_count = case.partition(":")
    slow_nodes = RANDOM.sample(cluster.get_nodes("compute"), int(slow_count or 0))
    slow_node_ids = [node.id for node in slow_nodes]
    initial_evictions = count_evictions(cluster, slow_node_ids)
    output_directory = cluster.disk_directory / "results"
    output_directory.mkdir()
    output_paths = [output_directory / f"{path.stem}.zarr" for path in query_paths]
    with ExitStack() as stack, ThreadPoolExecutor(in_flight_count) as threads:
        for node in slow_nodes:
            stack.enter_context({"link": limit_link, "cpu": limit_cpu}[kind](cluster, node))
        start = time.monotonic()
        records = list(threads.map(partial(time_query, EndpointClient(cluster), []), query_paths, output_paths))
        seconds = time.monotonic() - start
    for record, output_path in zip(records, output_paths, strict=True):
        record["digest"] = compute_digest(output_path)
    shutil.rmtree(output_directory)
    with (cluster.directory / "records.jsonl").open("a") as file:
        file.writelines(json.dumps(record | {"case": case}) + "\n" for record in records)
    used_node_ids = [{node["id"] for node in record.get("stats", {}).get("nodes", [])} for record in records]
    time.sleep(RECOVERY_SECONDS if slow_nodes else 0)
    return summarize_records(records) | {
        "seconds": round(seconds, 1),
        "used_node_count": len(set().union(*used_node_ids)),
        "query_count_on_slow_nodes": sum(not node_ids.isdisjoint(slow_node_ids) for node_ids in used_node_ids),
        "evictions": count_evictions(cluster, slow_node_ids) - initial_evictions,
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload_directory", type=Path, help="the output of generate_archive.py")
    parser.add_argument("--cases", nargs="+", default=["healthy", "link:1", "link:5", "cpu:1", "cpu:5", "healthy"])
    parser.add_argument("--storage", type=int, default=4, help="storage nodes")
    parser.add_argument("--compute", type=int, default=24, help="compute nodes")
    parser.add_argument("--query-count", type=int, help="run only the first queries")
    parser.add_argument("--in-flight-count", type=int, default=6, help="queries that run at once")
    parser.add_argument("--directory", type=Path, help="a new directory for the logs and records; by default temporary")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    enter_namespaces()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        directory = options.directory or Path(temporary_directory)
        settings = {"node.memory": "256MiB", "node.cache_bytes": 0}
        cluster = IsolatedCluster(directory, options.storage, options.compute, settings)
        cluster.max_core_count = 1
        cluster.start_stopped_nodes()
        for tile_directory in sorted((options.workload_directory / "tiles").iterdir()):
            EndpointClient(cluster).run_command("ingest", tile_directory.name, tile_directory, "--keep-both")
        query_paths = []
        for path in list_scheduled_queries(options.workload_directory)[: options.query_count]:
            query_paths.append(cluster.disk_directory / path.name)
            query_paths[-1].write_text(json.dumps(json.loads(path.read_text()) | {"cache": False}))
        warmup = replay_pass(cluster, query_paths, "healthy", options.in_flight_count)
        harness.print_measurement("warmup", **warmup)
        for case in options.cases:
            summary = replay_pass(cluster, query_paths, case, options.in_flight_count)
            harness.print_measurement(case, **summary)
            if summary["failure_count"] or summary["digest"] != warmup["digest"]:
                raise SystemExit(f"the results of pass {case} differ from those of the first pass")


if __name__ == "__main__":
    main()
