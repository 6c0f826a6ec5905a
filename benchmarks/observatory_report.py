#!/usr/bin/env python3
"""Print where the time of each phase of observatory.py went, as one JSON object per phase.

The directory has a subdirectory for each machine, with `role` (one word), samples.csv from machine_sampler.py, and any
phases.jsonl and metrics.jsonl that observatory.py printed there.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from harness import JsonObject, compute_percentile

CPU_COLUMNS = ("compute_seconds", "transfer_seconds", "stolen_seconds", "idle_seconds")
# A machine that runs no command has finished when it has done this share of the phase's transfers.
FINISHED_SHARE = 0.99
LAST_MACHINE_COUNT = 3


def read_lines(path: Path) -> list[JsonObject]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def summarize_values(values: Sequence[float], percents: Sequence[int] = (50, 90, 100)) -> JsonObject:
    return {f"p{percent}": round(compute_percentile(values, percent), 2) for percent in percents} if values else {}


class Machine:
    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.role = (directory / "role").read_text().strip()
        self.samples = np.genfromtxt(directory / "samples.csv", delimiter=",", names=True, invalid_raise=False)
        self.phases = {record["measurement"]: record for record in read_lines(directory / "phases.jsonl")}
        self.metrics = read_lines(directory / "metrics.jsonl")

    def compute_increase(self, column: str, start: float, end: float) -> float:
        first, last = np.interp([start, end], self.samples["time"], self.samples[column])
        return float(last - first)

    def find_peak(self, column: str, start: float, end: float) -> float:
        return float(np.interp(np.arange(start, end, 0.5), self.samples["time"], self.samples[column]).max())

    def find_finish_time(self, phase: str, start: float, end: float) -> float:
        if phase in self.phases:
            return float(self.phases[phase]["end_time"])
        times = np.arange(start, end, 0.1)
        megabytes = np.interp(times, self.samples["time"], self.samples["sent_mb"] + self.samples["received_mb"])
        megabytes -= megabytes[0]
        return float(times[np.searchsorted(megabytes, FINISHED_SHARE * megabytes[-1])])

    def compute_disk_seconds(self, start: float, end: float, options: argparse.Namespace) -> float:
        """Return the least time in which a disk with the given limits serves this machine's requests."""
        limits = {"count": options.disk_requests, "mb": options.disk_megabytes}
        return max(
            self.compute_increase(f"disk_{direction}_{unit}", start, end) / float(limit)
            for direction in ("read", "write")
            for unit, limit in limits.items()
        )


