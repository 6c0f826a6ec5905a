#!/usr/bin/env python3
"""Replay the compacted cold day beside ingest and compaction, and lose a disk, compute nodes and the leader during it.

The first run prepares work_directory; each run then uses a fresh copy of that cluster. Compare the p95 and the digest
with those of --fault none. Run it like cold_day.py: unshare --mount --net faulty_day.py KELVIN WORKLOAD /dev/shm/WORK
"""

import argparse
import itertools
import json
import math
import os
import shutil
import signal
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import cold_day
import hard_disks
from hard_disks import Disk, run_command
from harness import Cluster, JsonObject

FAULT_SIGNALS = {"none": None, "kill": signal.SIGKILL, "pause": signal.SIGSTOP}
LOST_COMPUTE_SHARE = 0.05
FAULT_QUERY_SHARE = 0.2
"""The faults start with the query that follows this share of the day."""

INGEST_BATCH_LENGTH = 8
INGEST_INTERVAL_SECONDS = 4
STATUS_INTERVAL_SECONDS = 2
CHECKED_PREFIX_LENGTH = 60


class BackgroundLoad:
    """Ingests the dataset `arrivals`, compacts it and `backlog`, and samples the repair. No query reads those two."""

    def __init__(self, cluster: Cluster, tile_paths: list[Path]) -> None:
        self.stop_event = threading.Event()
        self.ingested_count = 0
        self.statuses: list[JsonObject] = []
        self._cluster = cluster
        self._tile_paths = tile_paths

    def ingest_tiles(self) -> None:
        start = time.monotonic()
        for index, paths in enumerate(itertools.batched(self._tile_paths, INGEST_BATCH_LENGTH)):
            if self.stop_event.wait(start + index * INGEST_INTERVAL_SECONDS - time.monotonic()):
                return
            self._cluster.run_command("ingest", "arrivals", *paths)
            self.ingested_count += len(paths)

    def compact_datasets(self) -> None:
        self._cluster.run_command("dataset", "compact", "backlog")
        while not self.stop_event.wait(INGEST_INTERVAL_SECONDS):
            self._cluster.run_command("dataset", "compact", "arrivals")

    def sample_statuses(self) -> None:
        while not self.stop_event.wait(STATUS_INTERVAL_SECONDS):
            self.statuses.append(json.loads(self._cluster.run_command("cluster", "status")) | {"at": time.monotonic()})

    def summarize_progress(self, start: float, end: float) -> JsonObject:
        """Return the samples of the day as [seconds, under-replicated files, uncompacted MB]."""
        samples = [
            [round(status["at"] - start), status["under_replicated_tile_count"], status["uncompacted_bytes"] // 10**6]
            for status in self.statuses
            if status["at"] <= end
        ]
        return {"ingested_tile_count": self.ingested_count, "samples": samples}


@contextmanager
def mount_cluster(options: argparse.Namespace) -> Iterator[tuple[Cluster, list[Disk]]]:
    cluster = Cluster(options.work_directory / "cluster", kelvin=options.kelvin.absolute())
    with ExitStack() as stack:
        disks = cold_day.create_cluster(cluster, options, stack)
        stack.callback(cluster.run_command, "cluster", "stop")
        yield cluster, disks


def prepare_cluster(options: argparse.Namespace) -> None:
    """Ingest and compact the workload, and add the uncompacted dataset `backlog`."""
    options.work_directory.mkdir(parents=True)
    with mount_cluster(options) as (cluster, _):
        cluster.run_command("cluster", "start")
        tile_directories = sorted((options.workload_directory / "tiles").iterdir())
        for directory in tile_directories:
            cluster.run_command("ingest", directory.name, directory)
        for directory in tile_directories:
            cluster.run_command("dataset", "compact", directory.name)
        cluster.run_command("ingest", "backlog", options.workload_directory / "tiles/tracks")
        time.sleep(cold_day.RELEASE_SECONDS)


def copy_cluster(source_directory: Path, target_directory: Path) -> None:
    target_directory.mkdir()
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda path: run_command("cp", "-a", path, target_directory), source_directory.iterdir()))


