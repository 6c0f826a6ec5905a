#!/usr/bin/env python3
"""Time one user's short query alone, and while another user has 50 long queries in flight.

The long queries are bound by the CPU and fill the compute nodes' memory. With --disks they are cheap to compute and
read uncached tiles from emulated hard disks, as the short query then does; run that as root in its own namespaces:
unshare --mount --net fair_shares.py KELVIN /dev/shm/WORK --disks
"""

import argparse
import hashlib
import json
import math
import shutil
import signal
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import harness
from cold_day import create_cluster
from hard_disks import run_command, throttle_disks
from harness import JsonObject

sys.path.append(str(harness.REPOSITORY / "python/src"))

import kelvin

WARMUP_RUN_COUNT = 5
SHORT_TIMEOUT_SECONDS = 30
PAUSE_SECONDS = 2
PAGE_CACHE_BYTES = 8 << 20
STATES = ("queued", "running", "succeeded", "failed")


def create_query(dataset: str, resolution: float, **keys: object) -> JsonObject:
    return {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"resolution": resolution},
        "aggregates": {"count": {"op": "count"}, "mean": {"op": "mean", "value": "sst"}},
        "cache": False,
        **keys,
    }


def create_long_query(index: int, options: argparse.Namespace) -> JsonObject:
    if options.disks:
        # Without shared scans, the queries load the disks as queries of different data would.
        keys = {"strategy": "replicated", "disabled_optimizations": ["shared_scans"]}
        return create_query("large", 1, where=f"sst > {-index - 1}", **keys)
    condition = " + ".join(f"sin(lat * {1 + term / 64} + lon)" for term in range(100))
    return create_query("large", options.resolution, where=f"{condition} > {-101 - index}")


def time_short_query(client: kelvin.Client, query: JsonObject) -> tuple[float, str]:
    """Return the wait until the client has the result, which is infinite after a timeout, and the result's hash."""
    start = time.monotonic()
    remote = client.submit(query)
    try:
        while remote.get_status()["state"] in ("queued", "running"):
            if time.monotonic() - start > SHORT_TIMEOUT_SECONDS:
                return math.inf, ""
            time.sleep(0.02)
        result = remote.get_result(lazy=False, progress=False)
        seconds = time.monotonic() - start
        return seconds, hashlib.sha256(b"".join(array.values.tobytes() for array in result.values())).hexdigest()
    finally:
        remote.cancel()


def measure_waits(cluster: harness.Cluster, options: argparse.Namespace) -> None:
    tokens = [json.loads(cluster.run_command("user", "add", name))["token"] for name in ("heavy", "light")]
    heavy_client, light_client = (kelvin.connect(cluster.directory, token=token) for token in tokens)
    short_query = create_query("small", options.resolution)

    def run_short_queries(count: int) -> list[tuple[float, str]]:
        runs = []
        for _ in range(count):
            runs.append(time_short_query(light_client, short_query))
            time.sleep(PAUSE_SECONDS)
        return runs

    run_short_queries(WARMUP_RUN_COUNT)
    alone_runs = run_short_queries(options.repeats)
    long_queries = [heavy_client.submit(create_long_query(index, options)) for index in range(options.long_count)]
    time.sleep(options.backlog_seconds)
    loaded_runs = run_short_queries(options.repeats)
    statuses = [query.get_status() for query in long_queries]
    if len({digest for _, digest in alone_runs + loaded_runs if digest}) != 1:
        raise SystemExit("the results of the short query differ")
    harness.print_measurement(
        "fair_shares",
        alone_seconds=harness.summarize_seconds([seconds for seconds, _ in alone_runs]),
        loaded_seconds=harness.summarize_seconds([seconds for seconds, _ in loaded_runs]),
        long_states={state: sum(status["state"] == state for status in statuses) for state in STATES},
        long_progress=round(sum(status["progress"] or 0 for status in statuses), 2),
        preemption_count=sum((status.get("stats") or {}).get("preemption_count", 0) for status in statuses),
    )
    for query in long_queries:
        query.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kelvin", type=Path, help="bin/kelvin of a build")
    parser.add_argument("work_directory", type=Path, help="a new directory, which is deleted afterwards")
    parser.add_argument("--disks", action="store_true", help="read from emulated hard disks")
    parser.add_argument("--storage", type=int, default=2, help="storage nodes")
    parser.add_argument("--compute", type=int, default=3, help="compute nodes")
    parser.add_argument("--memory", default="256MiB", help="each compute node's budget")
    parser.add_argument("--tiles", type=int, default=400, help="the long queries' tiles of 512 x 512 readings")
    parser.add_argument("--resolution", type=float, default=0.25, help="of the short and the CPU-bound queries")
    parser.add_argument("--long-count", type=int, default=50)
    parser.add_argument("--backlog-seconds", type=float, default=75, help="long enough for their work to be overdue")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # stops the cluster and unmounts its disks
    options.work_directory.mkdir(parents=True)
    cluster = harness.Cluster(options.work_directory / "cluster", kelvin=options.kelvin.absolute())
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, options.work_directory)
        if options.disks:
            run_command("ip", "link", "set", "lo", "up")
        disks = create_cluster(cluster, options, stack) if options.disks else []
        stack.callback(cluster.run_command, "cluster", "stop")
        sizes = ("--storage", options.storage, "--compute", options.compute, "--compute-memory", options.memory)
        cluster.run_command("cluster", "start", *sizes, "--set", "background_compaction=false")
        cluster.run_command("generate", "large", "--tiles", options.tiles, "--size", 512)
        cluster.run_command("generate", "small", "--tiles", 4, "--size", 256, "--layout", "uniform")
        if options.disks:
            stack.enter_context(throttle_disks(disks, page_cache_bytes=PAGE_CACHE_BYTES))
        measure_waits(cluster, options)


if __name__ == "__main__":
    main()