def summarize_role(
    machines: list[Machine], phase: str, start: float, end: float, options: argparse.Namespace
) -> JsonObject:
    """Times are in seconds from start. The shares cover the time until 90% of the machines have finished."""
    finish_seconds = {machine: machine.find_finish_time(phase, start, end) - start for machine in machines}
    bulk_end = start + compute_percentile(finish_seconds.values(), 90)

    def sum_column(column: str, until: float = end) -> float:
        return sum(machine.compute_increase(column, start, until) for machine in machines)

    def describe_machine(machine: Machine) -> JsonObject:
        columns = ("compute_seconds", "transfer_seconds", "stolen_seconds", "sent_mb", "received_mb")
        return {
            "name": machine.name,
            "finish_seconds": round(finish_seconds[machine], 1),
            "disk_limit_seconds": round(machine.compute_disk_seconds(start, end, options), 1),
            "reading_count": sum(machine.phases.get(phase, {}).get("reading_counts", {}).values()),
        } | {column: round(machine.compute_increase(column, start, end), 1) for column in columns}

    cpu_seconds = {column: sum_column(column, bulk_end) for column in CPU_COLUMNS}
    core_count = sum(machine.samples["core_count"][0] for machine in machines)
    ordered = sorted(machines, key=finish_seconds.__getitem__)
    disk_seconds = [machine.compute_disk_seconds(start, end, options) for machine in machines]
    bulk_disk_seconds = sum(machine.compute_disk_seconds(start, bulk_end, options) for machine in machines)
    totals = ("disk_read_count", "disk_write_count", "disk_read_mb", "disk_write_mb", "sent_mb", "received_mb")
    return {
        "machine_count": len(machines),
        "finish_seconds": summarize_values(list(finish_seconds.values())),
        "cpu_shares": {name: round(value / sum(cpu_seconds.values()), 3) for name, value in cpu_seconds.items()},
        "disk_share": round(bulk_disk_seconds / len(machines) / (bulk_end - start), 3),
        "cpu_limit_seconds": round((sum_column("compute_seconds") + sum_column("transfer_seconds")) / core_count, 1),
        "disk_limit_seconds": {"mean": round(float(np.mean(disk_seconds)), 1)} | summarize_values(disk_seconds),
        "max_node_cores": round(
            max(m.compute_increase("node_seconds", start, end) for m in machines) / (end - start), 2
        ),
        "max_connection_count": round(max(machine.find_peak("connection_count", start, end) for machine in machines)),
        "max_resident_mib": round(max(machine.find_peak("node_resident_mib", start, end) for machine in machines)),
        **{column: round(sum_column(column)) for column in (*totals, "retransmission_count")},
        "median_machine": describe_machine(ordered[len(ordered) // 2]),
        "last_machines": [describe_machine(machine) for machine in ordered[-LAST_MACHINE_COUNT:]],
    }


def summarize_leader(metrics: list[JsonObject], start: float, end: float) -> JsonObject:
    """Return the rates of the coordinator that led at the end of the phase, over the scrapes within it."""
    scrapes = [scrape for scrape in metrics if start <= scrape["time"] <= end and "kelvin_coordinator_leader" in scrape]
    own_scrapes = [scrape for scrape in scrapes if scrape["endpoint"] == scrapes[-1]["endpoint"]]
    if len(own_scrapes) < 2:
        return {}
    first, last = own_scrapes[0], own_scrapes[-1]
    increases = {name: value - first.get(name, 0) for name, value in last.items() if "_total" in name}
    seconds = last["time"] - first["time"]
    call_rates = {name.partition(":")[2]: count / seconds for name, count in increases.items() if "_calls_" in name}
    disk_wait_seconds = increases.get("kelvin_node_disk_wait_seconds_total", 0)
    return {
        "leader_count": len({scrape["endpoint"] for scrape in scrapes}),
        "cores": round(increases["process_cpu_seconds_total"] / seconds, 2),
        "calls_per_second": round(sum(call_rates.values())),
        "top_calls_per_second": {name: round(rate, 1) for name, rate in Counter(call_rates).most_common(6)},
        "max_scrape_seconds": max(scrape["scrape_seconds"] for scrape in scrapes),
        "disk_queue_busy_seconds": round(
            increases.get("kelvin_node_disk_busy_seconds_total", 0) * (end - start) / seconds
        ),
        "mean_disk_wait_seconds": round(disk_wait_seconds / (increases.get("kelvin_node_disk_requests_total") or 1), 2),
    }


def summarize_queries(queries: list[JsonObject]) -> JsonObject:
    succeeded = [query for query in queries if "stats" in query]
    stats = [query["stats"] for query in succeeded]
    sums: dict[str, float] = defaultdict(float)
    for query in succeeded:
        sums["wait"] += query["wait"]
        sums["download"] += query["client"]["download_millis"] / 1e3
        for group in ("phase_seconds", "work_seconds"):
            for name, seconds in query["stats"][group].items():
                sums[f"{group}.{name}"] += seconds
    counters = ("task_count", "task_attempt_count", "lost_node_count", "reading_count", "bytes_read", "bytes_merged")
    return {
        "node_counts": summarize_values([len(entry["nodes"]) for entry in stats], (10, 50, 90, 100)),
        "summed_seconds": {name: round(seconds) for name, seconds in sums.items()},
        **{name: sum(entry[name] for entry in stats) for name in counters},
        "slowest": [
            {"name": query["name"], "wait": round(query["wait"], 1), "bytes_read": query["stats"]["bytes_read"]}
            for query in sorted(succeeded, key=lambda query: query["wait"])[-LAST_MACHINE_COUNT:]
        ],
    }


def summarize_phase(phase: str, machines: list[Machine], options: argparse.Namespace) -> JsonObject:
    records = [machine.phases[phase] for machine in machines if phase in machine.phases]
    start, end = min(record["start_time"] for record in records), max(record["end_time"] for record in records)
    queries = [query for record in records for query in record.get("queries", ())]
    waits = [wait for record in records for wait in record.get("waits", ())] + [query["wait"] for query in queries]
    roles = {machine.role: [other for other in machines if other.role == machine.role] for machine in machines}
    return {
        "phase": phase,
        "seconds": round(end - start, 1),
        "failure_count": sum(record.get("failure_count", 0) for record in records),
        "request_count": len(waits),
        "request_seconds": summarize_values(waits, (50, 95, 99, 100)),
        **({"digest": records[0]["digest"], "queries": summarize_queries(queries)} if queries else {}),
        "leader": summarize_leader([scrape for machine in machines for scrape in machine.metrics], start, end),
        **{role: summarize_role(members, phase, start, end, options) for role, members in roles.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--disk-requests", type=float, default=70, help="a storage disk's reads, and writes, a second")
    parser.add_argument("--disk-megabytes", type=float, default=100, help="the MB that it reads, or writes, a second")
    options = parser.parse_args()
    machines = [Machine(path.parent) for path in sorted(options.directory.glob("*/samples.csv"))]
    start_times = {name: record["start_time"] for machine in machines for name, record in machine.phases.items()}
    for phase in sorted(start_times, key=start_times.__getitem__):
        print(json.dumps(summarize_phase(phase, machines, options)))


if __name__ == "__main__":
    main()
