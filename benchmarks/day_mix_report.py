#!/usr/bin/env python3
"""Summarize the records of day_mix.py, from the work directories of all its clients."""

import argparse
import json
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness import JsonObject, compute_percentile, print_measurement

SIZE_CLASSES = ("small", "medium", "large")
MODES = ("alone", "closed", "failure", "open", "burst")


def read_records(work_directories: Iterable[Path], mode: str) -> list[JsonObject]:
    paths = (directory / f"{mode}.json" for directory in work_directories)
    return [record for path in paths if path.exists() for record in json.loads(path.read_text())]


def compute_throughput(records: Sequence[JsonObject]) -> float:
    """Return the queries per second from the first arrival to the last, while the load was constant."""
    start_time = min(record["arrival_time"] for record in records)
    end_time = max(record["arrival_time"] for record in records)
    completed_count = sum(record["arrival_time"] + record["wait_seconds"] <= end_time for record in records)
    return completed_count / max(end_time - start_time, 1e-9)


def summarize_class(records: Sequence[JsonObject]) -> JsonObject:
    summary = {"p50": compute_percentile((record["wait_seconds"] for record in records), 50)}
    for name, key in (("p95", "wait_seconds"), ("engine", "engine_seconds"), ("download", "download_seconds")):
        summary[name] = compute_percentile((record[key] for record in records), 95)
    if "slowdown" in records[0]:
        summary["slowdown"] = compute_percentile((record["slowdown"] for record in records), 95)
    return summary


def print_summary(mode: str, records: Sequence[JsonObject]) -> None:
    """Print the waits in seconds, overall and for thirds by output size. engine, download and slowdown are p95."""
    ordered = sorted(records, key=lambda record: record["output_bytes"])
    classes = {"all": ordered} | {
        name: ordered[len(ordered) * index // 3 : len(ordered) * (index + 1) // 3]
        for index, name in enumerate(SIZE_CLASSES)
    }
    errors = [record["error"] for record in records if "error" in record]
    seconds = max(record["end_time"] for record in records) - min(record["arrival_time"] for record in records)
    print_measurement(
        mode,
        query_count=len(records),
        failure_count=len(errors),
        **({"first_error": errors[0][:300]} if errors else {}),
        seconds=round(seconds, 1),
        queries_per_second=round(len(records) / seconds if mode == "burst" else compute_throughput(records), 2),
        client_cores=round(sum(record.get("client_cpu_seconds", 0) for record in records) / seconds, 1),
        download_mb_per_second=round(sum(record.get("downloaded_bytes", 0) for record in records) / seconds / 1e6),
        **{name: summarize_class(members) for name, members in classes.items() if members},
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directories", type=Path, nargs="+")
    work_directories = parser.parse_args().work_directories
    for mode in MODES:
        if records := read_records(work_directories, mode):
            print_summary(mode, records)


if __name__ == "__main__":
    main()