def choose_victims(status: JsonObject) -> list[JsonObject]:
    """Return the leader, the fullest storage node and LOST_COMPUTE_SHARE of the compute nodes."""
    nodes = status["nodes"]
    compute_nodes = [node for node in nodes if node["role"] == "compute"]
    return [
        next(node for node in nodes if node["id"] == status["leader"]),
        max((node for node in nodes if node["role"] == "storage"), key=lambda node: node["stored_bytes"]),
        *compute_nodes[: math.ceil(LOST_COMPUTE_SHARE * len(compute_nodes))],
    ]


def replay_day(cluster: Cluster, disks: list[Disk], options: argparse.Namespace) -> JsonObject:
    query_paths = cold_day.list_scheduled_queries(options.workload_directory)[: options.query_count]
    output_paths = [options.work_directory / f"{path.stem}.zarr" for path in query_paths]
    fault_signal, fault_index = FAULT_SIGNALS[options.fault], int(FAULT_QUERY_SHARE * len(query_paths))
    victims = choose_victims(json.loads(cluster.run_command("cluster", "status"))) if fault_signal else []
    load = BackgroundLoad(cluster, sorted((options.workload_directory / "tiles/swath").iterdir()))

    def run_query(index: int) -> JsonObject:
        for victim in victims if index == fault_index else []:
            os.kill(victim["pid"], fault_signal)
        return cold_day.time_query(cluster, disks, query_paths[index], output_paths[index])

    rates = (int(options.disk_speed * rate) for rate in (hard_disks.REQUESTS_PER_SECOND, hard_disks.BYTES_PER_SECOND))
    with ThreadPoolExecutor() as load_threads, ThreadPoolExecutor(options.in_flight_count) as query_threads:
        with hard_disks.throttle_disks(disks, *rates), ExitStack() as stack:
            stack.callback(load.stop_event.set)
            initial_request_count, start = cold_day.count_disk_requests(disks), time.monotonic()
            jobs = [
                load_threads.submit(job) for job in (load.ingest_tiles, load.compact_datasets, load.sample_statuses)
            ]
            records = list(query_threads.map(run_query, range(len(query_paths))))
            end, request_count = time.monotonic(), cold_day.count_disk_requests(disks) - initial_request_count
        for victim in victims if fault_signal == signal.SIGSTOP else []:
            os.kill(victim["pid"], signal.SIGKILL)
        with ProcessPoolExecutor() as processes:
            digests = processes.map(cold_day.compute_digest, output_paths)
            records = [record | {"digest": digest} for record, digest in zip(records, digests, strict=True)]
        for job in jobs:
            job.result()  # raises if an ingest or a compaction has failed
    (options.work_directory / "records.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    return cold_day.summarize_records(records) | {
        "prefix_digest": cold_day.summarize_records(records[:CHECKED_PREFIX_LENGTH])["digest"],
        "seconds": round(end - start, 1),
        "fault": options.fault,
        "fault_seconds": round(records[fault_index]["start"] - start, 1),
        "lost_megabytes": sum(node["stored_bytes"] for node in victims if node["role"] == "storage") // 10**6,
        "disk_request_count": request_count,
        **load.summarize_progress(start, end),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("kelvin", "workload_directory", "work_directory"):
        parser.add_argument(name, type=Path, help="as for cold_day.py")
    parser.add_argument("--compute", type=int, default=40, help="compute nodes; fixed by the first run")
    parser.add_argument("--query-count", type=int, help="run only the first queries; 0 only prepares work_directory")
    parser.set_defaults(storage=8, memory="256MiB", in_flight_count=12, cache_share=0.125, set=[])
    parser.add_argument("--fault", choices=FAULT_SIGNALS, default="kill", help="what happens to the nodes")
    parser.add_argument("--disk-speed", type=float, default=1, help="scales the disks' rates, for a small machine")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    run_command("ip", "link", "set", "lo", "up")
    prepared_directory, options.work_directory = options.work_directory / "prepared", options.work_directory / "run"
    shutil.rmtree(options.work_directory, ignore_errors=True)
    if not prepared_directory.exists():
        prepare_cluster(options)
        options.work_directory.rename(prepared_directory)
    if options.query_count == 0:
        return
    copy_cluster(prepared_directory, options.work_directory)
    with mount_cluster(options) as (cluster, disks):
        cold_day.start_with_empty_caches(cluster, options)
        summary = replay_day(cluster, disks, options)
    for image_path in options.work_directory.glob("*.img"):
        image_path.unlink()
    print(json.dumps(summary, separators=(",", ":")))
    sys.exit(1 if summary["failure_count"] else 0)


if __name__ == "__main__":
    main()
