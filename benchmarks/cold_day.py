#!/usr/bin/env python3
"""Replay a day of queries on a local cluster whose storage nodes each have one emulated hard disk.

The first run in work_directory ingests the workload; later runs reuse its tiles, with new processes and empty caches.
Run it as root in its own namespaces: unshare --mount --net cold_day.py KELVIN WORKLOAD /dev/shm/WORK
"""

import argparse
import hashlib
import itertools
import json
import math
import multiprocessing
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from day_mix_client import run_query
from hard_disks import REQUESTS_PER_SECOND, Disk, mount_disk, run_command, throttle_disks
from harness import Cluster, JsonObject, compute_percentile, hash_result, read_cpu_seconds, read_peak_memory_mib

RELEASE_SECONDS = 10
HASH_PROCESS_COUNT = 6
QUERY_TIMEOUT_SECONDS = 900
BYTE_STATISTICS = {"sent": "bytes_read", "cached": "bytes_cached", "shared": "bytes_shared", "merged": "bytes_merged"}


def create_cluster(cluster: Cluster, options: argparse.Namespace, stack: ExitStack) -> list[Disk]:
    """Create the cluster if it is absent, and mount each storage node's disk."""
    if not cluster.directory.exists():
        sizes = ("--storage", options.storage, "--compute", options.compute, "--compute-memory", options.memory)
        try:
            cluster.run_command("cluster", "start", *sizes, "--set", "node.warmup_seconds=0")
        finally:
            cluster.run_command("cluster", "stop")
    disks, staging_directory = [], options.work_directory / "staging"
    for directory in sorted(cluster.directory.glob("data/storage-*")):
        image_path = options.work_directory / f"{directory.name}.img"
        if is_new := not image_path.exists():
            directory.rename(staging_directory)
        disks.append(stack.enter_context(mount_disk(image_path, directory)))
        if is_new:
            shutil.copytree(staging_directory, directory, dirs_exist_ok=True)
            shutil.rmtree(staging_directory)
    return disks


def ingest_workload(cluster: Cluster, workload_directory: Path) -> None:
    cluster.run_command("cluster", "start")
    for directory in sorted((workload_directory / "tiles").iterdir()):
        cluster.run_command("ingest", directory.name, directory)
    cluster.run_command("cluster", "stop")


def compact_datasets(cluster: Cluster, options: argparse.Namespace) -> float:
    """Compact on unthrottled disks, wait until the replaced files are deleted, and return the commands' seconds."""
    start_with_empty_caches(cluster, options)
    start = time.monotonic()
    for directory in sorted((options.workload_directory / "tiles").iterdir()):
        cluster.run_command("dataset", "compact", directory.name)
    seconds = time.monotonic() - start
    time.sleep(RELEASE_SECONDS)
    cluster.run_command("cluster", "stop")
    return round(seconds, 1)


def start_with_empty_caches(cluster: Cluster, options: argparse.Namespace) -> None:
    settings = list(options.set)
    if options.cache_share is not None:
        input_bytes = sum(path.stat().st_size for path in options.workload_directory.glob("tiles/*/*"))
        settings.append(f"node.cache_bytes={int(input_bytes * options.cache_share / options.compute)}")
    for directory in cluster.directory.glob("data/compute-*"):
        shutil.rmtree(directory)
    flags = (word for setting in ("node.warmup_seconds=30", *settings) for word in ("--set", setting))
    cluster.run_command("cluster", "start", *flags)


def limit_links(nodes: list[JsonObject], rate: str) -> None:
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, port in enumerate((node["address"].rpartition(":")[2] for node in nodes), 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate} burst 256k cburst 256k quantum 65536",
            f"qdisc add dev lo parent 1:{number} pfifo limit 1000",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{number}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def count_disk_requests(disks: list[Disk]) -> int:
    return sum(disk.read_counters().read_count for disk in disks)


def time_query(cluster: Cluster, disks: list[Disk], query_path: Path, output_path: Path) -> JsonObject:
    """Return the command's reply, its wait, which is infinite if it failed, and all disk requests during that wait."""
    initial_request_count, start = count_disk_requests(disks), time.monotonic()
    command = cluster.create_command("query", query_path, "--output", output_path)
    process = subprocess.run(command, capture_output=True, text=True)
    wait = math.inf if process.returncode else time.monotonic() - start
    reply = json.loads(process.stdout) if process.stdout.strip() else {"error": process.stderr[-200:]}
    request_count = count_disk_requests(disks) - initial_request_count
    return reply | {"name": query_path.stem, "start": start, "wait": wait, "disk_request_count": request_count}


