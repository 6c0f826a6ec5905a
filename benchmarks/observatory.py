#!/usr/bin/env python3
"""Run one phase of the archive day on a running cluster of many machines, and print its record as one JSON line.

KELVIN_TOKEN has the admin token, and KELVIN_EXECUTABLE can name an installed command line. Every machine that has a
shard from generate_archive.py runs `ingest`. One client runs `compact`, and then `day`. observatory_report.py joins
these records with the samples of machine_sampler.py.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from archive_datasets import DATASETS
from cold_day import compute_digest, list_scheduled_queries, summarize_records, time_query
from hard_disks import PAGE_CACHE_BYTES, run_evictor
from harness import Cluster, JsonObject, print_measurement
from prometheus_client.parser import text_string_to_metric_families

SCRAPE_INTERVAL_SECONDS = 5


def ingest_shard(cluster: Cluster, options: argparse.Namespace) -> JsonObject:
    """Return the acknowledged readings by dataset, and each tile's seconds from the start of its command."""
    reading_counts: Counter[str] = Counter()
    waits, errors = [], []
    for dataset in DATASETS:
        directory = options.workload_directory / "tiles" / dataset
        if not any(directory.glob("*.nc")):
            continue
        start = time.monotonic()
        command = cluster.create_command("ingest", dataset, directory, *options.ingest_flag)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            for reply in map(json.loads, process.stdout or ()):
                if "error" in reply:
                    errors.append(reply)
                else:
                    reading_counts[dataset] += reply["reading_count"]
                    waits.append(round(time.monotonic() - start, 2))
        if process.returncode:
            errors.append({"error": f"the ingest of {dataset} exited with {process.returncode}"})
    return {"reading_counts": reading_counts, "waits": waits, "failure_count": len(errors), "errors": errors[:5]}


def compact_datasets(cluster: Cluster, _: argparse.Namespace) -> JsonObject:
    waits = []
    for dataset in DATASETS:
        start = time.monotonic()
        cluster.run_command("dataset", "compact", dataset)
        waits.append(round(time.monotonic() - start, 2))
    return {"waits": waits, "segment_count": json.loads(cluster.run_command("cluster", "status"))["segment_count"]}


def replay_day(cluster: Cluster, options: argparse.Namespace) -> JsonObject:
    query_paths = list_scheduled_queries(options.workload_directory)[: options.query_count]
    with tempfile.TemporaryDirectory() as directory:
        if options.no_cache:
            copies = [Path(directory, path.name) for path in query_paths]
            for path, copy in zip(query_paths, copies, strict=True):
                copy.write_text(json.dumps(json.loads(path.read_text()) | {"cache": False}))
            query_paths = copies
        output_paths = [Path(directory, f"{path.stem}.zarr") for path in query_paths]
        with ThreadPoolExecutor(options.in_flight_count) as threads:
            records = list(threads.map(partial(time_query, cluster, []), query_paths, output_paths))
        end_time, clock_offset = time.time(), time.time() - time.monotonic()
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
            for record, digest in zip(records, processes.map(compute_digest, output_paths), strict=True):
                record.update(digest=digest, start=record["start"] + clock_offset)
    return summarize_records(records) | {"end_time": end_time, "queries": records}


def scrape_coordinator(endpoint: str) -> JsonObject:
    """Return the coordinator's metrics, with each summed over the nodes."""
    headers = {"Authorization": f"Bearer {os.environ['KELVIN_TOKEN']}"}
    start = time.monotonic()
    with urllib.request.urlopen(urllib.request.Request(f"{endpoint}/metrics", headers=headers), timeout=10) as reply:
        text = reply.read().decode()
    values = {"scrape_seconds": round(time.monotonic() - start, 3)}
    for sample in (sample for family in text_string_to_metric_families(text) for sample in family.samples):
        name = sample.name + "".join(f":{value}" for key, value in sample.labels.items() if key == "method")
        if sample.value and name.startswith(("kelvin_", "process_cpu")):
            values[name] = values.get(name, 0) + sample.value
    return values


def watch_coordinators(endpoints: list[str]) -> None:
    while True:
        for endpoint in endpoints:
            try:
                print_measurement("metrics", time=time.time(), endpoint=endpoint, **scrape_coordinator(endpoint))
            except OSError as failure:
                print(f"{endpoint}: {failure}", file=sys.stderr)
        time.sleep(SCRAPE_INTERVAL_SECONDS)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    ingest = commands.add_parser("ingest", help="ingest this machine's shard")
    ingest.add_argument("--ingest-flag", action="append", default=[], help="a further argument of `kelvin ingest`")
    compact = commands.add_parser("compact", help="compact every dataset")
    day = commands.add_parser("day", help="replay the schedule, and hash the results")
    day.add_argument("--query-count", type=int, help="run only the first queries")
    day.add_argument("--in-flight-count", type=int, default=12, help="queries that run at once")
    day.add_argument("--no-cache", action="store_true", help='add "cache": false to every query')
    watch = commands.add_parser("watch", help="print the coordinators' metrics every 5 s, until terminated")
    for command in (ingest, compact, day, watch):
        command.add_argument("endpoint", help="the coordinators' URLs, separated by commas")
    for command, run_phase in ((ingest, ingest_shard), (compact, compact_datasets), (day, replay_day)):
        command.add_argument("workload_directory", type=Path, help="the output of generate_archive.py")
        command.add_argument("--start-time", type=float, default=0, help="wait until this Unix time")
        command.add_argument("--name", help="the phase's name in the report; by default the command's")
        command.set_defaults(run_phase=run_phase)
    evict = commands.add_parser("evict", help="bound a storage node's page cache to 128 MiB, until terminated")
    evict.add_argument("data_directory", type=Path)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.command == "evict":
        run_evictor([options.data_directory], PAGE_CACHE_BYTES)
    elif options.command == "watch":
        watch_coordinators(options.endpoint.split(","))
    else:
        time.sleep(max(0, options.start_time - time.time()))
        start_time = time.time()
        record = options.run_phase(Cluster(options.workload_directory, options.endpoint), options)
        print_measurement(
            options.name or options.command, **{"start_time": start_time, "end_time": time.time()} | record
        )
        sys.exit(1 if record.get("failure_count") else 0)


if __name__ == "__main__":
    main()
