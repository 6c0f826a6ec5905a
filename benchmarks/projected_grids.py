#!/usr/bin/env python3
"""Compare the mean on projected grids with pyresample's bucket resampler, on the same cores.

Kelvin's time includes reading its storage nodes; pyresample starts from arrays in memory. The runs alternate, after
one untimed run of each. Needs pyresample and dask, and PYTHONPATH=python/src:python/examples.
"""

import argparse
import functools
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask
import dask.array as da
import numpy as np
import numpy.typing as npt
import xarray as xr
from harness import Cluster, limit_cores, print_measurement, read_cpu_seconds, start_cluster, summarize_seconds
from pyresample import create_area_def
from pyresample.bucket import BucketResampler
from sea_ice import write_pass

import kelvin

Array = npt.NDArray[Any]

CHUNK_READING_COUNT = 2_000_000
GRIDS = [
    {"crs": "EPSG:6931", "extent": [-9e6, -9e6, 9e6, 9e6], "resolution": 25_000},
    {"crs": "EPSG:3413", "extent": [-3_850_000, -5_350_000, 3_750_000, 5_850_000], "resolution": 6250},
    {"crs": "EPSG:32633", "extent": [-4e6, 5e6, 5e6, 15e6], "resolution": 10_000},
    {"crs": "+proj=sinu +R=6371007.181", "extent": [-2e7, 0, 2e7, 1e7], "resolution": 25_000},
]


def average_with_kelvin(client: kelvin.Client, grid: dict[str, Any]) -> Array:
    aggregates = {"average": {"op": "mean", "value": "concentration"}}
    query = {"dataset": "passes", "grid": grid, "aggregates": aggregates, "cache": False}
    return client.query(query, progress=False).average.values


def average_with_pyresample(arrays: list[da.Array], grid: dict[str, Any]) -> Array:
    lon, lat, values = arrays
    area = create_area_def("grid", grid["crs"], area_extent=grid["extent"], resolution=grid["resolution"])
    return np.asarray(BucketResampler(area, lon, lat).get_average(values).compute())[::-1]


def compare_tools(cluster: Cluster, name: str, tools: dict[str, Callable[[], Array]], repetition_count: int) -> None:
    nodes = cluster.list_nodes()
    actual, expected = (compute_average() for compute_average in tools.values())
    seconds: dict[str, list[float]] = {f"{tool}_{kind}": [] for tool in tools for kind in ("seconds", "cpu_seconds")}
    for _ in range(repetition_count):
        for tool, compute_average in tools.items():
            start_cpu, start = read_cpu_seconds(nodes).total() + time.process_time(), time.perf_counter()
            compute_average()
            seconds[f"{tool}_seconds"].append(time.perf_counter() - start)
            seconds[f"{tool}_cpu_seconds"].append(read_cpu_seconds(nodes).total() + time.process_time() - start_cpu)
    print_measurement(
        name,
        filled_cell_count=int(np.isfinite(actual).sum()),
        different_cell_count=int((~np.isclose(actual, expected, rtol=1e-9, equal_nan=True)).sum()),
        **{key: summarize_seconds(values) for key, values in seconds.items()},
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--passes", type=int, default=280, help="of 176,000 readings each")
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    limit_cores(arguments.cores)
    dask.config.set(num_workers=arguments.cores)
    with tempfile.TemporaryDirectory() as name, start_cluster(Path(name) / "cluster", 2, 1, "256MiB") as cluster:
        directory = Path(name) / "passes"
        directory.mkdir()
        for index in range(arguments.passes):
            write_pass(directory, index)
        cluster.run_command("ingest", "passes", directory)
        passes = [xr.load_dataset(path) for path in directory.iterdir()]
        arrays = [
            da.from_array(np.concatenate([data[variable] for data in passes], None, dtype=float), CHUNK_READING_COUNT)
            for variable in ("lon", "lat", "concentration")
        ]
        for grid in GRIDS:
            tools: dict[str, Callable[[], Array]] = {
                "kelvin": functools.partial(average_with_kelvin, kelvin.connect(cluster.directory), grid),
                "pyresample": functools.partial(average_with_pyresample, arrays, grid),
            }
            compare_tools(cluster, str(grid["crs"]), tools, arguments.repetitions)


if __name__ == "__main__":
    main()