def time_http_query(endpoints: str, token: str, query_path: Path, output_path: Path) -> JsonObject:
    """Like time_query, but through the Python client, which saves the CPU time of one JVM start per query."""
    start, query = time.monotonic(), json.loads(query_path.read_text())
    record = run_query(endpoints, token, query, output_path.parent, QUERY_TIMEOUT_SECONDS, start)
    if "directory" in record:
        Path(record.pop("directory")).rename(output_path)
    return record | {"name": query_path.stem, "start": start, "wait": record.pop("wait_seconds")}


def create_user_tokens(cluster: Cluster, user_count: int) -> list[str]:
    """Return the tokens of user_count users, who are added in the first run that needs them."""
    path = cluster.directory / "user_tokens.json"
    tokens: list[str] = json.loads(path.read_text()) if path.exists() else []
    for index in range(len(tokens), user_count):
        tokens.append(json.loads(cluster.run_command("user", "add", f"user-{index}"))["token"])
        path.write_text(json.dumps(tokens))
    return tokens[:user_count]


def start_clients(
    cluster: Cluster, options: argparse.Namespace, disks: list[Disk], stack: ExitStack
) -> Callable[[list[Path], list[Path]], list[JsonObject]]:
    """Return a function that runs query files into output paths, in_flight_count at a time, and returns records."""
    if not options.http_user_count:
        threads = stack.enter_context(ThreadPoolExecutor(options.in_flight_count))
        return lambda *paths: list(threads.map(partial(time_query, cluster, disks), *paths))
    tokens = create_user_tokens(cluster, options.http_user_count)
    endpoints = ",".join(json.loads((cluster.directory / "cluster.json").read_text())["endpoints"])
    processes = stack.enter_context(ProcessPoolExecutor(options.in_flight_count, multiprocessing.get_context("fork")))
    processes.submit(int).result()  # forks all workers before the timing starts
    return lambda *paths: list(processes.map(partial(time_http_query, endpoints), itertools.cycle(tokens), *paths))


def compute_digest(output_path: Path) -> str:
    return hash_result(output_path)[:16] if output_path.exists() else ""


def summarize_records(records: list[JsonObject]) -> JsonObject:
    waits = [record["wait"] for record in records]
    percents = {"p50": 50, "p95": 95, "max": 100}
    by_reading_count = sorted(records, key=lambda record: record.get("stats", {}).get("reading_count", 0))
    cheap_waits = [record["wait"] for record in by_reading_count[: math.ceil(len(records) / 2)]]
    return {
        "query_count": len(records),
        "failure_count": waits.count(math.inf),
        **{name: round(compute_percentile(waits, percent), 2) for name, percent in percents.items()},
        "cheap_half_p95": round(compute_percentile(cheap_waits, 95), 2),
        "digest": hashlib.sha256("".join(record["digest"] for record in records).encode()).hexdigest()[:12],
        **{
            f"{name}_gigabytes": round(sum(record.get("stats", {}).get(key, 0) for record in records) / 1e9, 1)
            for name, key in BYTE_STATISTICS.items()
        },
    }


def list_scheduled_queries(workload_directory: Path) -> list[Path]:
    schedule = json.loads((workload_directory / "schedule.json").read_text())
    return [workload_directory / entry["query_file"] for entry in schedule]


def write_uncached_copies(query_paths: list[Path], directory: Path) -> list[Path]:
    """Return copies of query_paths in directory, with "cache": false."""
    copies = [directory / path.name for path in query_paths]
    for path, copy in zip(query_paths, copies, strict=True):
        copy.write_text(json.dumps(json.loads(path.read_text()) | {"cache": False}))
    return copies


