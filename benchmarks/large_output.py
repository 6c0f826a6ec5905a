#!/usr/bin/env python3
"""Time queries with very large results on a local cluster, and check every cell with NumPy (T16).

Each case is OP:GIGABYTES, a global grid whose dense result has that size, with the suffix :shards for --shards. The
first run in work_directory ingests the tiles. The check regenerates one tile at a time, so its memory is bounded.
"""

import argparse
import math
import os
import shutil
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import zarr
from harness import Cluster, JsonObject, print_measurement, read_cpu_seconds, start_cluster
from numpy.typing import NDArray

DATASET = "large_output"
EDGE_TOLERANCE_DEGREES = 2.0**-38
BYTES_PER_CELL = {"count": 4, "max": 4, "sum": 8, "mean": 8}
TILE_DEGREES = 10
MAX_TILE_LATITUDE = 70  # the polar regions are empty
WINDOW_CORNERS = [(west, south) for south in range(-90, 90, TILE_DEGREES) for west in range(-180, 180, TILE_DEGREES)]
COPY_BLOCK_BYTES = 4 << 20

Corner = tuple[int, int]


@dataclass(frozen=True)
class Case:
    op: str
    cells_per_degree: int
    uses_shards: bool

    def create_query(self) -> JsonObject:
        return {
            "dataset": DATASET,
            "bbox": [-180, -90, 180, 90],
            "grid": {"width": 360 * self.cells_per_degree, "height": 180 * self.cells_per_degree},
            "aggregates": {"result": {"op": self.op, "value": "sst"}},
        }


def parse_case(text: str) -> Case:
    op, gigabytes, *suffix = text.split(":")
    if op not in BYTES_PER_CELL or suffix not in ([], ["shards"]):
        raise argparse.ArgumentTypeError(f"expected OP:GIGABYTES[:shards] with an OP of {list(BYTES_PER_CELL)}")
    return Case(op, math.ceil(math.sqrt(float(gigabytes) * 1e9 / BYTES_PER_CELL[op] / (360 * 180))), bool(suffix))


def has_tile(corner: Corner) -> bool:
    return -MAX_TILE_LATITUDE <= corner[1] < MAX_TILE_LATITUDE


def generate_tile(corner: Corner, tile_size: int) -> tuple[NDArray[np.float64], NDArray[np.float32]]:
    """Return the degrees from the corner of each row and column, and random values whose float64 sums are exact."""
    random = np.random.default_rng([corner[0] + 180, corner[1] + 90])
    values = 256 + random.integers(0, 1 << 21, (tile_size, tile_size)) / (1 << 15)
    return (np.arange(tile_size) + 0.37) * TILE_DEGREES / tile_size, values.astype(np.float32)


def write_tile(directory: Path, tile_size: int, corner: Corner) -> None:
    offsets, values = generate_tile(corner, tile_size)
    with netCDF4.Dataset(directory / f"{corner[0] + 180}_{corner[1] + 90}.nc", "w") as dataset:
        for name, units, start in (("lat", "degrees_north", corner[1]), ("lon", "degrees_east", corner[0])):
            dataset.createDimension(name, tile_size)
            coordinate = dataset.createVariable(name, "f8", (name,))
            coordinate.units = units
            coordinate[:] = start + offsets
        dataset.createVariable("sst", "f4", ("lat", "lon"))[:] = values


