#!/usr/bin/env python3
"""Measure the throughput of a running cluster on global swaths from `kelvin generate`.

Prints one JSON object per run. Every run of a query must give the same values, and the cells of a
global query must count every reading of the dataset once. KELVIN_TOKEN has the token, and
KELVIN_EXECUTABLE can name an installed command line.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np
import zarr
from harness import Cluster, JsonObject, QueryRun, hash_result, print_measurement

GLOBE = [-180, -90, 180, 90]
BOXES = {"globe": GLOBE, "tropics": [-180, -30, 180, 30], "pacific": [120, -60, -70, 60]}
OPERATIONS: dict[str, JsonObject] = {
    "mean": {"op": "mean", "value": "sst"},
    "max": {"op": "max", "value": "sst"},
    "sum": {"op": "sum", "value": "radiance"},
    "best": {"op": "best", "score": "(nir - red) / (nir + red)", "values": ["red"]},
}


def create_queries(dataset: str) -> dict[str, JsonObject]:
    return {
        f"{box_name}-{operation_name}": {
            "dataset": dataset,
            "bbox": box,
            "grid": {"resolution": 0.5},
            "aggregates": {"value": operation, "selected": {"op": "count"}},
        }
        for box_name, box in BOXES.items()
        for operation_name, operation in OPERATIONS.items()
    }


class ScaleOutBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.cluster = Cluster(options.output_directory, options.endpoint)
        self.output_directory = options.output_directory
        self.queries = create_queries(options.dataset)
        self.reading_count = json.loads(self.cluster.run_command("dataset", "describe", options.dataset))[
            "reading_count"
        ]
        self.hashes: dict[str, str] = {}

    def check_run(self, run: QueryRun) -> int:
        """Return the number of selected readings."""
        digest = hash_result(run.output)
        if self.hashes.setdefault(run.name, digest) != digest:
            raise RuntimeError(f"query {run.name} gave other values than in its first run")
        selected_count = int(np.sum(zarr.open_array(run.output / "selected", mode="r")[...], dtype=np.int64))
        if self.queries[run.name]["bbox"] == GLOBE and selected_count != self.reading_count:
            raise RuntimeError(f"query {run.name} counted {selected_count} of {self.reading_count} readings")
        return selected_count

    def measure_queries(self, selection: str, strategy: str) -> None:
        queries = {
            name: query | {"strategy": strategy} for name, query in self.queries.items() if selection in ("all", name)
        }
        start_time = time.time()
        seconds, runs = self.cluster.run_queries(queries, self.output_directory)
        stats = [run.reply["stats"] for run in runs]
        selected_count = sum(map(self.check_run, runs))
        bytes_read = sum(entry["bytes_read"] for entry in stats)
        print_measurement(
            f"{selection}:{strategy}",
            start_time=round(start_time, 1),
            seconds=round(seconds, 2),
            max_plan_seconds=max(entry["phase_seconds"]["plan"] for entry in stats),
            selected_count=selected_count,
            million_readings_per_second=round(selected_count / seconds / 1e6),
            megabytes_per_second=round(bytes_read / seconds / 1e6, 1),
            bytes_per_reading=round(bytes_read / selected_count, 3),
            max_node_count=max(len(entry["nodes"]) for entry in stats),
            evictions=sum(entry["lost_node_count"] for entry in stats),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoint", help="the coordinators' URLs, separated by commas")
    parser.add_argument("dataset")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("runs", nargs="+", help="QUERY:STRATEGY, such as globe-sum:hybrid; all:auto runs 12 at once")
    options = parser.parse_args()
    benchmark = ScaleOutBenchmark(options)
    for run in options.runs:
        selection, _, strategy = run.partition(":")
        benchmark.measure_queries(selection, strategy)


if __name__ == "__main__":
    main()
