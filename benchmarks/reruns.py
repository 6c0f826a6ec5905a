#!/usr/bin/env python3
"""Rerun queries after small changes of a synthetic swath dataset. Prints one JSON object per query and step.

The steps are a first run, the same again, a time range that is 1% longer, 1% more tiles, and one deleted tile. Each run
is compared with one that has "cache": false. The exit status is 1 if any two differ.
"""

import argparse
import json
import shutil
import sys
from datetime import datetime
from pathlib import Path

from harness import Cluster, JsonObject, hash_result, limit_cores, print_measurement, start_cluster


def shorten_time_range(query: JsonObject) -> JsonObject:
    start, end = map(datetime.fromisoformat, query["time"])
    return query | {"time": [start.isoformat(), (start + (end - start) / 1.01).isoformat()]}


def compare_runs(cluster: Cluster, step: str, queries: dict[str, JsonObject], output_directory: Path) -> bool:
    """Run each query with and without reuse, and return whether all results are equal."""
    are_equal = True
    for name, query in queries.items():
        seconds, (run,) = cluster.run_queries({name: query | {"cache": True}}, output_directory / "default")
        full_seconds, (full_run,) = cluster.run_queries({name: query}, output_directory / "uncached")
        stats, is_equal = run.reply["stats"], hash_result(run.output) == hash_result(full_run.output)
        print_measurement(
            step,
            query=name,
            is_equal=is_equal,
            scanned_share=round(stats["reading_count"] / max(1, full_run.reply["stats"]["reading_count"]), 4),
            seconds=round(seconds, 2),
            uncached_seconds=round(full_seconds, 2),
            bytes_reused=stats["bytes_reused"],
            bytes_kept=stats["bytes_kept"],
        )
        are_equal &= is_equal
    return are_equal


def run_steps(cluster: Cluster, options: argparse.Namespace) -> bool:
    def generate_tiles(tile_range: str) -> None:
        sizes = ("--tiles", options.tile_count, "--size", options.tile_size)
        cluster.run_command("generate", "swath", *sizes, "--tile-range", tile_range)

    queries = {path.stem: json.loads(path.read_text()) for path in options.queries}
    shortened = {name: shorten_time_range(query) for name, query in queries.items()}
    output_directory = options.work_directory / "output"
    # The late tiles lie around the middle of the period, which most time ranges contain.
    first_late, end_late = round(0.495 * options.tile_count), round(0.505 * options.tile_count)
    generate_tiles(f"0:{first_late}")
    generate_tiles(f"{end_late}:")
    outcomes = [compare_runs(cluster, step, shortened, output_directory) for step in ("first", "same")]
    outcomes.append(compare_runs(cluster, "longer_range", queries, output_directory))
    generate_tiles(f"{first_late}:{end_late}")
    outcomes.append(compare_runs(cluster, "more_tiles", queries, output_directory))
    last_tile = json.loads(cluster.run_command("dataset", "tiles", "swath").splitlines()[-1])
    cluster.run_command("dataset", "delete-tile", "swath", last_tile["tile_id"])
    outcomes.append(compare_runs(cluster, "deleted_tile", queries, output_directory))
    return all(outcomes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="its subdirectories cluster and output are replaced")
    parser.add_argument("queries", type=Path, nargs="+", help="queries of the dataset swath, each with a time range")
    parser.add_argument("--tile-count", type=int, default=4032, help="288 to a day, from 2026-01-01")
    parser.add_argument("--tile-size", type=int, default=512, help="the rows and columns of a tile")
    parser.add_argument("--core-count", type=int, default=16)
    parser.add_argument("--compute-count", type=int, default=8)
    options = parser.parse_args()
    limit_cores(options.core_count)
    shutil.rmtree(options.work_directory / "cluster", ignore_errors=True)
    with start_cluster(options.work_directory / "cluster", 4, options.compute_count, "1GiB") as cluster:
        are_equal = run_steps(cluster, options)
    sys.exit(0 if are_equal else 1)


if __name__ == "__main__":
    main()