def ingest_tiles(cluster: Cluster, options: argparse.Namespace) -> None:
    directory = options.work_directory / "tiles"
    directory.mkdir(exist_ok=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        list(processes.map(partial(write_tile, directory, options.tile_size), filter(has_tile, WINDOW_CORNERS)))
    cluster.run_command("ingest", DATASET, directory, "--time", "2026-01-01")
    shutil.rmtree(directory)


def compute_window(case: Case, tile_size: int, corner: Corner) -> NDArray[Any]:
    side = TILE_DEGREES * case.cells_per_degree
    window = np.full(side * side, 0 if case.op in ("count", "sum") else np.nan)
    if has_tile(corner):
        offsets, values = generate_tile(corner, tile_size)
        positions = np.floor((offsets + EDGE_TOLERANCE_DEGREES) * case.cells_per_degree).astype(np.int64)
        cells, indices, counts = np.unique(
            positions[:, None] * side + positions, return_inverse=True, return_counts=True
        )
        if case.op == "max":
            np.fmax.at(window, cells[indices.ravel()], values.ravel())
        else:
            sums = np.bincount(indices.ravel(), values.ravel())
            window[cells] = {"count": counts, "sum": sums, "mean": sums / counts}[case.op]
    return window.reshape(side, side)


def is_window_exact(output: Path, case: Case, tile_size: int, corner: Corner) -> bool:
    expected = compute_window(case, tile_size, corner)
    row, column = (corner[1] + 90) * case.cells_per_degree, (corner[0] + 180) * case.cells_per_degree
    actual = zarr.open_array(output / "result", mode="r")[row : row + len(expected), column : column + len(expected)]
    return np.array_equal(actual, expected, equal_nan=True)


def time_plain_copy(path: Path, byte_count: int) -> float:
    """Return the seconds to write and sync one file of byte_count bytes."""
    block = memoryview(os.urandom(COPY_BLOCK_BYTES))
    start = time.perf_counter()
    with path.open("wb") as output:
        for offset in range(0, byte_count, len(block)):
            output.write(block[: byte_count - offset])
        output.flush()
        os.fsync(output.fileno())
    seconds = time.perf_counter() - start
    path.unlink()
    return seconds


def run_case(cluster: Cluster, case: Case, options: argparse.Namespace) -> bool:
    """Print the measurement, and return False if a cell is wrong."""
    output_directory = options.work_directory / "output"
    nodes = cluster.list_nodes()
    os.sync()
    initial_cpu_seconds = read_cpu_seconds(nodes)
    flags = ["--shards"] if case.uses_shards else []
    wait_seconds, (run,) = cluster.run_queries({"large": case.create_query()}, output_directory, flags)
    cpu_seconds = read_cpu_seconds(nodes) - initial_cpu_seconds
    is_exact = None
    if not options.skip_check:
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
            is_exact = all(processes.map(partial(is_window_exact, run.output, case, options.tile_size), WINDOW_CORNERS))
    file_sizes = [path.stat().st_size for path in run.output.rglob("*") if path.is_file()]
    dense_bytes = zarr.open_array(run.output / "result", mode="r").nbytes
    shutil.rmtree(output_directory)
    os.sync()
    copy_seconds = time_plain_copy(options.work_directory / "copy", sum(file_sizes))
    engine_seconds = run.reply["stats"]["actual_seconds"]
    print_measurement(
        "large_output",
        op=case.op,
        shards=case.uses_shards,
        exact=is_exact,
        dense_gigabytes=round(dense_bytes / 1e9, 1),
        stored_gigabytes=round(sum(file_sizes) / 1e9, 2),
        file_count=len(file_sizes),
        wait_seconds=round(wait_seconds, 2),
        engine_seconds=round(engine_seconds, 2),
        copy_seconds=round(copy_seconds, 2),
        wait_ratio=round(wait_seconds / max(engine_seconds, copy_seconds), 2),
        pass_count=run.reply["stats"]["pass_count"],
        cpu_seconds={role: round(cpu_seconds[role], 1) for role in ("client", "compute")},
    )
    return is_exact is not False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="receives the cluster's data and the results")
    default_cases = [parse_case(f"mean:{size}{suffix}") for size in (12, 80) for suffix in ("", ":shards")]
    parser.add_argument("cases", nargs="*", type=parse_case, default=default_cases)
    parser.add_argument("--compute", type=int, default=4, help="compute nodes")
    parser.add_argument("--memory", default="15GiB", help="each compute node's budget")
    parser.add_argument("--tile-size", type=int, default=700, help="rows and columns of each of the 504 tiles")
    parser.add_argument("--skip-check", action="store_true", help="only measure")
    options = parser.parse_args()
    with start_cluster(options.work_directory / "cluster", 2, options.compute, options.memory) as cluster:
        if not (marker_path := options.work_directory / f"ingested-{options.tile_size}").exists():
            ingest_tiles(cluster, options)
            marker_path.touch()
        outcomes = [run_case(cluster, case, options) for case in options.cases]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