def replay_day(cluster: Cluster, options: argparse.Namespace, disks: list[Disk]) -> JsonObject:
    query_paths = (options.queries or list_scheduled_queries(options.workload_directory))[: options.query_count]
    output_directory = options.work_directory / "results"
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir()
    output_paths = [output_directory / f"{path.stem}.zarr" for path in query_paths]
    nodes = cluster.list_nodes()
    if options.link_rate:
        limit_links([node for node in nodes if node["role"] == "storage"], options.link_rate)
    with ExitStack() as stack:
        run_queries = start_clients(cluster, options, disks, stack)
        with tempfile.TemporaryDirectory(dir=options.work_directory) as directory:
            copies = write_uncached_copies(query_paths[: options.warmup_query_count], Path(directory))
            run_queries(copies, [path.with_suffix(".zarr") for path in copies])
        if not options.warm:
            stack.enter_context(throttle_disks(disks, options.disk_requests_per_second))
        initial_counters = [disk.read_counters() for disk in disks]
        initial_cpu_seconds, start = read_cpu_seconds(nodes), time.monotonic()
        records = run_queries(query_paths, output_paths)
        seconds = time.monotonic() - start
        counters = [disk.read_counters().subtract(first) for disk, first in zip(disks, initial_counters, strict=True)]
    cpu_seconds = read_cpu_seconds(nodes) - initial_cpu_seconds
    with ProcessPoolExecutor(HASH_PROCESS_COUNT) as processes:
        for record, digest in zip(records, processes.map(compute_digest, output_paths), strict=True):
            record["digest"] = digest
    shutil.rmtree(output_directory)
    (options.work_directory / "records.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    return summarize_records(records) | {
        "seconds": round(seconds, 1),
        "disk_gigabytes": round(sum(counter.read_bytes for counter in counters) / 1e9, 1),
        "disk_request_count": sum(counter.read_count for counter in counters),
        "stored_gigabytes": round(sum(shutil.disk_usage(disk.mount_directory).used for disk in disks) / 1e9, 1),
        "cpu_seconds": {role: round(cpu_seconds[role]) for role in ("storage", "compute")},
        "storage_peak_mib": read_peak_memory_mib(nodes)["storage"],  # counts mapped pages, which are never evicted
        "compute_peak_mib": read_peak_memory_mib(nodes)["compute"],
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kelvin", type=Path, help="bin/kelvin of a build")
    parser.add_argument("workload_directory", type=Path, help="the output of generate_archive.py")
    parser.add_argument("work_directory", type=Path, help="holds the cluster and its disk images; preferably on tmpfs")
    parser.add_argument("--storage", type=int, default=8, help="storage nodes")
    parser.add_argument("--compute", type=int, default=40, help="compute nodes")
    parser.add_argument("--memory", default="256MiB", help="each compute node's budget")
    parser.add_argument("--query-count", type=int, help="run only the first queries; 0 only ingests")
    parser.add_argument("--queries", type=Path, nargs="+", help="query files to run in place of the schedule")
    parser.add_argument("--in-flight-count", type=int, default=12, help="queries that run at once")
    http_help = "run the queries through the Python client, as this many users in turn; by default as commands"
    parser.add_argument("--http-user-count", type=int, default=0, help=http_help)
    parser.add_argument("--disk-requests-per-second", type=int, default=REQUESTS_PER_SECOND, help="each disk's limit")
    warmup_help = "first run this many queries untimed and without caches, so that the nodes' code is compiled"
    parser.add_argument("--warmup-query-count", type=int, default=0, help=warmup_help)
    parser.add_argument("--cache-share", type=float, help="sets node.cache_bytes: all caches over the input's bytes")
    parser.add_argument("--compact", action="store_true", help="compact the work directory's tiles first, for good")
    parser.add_argument("--warm", action="store_true", help="leave the disks and their page cache unlimited")
    parser.add_argument("--link-rate", help="caps what each storage node sends, such as 400mbit")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as in `kelvin cluster start`")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # stops the cluster and unmounts its disks
    options.work_directory.mkdir(parents=True, exist_ok=True)
    cluster = Cluster(options.work_directory / "cluster", kelvin=options.kelvin.absolute())
    run_command("ip", "link", "set", "lo", "up")
    with ExitStack() as stack:
        disks = create_cluster(cluster, options, stack)
        stack.callback(cluster.run_command, "cluster", "stop")
        if not (marker_path := options.work_directory / "ingested").exists():
            ingest_workload(cluster, options.workload_directory)
            marker_path.touch()
        if options.compact and not (marker_path := options.work_directory / "compacted").exists():
            print(json.dumps({"compaction_seconds": compact_datasets(cluster, options)}), flush=True)
            marker_path.touch()
        if options.query_count == 0:
            return
        start_with_empty_caches(cluster, options)
        summary = replay_day(cluster, options, disks)
    print(json.dumps(summary))
    sys.exit(1 if summary["failure_count"] else 0)


if __name__ == "__main__":
    main()
