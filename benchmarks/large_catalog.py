#!/usr/bin/env python3
"""Measure a running cluster whose catalog is restored from a backup of synthetic entries.

The entries, one every 30 s from 1970 on, and their segments have no files, and their storage nodes never start. So the
large query is cancelled once its tasks have been sent. The small query reads real tiles of the same
dataset, before and after the restore. Prints one JSON object per measurement.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

from harness import KELVIN, Cluster, JsonObject, print_measurement, read_peak_memory_mib

ENTRY_INTERVAL_SECONDS = 30
START_TIMEOUT_SECONDS = 60
BACKUP_TIMEOUT_SECONDS = 120
SMALL_QUERY = {
    "dataset": "swath",
    "bbox": [0, 0, 40, 40],
    "time": ["2026-01-01T00:00:00Z", "2026-01-02T00:00:00Z"],
    "grid": {"resolution": 1},
    "aggregates": {"n": {"op": "count"}},
    "cache": False,
}


class CatalogBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster = Cluster(options.work_directory / "cluster")
        self.endpoint = ""

    def start_cluster(self) -> None:
        memory = ["--compute-memory", self.options.compute_memory]
        memory += ["--coordinator-memory", self.options.coordinator_memory]
        coordinators = ["--coordinators", self.options.coordinator_count]
        self.cluster.run_command("cluster", "start", "--storage", 2, "--compute", 4, *memory, *coordinators)
        self.endpoint = json.loads(self.cluster.run_command("cluster", "status"))["endpoints"][0]

    def send_request(self, method: str, path: str, body: JsonObject | None = None) -> JsonObject:
        token = (self.cluster.directory / "token").read_text().strip()
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.endpoint + path, data, {"Authorization": f"Bearer {token}"}, method=method
        )
        with urllib.request.urlopen(request, timeout=START_TIMEOUT_SECONDS) as response:
            return dict(json.load(response))

    def measure_small_query(self, name: str) -> None:
        self.cluster.run_command("generate", "swath", "--tiles", 288, "--size", 64)
        millis = []
        for _ in range(200):
            start = time.perf_counter()
            path = "/v1/queries/" + self.send_request("POST", "/v1/queries", SMALL_QUERY)["query_id"]
            status = self.send_request("GET", path + "?wait_millis=30000")
            millis.append(1000 * (time.perf_counter() - start))
            if status["state"] != "succeeded":
                raise RuntimeError(f"the small query is {status['state']}: {status['reason']}")
            self.send_request("DELETE", path)
        median_millis = round(statistics.median(millis[100:]), 1)
        print_measurement(name, median_millis=median_millis, reading_count=status["stats"]["reading_count"])

    def measure_large_query(self, first_entry: int) -> None:
        entries = (first_entry, first_entry + self.options.tile_count)
        query = SMALL_QUERY | {
            "bbox": [-180, -90, 180, 90],
            "grid": {"resolution": 0.1},
            "time": [datetime.fromtimestamp(entry * ENTRY_INTERVAL_SECONDS, UTC).isoformat() for entry in entries],
        }
        start = time.perf_counter()
        path = "/v1/queries/" + self.send_request("POST", "/v1/queries", query)["query_id"]
        while not ((status := self.send_request("GET", path))["stats"] or {}).get("task_attempt_count"):
            if status["state"] == "failed" or time.perf_counter() - start > START_TIMEOUT_SECONDS:
                raise RuntimeError(f"the large query is {status['state']}: {status['reason']}")
            time.sleep(0.02)
        seconds = time.perf_counter() - start
        self.send_request("DELETE", path)
        stats = status["stats"]
        # The driver reports every 0.4 s, so seconds is an upper bound.
        print_measurement(
            "large_query",
            seconds=round(seconds, 2),
            plan_seconds=round(stats["phase_seconds"]["plan"], 2),
            task_count=stats["task_count"],
        )

    def restore_backup(self) -> None:
        directories = [node["data_directory"] for node in self.cluster.list_nodes() if node["role"] == "coordinator"]
        self.cluster.run_command("cluster", "stop")
        shutil.rmtree(self.cluster.directory / "data")
        command = [KELVIN, "cluster", "restore", self.options.backup]
        processes = [subprocess.Popen([*command, directory], stdout=subprocess.DEVNULL) for directory in directories]
        if any([process.wait() for process in processes]):
            raise RuntimeError(f"cannot restore {self.options.backup}")

    def measure_backup(self) -> None:
        """Download a backup, and discard it."""
        token = (self.cluster.directory / "token").read_text().strip()
        request = urllib.request.Request(
            self.endpoint + "/v1/cluster/backup", headers={"Authorization": f"Bearer {token}"}
        )
        start = time.perf_counter()
        byte_count = 0
        with urllib.request.urlopen(request, timeout=BACKUP_TIMEOUT_SECONDS) as response:
            first_byte_seconds = time.perf_counter() - start
            while part := response.read(1 << 20):
                byte_count += len(part)
            if byte_count != int(response.headers["Content-Length"]):
                raise RuntimeError(f"the backup ended after {byte_count} bytes")
        print_measurement(
            "backup",
            first_byte_seconds=round(first_byte_seconds, 1),
            seconds=round(time.perf_counter() - start, 1),
            byte_count=byte_count,
        )

    def print_slow_events(self) -> None:
        """These durations include the pauses of the garbage collector and of the host."""
        logs = (self.cluster.directory / "logs").glob("coordinator*")
        millis = [
            int(text) for log in logs for text in re.findall(r"an event of the loop took (\d+) ms", log.read_text())
        ]
        print_measurement("logged_slow_events", count=len(millis), max_millis=max(millis, default=0))

    def restart_coordinator(self, wipes_disk: bool) -> None:
        node = [node for node in self.cluster.list_nodes() if node["role"] == "coordinator"][-1]
        os.kill(node["pid"], signal.SIGKILL)
        # A process has no command line while it frees its heap, but still has its sockets.
        while has_open_files(node["pid"]):
            time.sleep(0.1)
        if wipes_disk:
            shutil.rmtree(node["data_directory"])
        self.cluster.run_command("cluster", "start-node", node["id"])

    def run_steps(self) -> None:
        self.start_cluster()
        self.measure_small_query("small_query_small_catalog")
        measure_step("restore", self.restore_backup)
        measure_step("first_start", self.start_cluster)
        self.measure_small_query("small_query_large_catalog")
        for repetition in range(8):
            self.measure_large_query(first_entry=1000 * repetition)
        self.measure_backup()
        self.print_slow_events()
        print_measurement(
            "peak_memory_mib", **read_peak_memory_mib([node for node in self.cluster.list_nodes() if node["pid"]])
        )
        measure_step("restart", lambda: self.restart_coordinator(wipes_disk=False))
        if self.options.coordinator_count > 1:
            measure_step("empty_member", lambda: self.restart_coordinator(wipes_disk=True))


def has_open_files(pid: int) -> bool:
    try:
        return any(any((task / "fd").iterdir()) for task in Path(f"/proc/{pid}/task").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return False


def measure_step(name: str, step: Callable[[], None]) -> None:
    start = time.perf_counter()
    step()
    print_measurement(name, seconds=round(time.perf_counter() - start, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("backup", type=Path, help="from io.kelvin.catalog.CatalogBenchmark TILE_COUNT backup FILE")
    parser.add_argument("work_directory", type=Path, help="a new directory for the cluster's data")
    parser.add_argument("--tile-count", type=int, default=1_000_000, help="entries that the large query selects")
    parser.add_argument("--compute-memory", default="1GiB")
    parser.add_argument("--coordinator-memory", default="7GiB")
    parser.add_argument("--coordinator-count", type=int, default=3)
    benchmark = CatalogBenchmark(parser.parse_args())
    try:
        benchmark.run_steps()
    finally:
        benchmark.cluster.run_command("cluster", "stop")


if __name__ == "__main__":
    main()
